# During validation, a replica's disk holds a sum that may never be saved

**This bug is open.**

**How it shows.** An independent review listed it from reading (K40). The test holds the `--validate` command, and reads the new model from the leader's `scratch` folder. Its step is the mean of the updates. The command then rejects it, so that no member ever gets that model.

**The cause.** The command takes the path of a plain file, which lies in the data folder.

**What a fix would take.** A file in memory would keep it off the disk, but would break the node's bound on memory for a large model. It would also only hide the plainest copy. The leader's model store has the new version too, and the log holds the released shares while the disks hold the masked batches, so that a new leader can finish the round. A real fix must keep all of these off the disks, and abort the round whenever they are lost. That was not built. The retry rule treats the sum as opened, so the copy and the next version do not isolate a site unless the root has waived that rule.

**The test.** `test_a_copy_of_a_replicas_disk_does_not_give_a_sum_that_is_never_saved` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py).
