# Three small faults of a restore

**Who found them.** An independent test of the operator's tools (SB3). None lost anything.

| How it showed | The cause | The fix |
|---|---|---|
| A restore failed at its first file. Nodes with new kits then founded an empty cluster on that folder. | Only audit lines and models marked a folder as used. | The folder has a file `restoring` until the restore has ended, and no node starts beside it. |
| Root restored into the folder of the node's user, and the node could not read it. | Only `migrate` checked the folder's owner. | `cluster restore` makes the same check. |
| A site had got a new key after the backup. Its agent exited as revoked while the operator repeated that change. | Every unknown key of a revoked site counted as revoked. | Such a key is refused as not enrolled, so its agent waits. |

**The tests** are [`test_failed_restores.py`](../../python/tests/test_failed_restores.py) and `test_a_site_that_got_a_new_key_after_the_backup_is_not_told_that_this_key_is_revoked`.

**The cost.** None.
