# The documented key rotation fails after a restore

**How it shows.** An independent review found it (C10). Step 6 of [restoring a backup](../../docs/operations.md#restore) is refused if the backup was taken while a study ran, and the message blames a rewritten log.

**The cause.** A backup's `audit.jsonl` is copied after its ledger, and may run past it. The rotation is anchored at that file's last checkpoint, which the restored cluster does not have.

**The fix.** `alliance rotate-key` notices that the file is a backup's, by the `ledger` beside it, and anchors the rotation at the last checkpoint that this ledger holds. The documented command stays the same, and works for existing backups too.

**The test.** `test_the_documented_rotation_works_after_a_backup_that_was_taken_beside_the_study` in [`test_restores.py`](../../python/tests/test_restores.py). It takes the file's name from the documented command.

**The cost.** The root's machine needs the backup's `ledger` as well as its `audit.jsonl`.

**An independent review** ran the first case ten times on real processes, and the rotation was taken each time. The test fails with the fix switched off.
