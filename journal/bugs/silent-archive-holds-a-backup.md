# A silent archive held a backup for three minutes a version

**Who found it.** An independent test of the operator's tools (SC5).

**How it showed.** The links to both of the archive's stores dropped their packets, and the operator backed up into a new folder. Three archived versions took 541 s, so 2,500 would take five days. The folder gets its ledger last, and could not be restored until then.

**The cause.** After a failure, the command still asks each node once for each further version, because one lost file must not keep the others out. Each node then waited 30 s for each store.

**The fix.** The command stops asking for archived versions once two in a row have each brought no byte in 30 s. A store that merely lacks a file says so at once. A study's first failure does not count, since its retries take as long. Our first version counted it, and a second independent test (QI1) had it give up a sound archive over two lost files. The run then ends as for any archive that is down: the folder can be restored, and the error says how many archived versions it lacks.

We did not write the ledger before the archived versions instead. A run that was killed would then leave a folder that looks whole.

**The test.** `test_a_backup_gives_up_on_a_silent_archive_and_can_be_restored` in [`test_backups.py`](../../python/tests/test_backups.py), and the test after it.

**The cost.** If the archive comes back after those two waits, the rest needs another run.
