# A site that has lost its upload answers a question that it cannot check

**This bug is open.**

**How it shows.** An independent review recorded it (K31). A site reboots, and the file with its masked upload is gone. A lying coordinator then asks it an inquest's question with a shifted value. Whether the site can answer tells one bit about its update.

**The cause.** The site checks a question against that file. Without the file it refuses only in a study with noise.

**The planned fix.** Refuse in every study. Such a site will then be suspended until an operator excuses it.

**The test.** `a_site_that_has_lost_its_upload_answers_no_false_residue` in [`inquest/lying_coordinator.rs`](../testing/dst/tests/inquest/lying_coordinator.rs).
