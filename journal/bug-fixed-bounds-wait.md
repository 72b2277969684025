# After a lost sum that clipped a site, one hostile site can make a study wait for the root

**This bug is open.**

**How it shows.** It came from [the fix for unfair clipping](bug-unfair-clipping.md). A sum that clipped an honest outlier is opened and lost, in a study that tolerates one colluder. A hostile trainer then sends as large an update in every retry.
Each is repeated as `bounds_fixed`, and nobody is named. From reading the code, a patched agent needs no honest outlier in a packed model, since it can report both that it is an outlier and that it overflowed.

Since [the fix for tiny steps](bug-tiny-steps.md), a hostile trainer can cause the loss itself, by a tiny step in a tensor that nobody else moves. We kept that fix, because a wrong step is worse than a wait.

**The cause.** Saving the retry would clip more sites than the charter allows, and wider bounds would reveal the update that the lost sum clipped. The hostile site's reports pass every inquest.

**What was tried.** A study that clips no outliers is no longer affected, since its bounds are never fixed now. For the others we found no way on that keeps both promises. `status` says why the study waits, and a waiver from the root for every site of the lost sum ends the wait.

**The planned fix.** None is chosen yet. Retries could leave out some sites in turn, as the search for a sender of garbage does.

**The test.** `one_hostile_trainer_cannot_hold_a_study_whose_bounds_are_fixed` in [`encoding/colluders.rs`](../crates/core/secagg/tests/encoding/colluders.rs).
