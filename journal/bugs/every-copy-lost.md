# Versions and the log are lost if every copy of them is

**This is a limit, and no open bug.** It lies [outside the promises](../../docs/threat-model.md#faults-outside-the-promises).

**How it shows.** An independent review recorded both (P3, H9). After the loss of all disks, `cluster restore` goes on without the versions and audit lines that came after the backup. If the same records are lost from every replica's log, the replicas stop, and only a backup brings the cluster back.

**The cause.** A version is saved once a majority of the replicas have it. It is in no other place until the next backup.

**Why no fix is possible.** Nothing is left from which to recover them. [A backup that follows the cluster](../following-backups.md) narrows the gap to about one version. What can be mended is that [readers and sites are told](restore-unnoticed.md), and that [a surviving disk is tried first](runbook-loses-versions.md).

The argument does not cover logs that are each damaged in a *different* record. That is [a bug of its own](logs-damaged-in-different-records.md).

**Other members may still have a part.** A later review (K110) pointed out that sites and aggregators hold the newest model, and that an auditor may hold a signed export. We looked at whether a restore could adopt these, and it cannot make the cluster whole:

- A site or an aggregator keeps only its last model or two. The versions between the backup and that one are nowhere, unless a reader happened to fetch them. A model cannot be computed from its hash, and the updates were never stored.
- The optimizer's state is only on the replicas, so even the newest version could not go on as it would have.
- An export ends at the auditor's last checkpoint, and the lines after it are lost. The ledger cannot be rebuilt from lines either, since they leave out the plan of the next round, the open round and the order ids.

We tried it on real processes. Three sites saved ten versions of a small model after a backup, with 101 further audit lines, and then every process was killed. We searched all state folders and kits for each version's weights, and found none of the ten. The agents had held their copies in memory only. So even a perfect adoption would have restored nothing there.

Take two runs that differ only in one audit line after the backup, such as a stranger's refusal, and in which no member is told of anything later. Once the disks are lost, every byte that is left anywhere is the same in both. Any restore gives both the same log, which is wrong for one. So the promise fails as soon as two versions, or one line that nobody exported, came after the backup. Adoption would only narrow the loss, as a later backup does, and it would let one member's file decide the cluster's history. The newest model can be saved by hand: its hash can be compared with the export, and a new study can start from it.

**The tests** of what holds are `test_the_loss_of_all_disks_costs_exactly_the_versions_after_the_backup` in [`test_restores.py`](../../python/tests/test_restores.py), and the last in [`test_disks.py`](../../python/tests/test_disks.py).
