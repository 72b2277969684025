# A study that used up the inodes stopped every replica

**Who found it.** An independent test of the operator's tools (SC8).

**How it showed.** The replicas had equal volumes with few inodes and 2 GB free. At about version 40 all three stopped, and most could not start again. So nothing could be archived or deleted.

**The cause.** A lack of inodes [showed only once a write had failed](three-rules-for-a-failed-write.md). The log needs new files to compact and to start, and its write was often the first to fail.

**The fix.** Each of a disk's last 128 inodes counts as at most 8 MiB of free space. The rules for a disk that fills then apply unchanged: the node warns, and the study pauses with about 32 inodes left. A count of zero is not believed, since some file systems report that while they work. The trial after a failed write still covers those.

**The test.** `test_a_study_pauses_before_it_has_used_up_the_inodes` in [`test_full_disks.py`](../../python/tests/test_full_disks.py).

**The cost.** A study leaves those 32 inodes unused. `status` gives them as free space, and does not name them.

## When something else takes the last inode

A second independent test (QI4) showed that a node then stopped, and could not start until some were freed. Nothing was lost.

**The fix.** The data folder, `log` and `audit` each keep three [empty spare files](../../crates/io/disk/src/spare_files.rs). If a file cannot be made in one of those folders, a spare one makes way. It is made again as soon as the replaced file has freed its inode. Models and uploads get no spare files, so the study waits while the log goes on.
Our first version lost two spare files at each compaction, because the log's old files were still open when it tried to take their inodes back.

**The tests.** `test_a_node_runs_after_something_else_has_taken_its_last_inode` is no longer expected to fail. `test_a_study_outlasts_something_that_keeps_taking_every_disks_inodes` found the flaw of the first version.

**The cost** is nine inodes. Like the reserve of bytes, this one is finite: a program that wins each freed inode in the moment before the node takes it back can still stop the node.
