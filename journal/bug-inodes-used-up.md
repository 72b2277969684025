# A study that used up the inodes stopped every replica

**This bug is fixed for a study's own files.** It stays open if something else takes the last inode.

**Who found it.** An independent test of the operator's tools (SC8).

**How it showed.** The replicas had equal volumes with few inodes and 2 GB free. At about version 40 all three stopped, and most could not start again. So nothing could be archived or deleted.

**The cause.** A lack of inodes [showed only once a write had failed](bug-three-rules-for-a-failed-write.md). The log needs new files to compact and to start, and its write was often the first to fail.

**The fix.** Each of a disk's last 128 inodes counts as at most 8 MiB of free space. The rules for a disk that fills then apply unchanged: the node warns, and the study pauses with about 32 inodes left. A count of zero is not believed, since some file systems report that while they work. The trial after a failed write still covers those.

**The test.** `test_a_study_pauses_before_it_has_used_up_the_inodes` in [`test_full_disks.py`](../python/tests/test_full_disks.py).

**The cost.** A study leaves those 32 inodes unused. `status` gives them as free space, and does not name them.

**What is left.** If something else takes a disk's last inode, its node stops until some are freed, as a second independent test showed (QI4). Nothing is lost. Believing a count of zero would pause the study, but the log would still find no file to compact into. That needs a reserve of inodes, which we have not built. `test_a_node_runs_after_something_else_has_taken_its_last_inode` is expected to fail.
