# During validation, a replica's disk holds a sum that may never be saved

**This bug is open.**

**How it shows.** An independent review listed it from reading (K40). The test holds the `--validate` command, and reads the new model from the leader's `scratch` folder. Its step is the mean of the updates. The command then rejects it, so that no member ever gets that model.

**The cause.** The command takes the path of a plain file, which lies in the data folder.

**What we tried.** The command could get a file in memory, and the leader could store the model only after the verdict. We tested the best that this could achieve, on real processes. While the command was held, two files had the new weights: the leader's `scratch` file, and one in its model store. We killed every process, deleted both, and started the nodes alone on what was left. After 0.5 s they had made the same model again, within 3e-8 of the true mean.
The disks hold the masked batches and the released shares, so that a new leader can finish the round. So that change would pass the test and hide nothing, and it would break a node's bound on memory for a large model. We did not make it.

**Why no design keeps every unsaved sum off the disks.** Let C be down, while A and B make a version. Once it is saved, it must outlast the loss of either disk, so each of the two must give the model by itself. One of them, say A's, is the first to do so. At that moment A's disk is taken away, B loses power, and the sites go offline for good. B and C cannot make that model, so it is never saved, and A's disk gives it.
Keeping the shares in memory until the verdict would only narrow this to faults. It would also abort every round whose nodes restart during the validation, and each such abort costs a second sum on one model.

**What limits it.** The sum has at least a quorum of sites, as a saved one does, and [the threat model](../../docs/threat-model.md#stolen-and-restored-machines) lists it. It is over whole teams, so the copy and the next version do not isolate a site, unless the study has teams of one.

**The test.** `test_a_copy_of_a_replicas_disk_does_not_give_a_sum_that_is_never_saved` in [`test_open_nodes.py`](../../python/tests/test_open_nodes.py).
