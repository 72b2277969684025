# A bit that flips in a node's memory can change a round's metrics

**This bug is open** (K10) for the metrics and the move marks. It is fixed for the two places at which a flip changed the saved model.

**How it showed.** Our own reading of the code listed four places that nothing checked. A flipped bit was saved in the model if it struck the step of a cluster's only replica, or the sum while the rotation of differential privacy was undone. One in the metrics or the move marks passes too.

**The cause.** The commitments cover the sum of the updates, and the replicas check each other's steps. But a lone replica has nobody to compare with, one node alone undoes the rotation, and nothing covers those two rows of words.

**The fix.** A cluster's only replica makes each version twice, and compares the hashes. The rotation is [undone twice](../crates/apps/coordinator/src/unmask/twice.rs), and every read of the second result is compared with checksums of the first. That also catches a flip while the result waits in memory. After a difference the work begins again, and the round is not lost.
A cell of memory that spoils both runs in the very same way would pass.

**What is left.** The metrics and the marks can change while a node adds uploads into a batch. Every copy is then wrong alike, and the uploads are gone, so doing any later step twice shows nothing. They need a checksum that adds up under the masks.
That changes the upload's format, which a round that is open during an upgrade must keep. No proof would cover that checksum, so a failure could not be told from a site's lie, and could only withhold the figures. Use memory with error correction.

**The tests** are the last three in [`floods/flips.rs`](../crates/apps/wardround/tests/floods/flips.rs). The very last is the expected failure.

**The cost.** A lone replica computes and writes each version twice. In a study with noise, undoing the rotation takes twice as long. It takes 8 more bytes of memory for every 1,024 values.
