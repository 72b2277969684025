# After a way back is undone, a study of sums kept the sites of another sum

**Who found it.** Our seeded histories, when `make searches` first ran them 3,000 times. Two broke this promise, and we traced seed 740.

**How it shows.** A study with named sums goes back, and repeats a step with one more site, under a waiver. It then returns to the version that the step first made.
Its next version counts that site with no further waiver, so readers can subtract the two versions' sums and get that site's. The site is always one that the earlier waiver named, but that waiver was for another step.

**The cause.** `OpenedSums::kept_sites` took the last set that was opened one step earlier. That is the set which made the newest version only until the step is repeated.
The cap on weights had the same mistake. "The last version's cap" was that of the repeated step, so the same sites could be counted under two caps.

**The fix.** The ledger and `audit verify` record each version's *origin*: the sum that made it, and that sum's cap. A restored version has the origin of the one that it copies. Only changes are stored.
Release 0.4.0 recorded no origins, so its versions get the last sum that had been opened before the upgrade.

**The tests** are `a_study_of_sums_that_undoes_its_way_back_keeps_the_sites_of_the_version_that_it_returns_to` and the next in [`going_back.rs`](../../crates/core/ledger/tests/ledger/going_back.rs), and `a_study_that_undoes_its_way_back_has_the_cap_of_the_version_that_it_returns_to` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs).

**The cost.** If the undone way had gone a step further with the new site, the study now needs a waiver for that site, which `status` names.
