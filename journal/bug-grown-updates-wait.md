# If all updates grow after a lost sum that clipped a site, the study waits for the root

**This bug is open.** It is what is left of [the wait for fixed bounds](bug-fixed-bounds-wait.md) (K58).

**How it shows.** A sum that clipped an outlier is opened and lost. In the retries all sites' updates exceed the bound, and every round is repeated as `bounds_fixed` until the root signs a waiver for all sites.

**The cause.** Keeping the bound would clip more sites than the charter allows, which is a wrong step. Under a wider one, the two sums could differ mostly by the part of the outlier's update that was clipped. Its size is known only as a class, and nobody knows whose it is.

**What was tried.** Nothing more in this release. The size reports could show that the grown updates hide that part, which [the gate](one-gate.md) does not use.

**The test.** `a_study_goes_on_by_itself_if_all_updates_grow_after_a_lost_sum_that_clipped_a_site` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
