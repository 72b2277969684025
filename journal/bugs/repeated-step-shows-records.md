# A step that was repeated after a restore showed a new patient's record

**How it showed** (V1). The same six sites made a step again after `study restore`, and one of them had admitted one more patient. Another hospital subtracted the two steps, and got that patient's 2,000 features with a cosine of 0.99999.

**The cause.** The retry rule let an opened set be opened again, because it assumed that no update had changed. That is nearly true of a retry minutes later. It is not true weeks later, and then both sums are published.

**The fix.** Each era remembers how many sums had been opened when its step was saved. A set is refused if it is a combination of the opened sets, unless the sets that were opened since then make it too.
So a repeated step differs from the first time in three whole updates, and can still be retried if it is aborted. Comparing the sites' weights would not do, since the cap on weights hides changes, and a record can be replaced.

A waiver must name all the sites of such a set, since the change can be at any of them. A site that is left out hides nothing from itself: it could subtract its own update. A waiver also ends when the step is saved, so that a second restore needs another.

The retry of an aborted sum may still count the same sites, which is [an open bug](retry-shows-records.md). Forbidding that would stop every study whose quorum is all its sites at its first aborted sum. Only the nodes and the operator see the aborted sum,
and what they learn from it is what [two consecutive versions](../../docs/threat-model.md#what-several-sums-reveal) show to every reader when a record changes between them.

**The tests.** `repeated_steps` in `--test ledger`, first of all `a_saved_set_is_not_opened_again`. In `--test verify`, `a_saved_set_is_sealed_again_only_if_a_waiver_names_all_its_sites`.

**The cost.** After a restore, a study with fewer than three sites to spare waits for a waiver. A larger one that invites all its sites does without three of them in each repeated step. It needs format 7.

**The independent attack.** The review's case now waits, with real processes. But the waiver that ends this wait names every site, and so lifts the whole rule for the repeated steps.
After it, one site of six dropped out, and another hospital read that site's update with a cosine of 1.000000. Release 0.2.0 would have waited for that site.
So the root can now sign `study sign-waiver --same-sites` instead, which `status` recommends. It is a waiver that names no site. It lets the saved sets be opened again, and leaves every site protected, so the same case now waits for the site.
The test is `a_waiver_for_the_same_sites_repeats_each_saved_step_once_and_exempts_nobody` in `--test ledger`.

**A second independent attack.** It played 300 random histories on the real ledger and scheduler, with restores in and between rounds, failing sites, and `--same-sites` waivers at random moments.
A set was opened again 1,035 times, and a separate calculation found no site whose update any combination of one step's sums gives.
But `status` printed the waiver for all sites first, though only that one can expose a site. It now prints the whole command with `--same-sites` first, which `a_waiver_for_the_same_sites_repeats_each_saved_step_once_and_exempts_nobody` checks.
By reading, a waiver stays in force for each later step until that step is saved again, even if another restore comes first. It still allows only one repeat of each.
