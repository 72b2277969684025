# `cluster restore` refuses a folder whose `log` is a new volume

**How it shows.** An independent check of [the fix for new volumes](new-volume-not-empty.md) found it. If `log` is the mount point of a new file system, the data folder holds only `log/lost+found`. `cluster restore` said that it was not empty.

**The cause.** The command passed over `lost+found` only in the data folder itself, and took any subfolder for data.

**The fix.** A subfolder that holds nothing else counts as empty too.

**The test.** `a_backup_is_restored_into_a_folder_whose_log_is_a_new_volume` in [`folders.rs`](../../crates/apps/wardround/tests/alliance/operations/folders.rs).

**The cost.** None.
