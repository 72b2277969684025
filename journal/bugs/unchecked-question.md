# A site that has lost its upload answers a question that it cannot check

**How it showed.** An independent review recorded it (K31). A site reboots, and the file with its masked upload is gone. A lying coordinator then asks it an inquest's question with a shifted value. Whether the site can answer tells one bit about its update.

**The cause.** The site checks a question against that file. Without the file it refused only in a study with noise.

**The fix.** It refuses in every study, and says so in its log. It still answers a question that it had checked before it lost the file.

**The tests.** `a_site_that_has_lost_its_upload_answers_no_false_residue` in [`inquest/lying_coordinator.rs`](../../testing/dst/tests/inquest/lying_coordinator.rs), and `a_site_that_has_lost_its_upload_considers_no_residue_with_noise_or_without` in [`hostile/inquest.rs`](../../crates/core/site-machine/tests/hostile/inquest.rs).

**The cost.** Such a site is suspended, like one that has lost its whole state folder, until an operator reinstates it or the quorum needs it. That takes a disk that is too full for the upload, a reboot before the question, and an inquest into that very round.

**An independent review** only read the fix and ran the `inquest` suite. It found no way around it.
