# After a way back is undone, a study of sums keeps the sites of another sum

**This bug is open.**

**Who found it.** Our seeded histories, when `make searches` first ran them 3,000 times. Two broke this promise, and we traced seed 740.

**How it shows.** A study with named sums goes back, and repeats a step with one more site, under a waiver. It then returns to the version that the step first made.
Its next version counts that site with no further waiver, so readers can subtract the two versions' sums and get that site's. The site is always one that the earlier waiver named, but that waiver was for another step.

**The cause.** `OpenedSums::kept_sites` takes the last set that was opened one step earlier. That is the set which made the newest version only until the step is repeated.

**Why it is not fixed.** We have not tried. Each version would have to record which set made it, in the ledger and in `audit verify`.

**The test.** `a_study_of_sums_that_undoes_its_way_back_keeps_the_sites_of_the_version_that_it_returns_to` in [`going_back.rs`](../crates/core/ledger/tests/ledger/going_back.rs) is expected to fail.
