# A node on a new volume was said to be on the wrong data folder

**How it showed.** An independent attack on [the cluster id](wrong-folder.md) replaced a replica's disk, and gave it a `log` that held only `lost+found`, as a new ext4 volume does.
The node never joined. It said that it was on the wrong data folder and should be given an empty one. `cluster restore` also refused a data folder that was such a volume, as not empty.

**The cause.** Any name in `log` counted as a log. A log without a mark is taken for one of release 0.2.0, so the node worked out an id from its empty audit log, and that was not the cluster's.

**The fix.** The list of a folder's names leaves out `lost+found`, as it does hidden files.

**The test.** `new_volumes_count_as_empty_folders`, in `cargo test --workspace --test alliance folders::`, failed before the fix. **The cost** is none.
