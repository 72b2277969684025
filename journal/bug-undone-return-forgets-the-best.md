# Undoing a way back forgot the best version, and a rule then deleted it

**Who found it.** An independent test of the core (YC3).

**How it showed.** Version 4 of 7 was the best. The operator went back to version 1 by mistake, and then to version 7. A far worse version became the best, and a rule for deleting versions took version 4.

**The cause.** Going back dropped the figures of all later versions for good.

**The fix.** The ledger keeps every figure, and ranks the ancestors of the newest version. A best version that the study goes back over is spared until the next round is counted, or the study ends.

**The test** is `undoing_a_way_back_makes_the_same_version_the_best_again` in [`choosing.rs`](../crates/core/ledger/tests/ledger/choosing.rs).

**The cost.** One more version may be kept for one round. The ledger holds about 80 bytes for each figure of a study with `[best]`.
