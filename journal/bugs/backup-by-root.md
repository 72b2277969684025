# One backup by root stopped the service's backups

**Who found it.** An independent test of [the fixes of backups](backup-gets-worse.md) (Q4).

**How it showed.** An operator ran `cluster backup` once with `sudo`. Every later run by the folder's owner failed with "Permission denied", and so did a restore.

**The cause.** The lock files stay in the folder, and were opened for writing. The audit log's copy can be read only by its owner, who was now root.

**The fix.** Each file that root makes in a backup goes to the folder's owner, as in a kit. That happens before the file takes its name, so a killed run leaves none of root's. A lock file that cannot be written is opened for reading, which is enough for a lock except on NFS.

**The tests.** `test_a_backup_by_root_leaves_the_folder_to_its_owner` and the test after it in [`test_backups.py`](../../python/tests/test_backups.py).

**The cost.** None.
