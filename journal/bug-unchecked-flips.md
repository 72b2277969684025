# A bit that flips in a node's memory goes unnoticed in four places

**This bug is open** (K10).

**How it shows.** A flipped bit is saved in the model if it strikes the step of a cluster's only replica, or the sum while the rotation of differential privacy is undone. One in the metrics or the move marks passes too.

**The cause.** The commitments cover the sum of the updates, and the replicas check each other's steps. Nothing covers those two rows of words, and one node alone undoes the rotation.

**Why it is not fixed.** We only weighed the cures. Doing each of these steps twice would catch a passing flip, but not a faulty memory cell, and doubles the longest part of a round with noise.
The rows of words need a checksum that adds up under the masks, since a flip can also strike while a node adds uploads into a batch. That changes the upload's format, which a round that is open during an upgrade must keep.
Use memory with error correction, and at least three replicas.

**The test** is `a_step_that_changes_in_the_only_replica_is_not_saved` in [`floods/flips.rs`](../crates/apps/wardround/tests/floods/flips.rs).
