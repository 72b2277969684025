# A backup could be replaced by a worse one

**Who found it.** An independent test of the operator's tools (O2, O4), and a second one (J8).

**How it showed.** A run whose link broke replaced the ledger of a whole backup, and the folder no longer restored. Of two runs that overlapped, the earlier could end last, and take the folder back past a revocation. Each killed run left a hidden copy of the audit log. While fixing these we also found that `cluster backup` wrote into a node's data folder if it was given one.

**The cause.** The command took every failed download for a version that the cluster had lost, and went on. It compared the folder's history at its start, and wrote at its end.

**The fix.** [The ledger is replaced](../../crates/apps/wardround/src/commands/cluster/backup/folder.rs) under a lock, after a second comparison, and only if the new backup lacks no file that the earlier one did not lack too. Archived versions count as well. A run that was overtaken reports the later backup. Unfinished files are removed at the start of a run that finds no other running.

We first meant to replace the ledger whenever a majority says that a version is lost. But the folder would then still go from whole to damaged, and it would need a verdict that nodes do not give. We also weighed a second ledger for the incomplete state. A plain restore would then have taken the older one, and dropped later revocations in silence.
One lock for the whole run would have let a hung run stop every later backup.

**The tests.** `test_a_backup_that_is_cut_off_leaves_the_earlier_one_whole`, `test_a_backup_that_is_overtaken_leaves_the_later_one`, `test_the_next_backup_removes_what_a_killed_one_has_left` and `test_no_backup_is_written_into_a_nodes_data_folder` in [`test_backups.py`](../../python/tests/test_backups.py).

**The cost.** If the cluster loses every copy of a version before any backup has it, runs into the old folder fail until the operator names a new one. The folder has two empty lock files.
