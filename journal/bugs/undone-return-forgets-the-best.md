# Undoing a way back forgot the best version, and a rule then deleted it

**Who found it.** An independent test of the core (YC3).

**How it showed.** Version 4 of 7 was the best. The operator went back to version 1 by mistake, and then to version 7. A far worse version became the best, and a rule for deleting versions took version 4.

**The cause.** Going back dropped the figures of all later versions for good.

**The fix.** The ledger keeps every figure, and ranks the ancestors of the newest version. A best version that the study goes back over is spared until the next round is counted.

**Two gaps in that fix.** An independent test of the promises (YD2) stopped the study after going back. That deleted the former best, although a stopped study can go on. Now only a deletion that the root signs for the finished study takes it.
A reading of the code found that the version with the best figure, which is spared in case the ranking is wrong, was deleted as soon as the study went back. It is now spared in the same way.

**The tests** are `undoing_a_way_back_makes_the_same_version_the_best_again`, the next one, and `a_stop_after_going_back_spares_the_former_best_until_the_root_deletes_it` in [`choosing.rs`](../../crates/core/ledger/tests/ledger/choosing.rs).

**The cost.** Each way back may keep two more versions until the next round. The ledger holds about 50 bytes and one bit per site for each figure of a study with `[best]`.
