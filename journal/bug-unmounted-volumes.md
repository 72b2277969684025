# A start with most volumes unmounted can give up saved versions

**This bug is open.** Release 0.3.0 has it too.

**How it shows.** [An independent review](attacking-the-migration.md) found it. Two of three replicas start while their volumes are not mounted, so their data folders are empty. The cluster starts from the third disk, which may lag, and so gives up the versions that only the other two have.
When the volumes are put back, a node stops if its snapshot holds a given-up entry and the new history's snapshot is not beyond its own. [The start can then be undone](../docs/runbook.md#a-forced-start-gave-entries-up).
Otherwise the node's log is replaced. It [sets the audit lines and the models aside](../docs/runbook.md#a-node-has-set-data-aside) and logs an error, but the cluster no longer has those versions.

**The cause.** Empty folders on a majority are how an operator [chooses the disks that are left](../docs/runbook.md#when-most-disks-are-lost), and how a restored backup spreads. The runbook's steps, which move two folders away and start the nodes with their usual commands, leave exactly what two unmounted volumes leave.

**What to do.** Have the service manager start a node only once its volume is mounted, as systemd's `RequiresMountsFor=` does, or make the bare mount point unwritable for the node.

**What we have considered.** None of these was built.

| Design | Why not |
|---|---|
| The kit notes that its node once had a log, or on which file system | That is just as true of a node whose disk is lost for good. |
| A returning node stops whenever its log has entries that a later history lacks | After a truthful `--trust-disk`, such entries may never have been committed, and that replica must rejoin as it is. The cluster would also have gone on from the older version by then. |
| Empty folders on a majority wait for an option, which says that the disks are lost | This would fix it. But it changes the documented steps for lost disks, so scripts that follow them would wait for good. |

**The test.** `test_a_saved_version_outlasts_a_start_without_two_volumes` in [`test_open_disks.py`](../python/tests/test_open_disks.py).
