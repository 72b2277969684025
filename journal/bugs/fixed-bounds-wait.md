# After a lost sum that clipped a site, one hostile site can make a study wait for the root

**This bug is fixed,** wherever the retry rule lets three sites sit out. A smaller study [still waits for the root](retry-waits-for-root.md), as it would if the hostile site simply withdrew.

**How it showed.** It came from [the fix for unfair clipping](unfair-clipping.md). A sum that clipped an honest outlier is opened and lost, in a study that tolerates one colluder. A hostile trainer then sends as large an update in every retry.
Each is repeated as `bounds_fixed`, and nobody is named. From reading the code, a patched agent needs no honest outlier in a packed model, since it can report both that it is an outlier and that it overflowed.

Since [the fix for tiny steps](tiny-steps.md), a hostile trainer can cause the loss itself, by a tiny step in a tensor that nobody else moves. We kept that fix, because a wrong step is worse than a wait.

**The cause.** Saving the retry would clip more sites than the charter allows, and wider bounds would reveal the update that the lost sum clipped. The hostile site's reports pass every inquest.

**What was tried.** A study that clips no outliers is no longer affected, since its bounds are never fixed now. For the others we found no way on that keeps both promises. `status` says why the study waits, and a waiver from the root for every site of the lost sum ends the wait.

**The fix.** After two such repeats, the leader cuts the sites of the opened sums into groups, which sit out by turns. A round that lacks either the hostile site or the outlier is saved, under the same bound.
The groups are as large as the quorum allows, and have at least three sites. In the test, studies of 8 to 12 sites saved their version within six attempts. Before, the smallest had all its twenty attempts repeated.

**What we did not take.** Halving the suspects, as for [rejected sums](../../crates/core/ledger/src/study/standing/rejected_sums.rs), or drawing a new set each time, would end the wait too. But the nodes can subtract the size reports of any two attempts, so either would [show them single sites' sizes](size-classes.md).
Groups that never overlap show only a group's reports together. The price is that one or two sites may be left over when exactly three can sit out. If those are the outlier and the hostile site, the study still waits.

**The cost.** Sites that sit out miss that one version. If all the updates have truly grown, no group helps, and the study waits for the root as before.

**The tests.** `one_hostile_trainer_cannot_hold_a_study_whose_bounds_are_fixed` in [`fixed_bounds.rs`](../../crates/core/ledger/tests/ledger/fixed_bounds.rs) failed before the fix. The test after it checks the groups.
