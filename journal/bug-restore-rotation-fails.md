# The documented key rotation fails after a restore

**This bug is open.**

**How it shows.** An independent review found it (C10). Step 6 of [restoring a backup](../docs/operations.md#restore) is refused if the backup was taken while a study ran, and the message blames a rewritten log.

**The cause.** A backup's `audit.jsonl` is copied after its ledger, and may run past it. The rotation is anchored at that file's last checkpoint, which the restored cluster does not have.

**The planned fix.** Have the backup name the checkpoint that it restores, and anchor the rotation there. Until then, pause the studies while you take a backup.

**The test.** `test_the_documented_rotation_works_after_a_backup_that_was_taken_beside_the_study` in [`test_open_restores.py`](../python/tests/test_open_restores.py). It takes the file's name from the documented command. It passes with a trial of the fix.
