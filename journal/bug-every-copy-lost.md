# Versions and the log are lost if every copy of them is

**This bug is open.**

**How it shows.** An independent review recorded both (P3, H9). After the loss of all disks, `cluster restore` goes on without the versions and audit lines that came after the backup. If the same records are lost from every replica's log, the replicas stop, and only a backup brings the cluster back.

**The cause.** A version is saved once a majority of the replicas have it. It is in no other place until the next backup.

**Why no fix is possible.** Nothing is left from which to recover them. More frequent backups only narrow the gap. What can be mended is that [readers and sites are told](bug-restore-unnoticed.md), and that [a surviving disk is tried first](bug-runbook-loses-versions.md).

The argument does not cover logs that are each damaged in a *different* record. That is [a bug of its own](bug-logs-damaged-in-different-records.md).

**The test.** `test_every_saved_version_outlasts_the_loss_of_all_disks` in [`test_restores.py`](../python/tests/test_restores.py), and `test_a_cluster_goes_on_after_every_replicas_log_was_damaged` in [`test_open_disks.py`](../python/tests/test_open_disks.py).
