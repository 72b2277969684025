# A bit that flips in a node's memory could change a round's metrics

**How it showed.** Our own reading of the code listed four places that nothing checked (K10). A flipped bit was saved in the model if it struck the step of a cluster's only replica, or the sum while the rotation of differential privacy was undone. One in the metrics or the move marks passed too.

**The cause.** The commitments cover the sum of the updates, and the replicas check each other's steps. But a lone replica has nobody to compare with, one node alone undoes the rotation, and nothing covers those two rows of words.

**The fix.** A cluster's only replica makes each version twice, and compares the hashes. The rotation is [undone twice](../../crates/apps/coordinator/src/unmask/twice.rs), and every read of the second result is compared with checksums of the first. That also catches a flip while the result waits in memory. After a difference the work begins again, and the round is not lost.
A cell of memory that spoils both runs in the very same way would pass.

The metrics and the marks can change while a node adds uploads into a batch, and every copy is then wrong alike. We first thought that they needed a checksum that adds up under the masks, and so a new format of uploads.
But the node still has the uploads at that moment. So it adds those two rows a second time, and compares them with the finished batch before it offers that to the log. The leader also gathers and unmasks them twice. An aggregator's sum of those rows was already checked by the replica that takes it.

**The tests** are the last three in [`floods/flips.rs`](../../crates/apps/wardround/tests/floods/flips.rs).

**The cost.** A lone replica computes and writes each version twice. In a study with noise, undoing the rotation takes twice as long. It takes 8 more bytes of memory for every 1,024 values. Each batch reads the end of each upload once more, and the leader asks its peers for two rows twice, side by side.
