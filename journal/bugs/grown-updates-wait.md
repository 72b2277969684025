# If all updates grow after a lost sum that clipped a site, the study waits for the root

**This bug is open.** It is what is left of [the wait for fixed bounds](fixed-bounds-wait.md) (K58).

**How it shows.** A sum that clipped an outlier is opened and lost. In the retries all sites' updates exceed the bound, and every round is repeated as `bounds_fixed` until the root signs a revision that exposes the sites of that sum. The rest of this entry has the waiver of release 0.5.0 in its place.

Since [the bound became tight](one-site-reverses-the-step.md), a fourfold growth is enough, at all sites or at one more than the charter tolerates.

**The cause.** Keeping the bound would clip more sites than the charter allows, which is a wrong step. Under a wider one, the two sums could differ mostly by the part of the outlier's update that was clipped. Its size is known only as a class, and nobody knows whose it is.

**What was tried.** We hoped that the grown updates would hide that part, at least if some sites were left out. [`bench/other_gates.py`](../../bench/other_gates.py) models it. A site of 100 times the usual size was clipped to 45, all updates then grow a hundredfold, and the bound is widened.
The table has the best cosine with that site's update.

| Sites | Left out of the retry | From the lost sum | From the retry | From both |
|---|---|---|---|---|
| 5 | 0 | 0.9990 | 0.9998 | 1.0000 |
| 12 | 4 | 0.9973 | 0.9996 | 0.9998 |
| 300 | 0 | 0.9337 | 0.9855 | 1.0000 |
| 300 | 4 | 0.9346 | 0.9858 | 0.9994 |
| 300 | 100 | 0.9322 | 0.9900 | 0.9938 |

**Why no fix is possible for the same sites.** Let the lost sum be `R + c u`, where `u` is the outlier's update, `c < 1` is what clipping left of it, and `R` is the rest. A higher learning rate multiplies all updates by some `k`, and size reports cannot tell that from any other growth.
A retry that does not clip the rest is `k (R + d u)`. Divided by `k`, less the lost sum, it is exactly `(d - c) u`. Only `d = c` is safe, which needs a bound of exactly `k` times the old one, and the nodes know `k` only to half an octave. So the study must wait, clip every site, or show `u`.

**What was mended.** The wait had no `retry_wait`, so no alert named it, and `status` gave no command. Seed 2000102065 of the simulation stalled on it after going back, because its root signs only what `status` asks for.
Once every group has sat out in vain, `status` now prints the waiver, and that seed passes. `status_names_the_waiver_once_no_group_has_helped_against_updates_that_have_all_grown` in [`fixed_bounds.rs`](../../crates/core/ledger/tests/ledger/fixed_bounds.rs) tests it.

**The test.** `a_study_goes_on_by_itself_if_all_updates_grow_after_a_lost_sum_that_clipped_a_site` in [the ledger's `open_bugs.rs`](../../crates/core/ledger/tests/ledger/open_bugs.rs).
