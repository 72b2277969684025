# One lost old version blocked every replacement of a replica

**How it showed** (R7). An independent review damaged an old version's file on both replicas that were left. `cluster replace` then waited for ever.

**The cause.** A node may vote once it has the models, and there are two ways to get there. It can fetch every file that the log names, or every file that enough replicas have to overlap each majority.
Only a node that was a voter already could go the second way, so a new one insisted on a file that nobody had.

**The fix.** A node that is to become a replica goes both ways too. A replica strikes a damaged file off its list when it is asked for it, so the new node's next look no longer finds it.
The leader still changes the voters only once a majority of the next replicas has each file that any replica has.

**The test** is in [`test_lost_versions.py`](../../python/tests/test_lost_versions.py).

**The cost** is none.

**An independent review** ran the first case again, and the replacement ended. The test fails with the fix switched off. The review found the same mistake in [backups](lost-version-blocks-backup.md) and in [archiving](lost-version-blocks-archive.md).
