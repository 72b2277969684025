# A start with most volumes unmounted can give up saved versions

**This bug is fixed.** Release 0.3.0 has it.

**How it shows.** [An independent review](../attacking-the-migration.md) found it. Two of three replicas start while their volumes are not mounted, so their data folders are empty. The cluster starts from the third disk, which may lag, and so gives up the versions that only the other two have.
When the volumes are put back, a node stops if its snapshot holds a given-up entry and the new history's snapshot is not beyond its own. [The start can then be undone](../../docs/runbook.md#a-forced-start-gave-entries-up).
Otherwise the node's log is replaced. It [sets the audit lines and the models aside](../../docs/runbook.md#a-node-has-set-data-aside) and logs an error, but the cluster no longer has those versions.

**The cause.** Empty folders on a majority are how an operator [chooses the disks that are left](../../docs/runbook.md#when-most-disks-are-lost), and how a restored backup spreads. The runbook's steps, which move two folders away and start the nodes with their usual commands, leave exactly what two unmounted volumes leave.

**The fix.** Each node notes in its kit the term and index of the last entry that wrote an audit line. This *milestone* existed already, but only for a growth beyond three replicas. A node does not start from logs that end before its own milestone or a peer's.
So two empty folders still follow a survivor that has everything, as the runbook and the frozen promise D16 ask, and they wait exactly when something confirmed would be lost. `status` names the kits. The same rule stops `--trust-disk` on a disk that a kit shows to be old.

- The note is one unsynced write of one sector, made before the entry's outcome is answered. It is synced once a second, so it adds no sync to a round.
- The term is compared first. An index alone would let a deposed leader's uncommitted tail pass, and would let an old kit block the history after a forced start.
- Peers hear only the milestone with which a node started. A current one could be ahead of the position in the same answer, and would hold up a restart under load.

**The second fix: kits that cannot know.** The first fix took a missing note for consent, so read-only kits still lost versions. So did a kit that is copied afresh from a secret store at each start, and a power cut could take back a note's last second.
The burden is now reversed. A majority with empty folders starts only if each of its notes is *exact*: it is of this cluster, the kit can be written, and the machine has not rebooted since it was written. Otherwise the nodes wait, and `status` says why.

- The operator's consent is a file `accept-loss` in the data folder, which the node deletes when it starts. An option could be left in a service file, and deleting a note is impossible in a read-only kit.
- One unsure kit holds up the whole emptied majority. It may have been the leader's, and only the leader is sure to have noted an entry before it was answered.
- A restored or migrated log now has term 0, which no leader has. Nothing can have been confirmed on it, so a restore needs no new step, even with read-only kits.
- The shipped unit has `RequiresMountsFor=`. In `compose.yaml` the kit is on the data's volume, so a node without that volume does not start at all.

A writable kit whose note was replaced by an older one of the same boot still passed for exact. [A later fix](milestones-miss-cases.md) closed that.

**What we have considered.** None of these was built. The third was begun, until we saw that the frozen check of the promises wipes two disks beside a current one and expects no operator.

| Design | Why not |
|---|---|
| The kit notes that its node once had a log, or on which file system | That is just as true of a node whose disk is lost for good. |
| A returning node stops whenever its log has entries that a later history lacks | After a truthful `--trust-disk`, such entries may never have been committed, and that replica must rejoin as it is. The cluster would also have gone on from the older version by then. |
| Empty folders on a majority wait for an option, which says that the disks are lost | This would fix it. But it changes the documented steps for lost disks, so scripts that follow them would wait for good. The second fix asks for this only where a kit cannot know. |

**The test.** [`test_unmounted_volumes.py`](../../python/tests/test_unmounted_volumes.py) has the wait and the way to give versions up, each with kits that can and cannot be written, and a restore. The unit tests in `milestone/tests.rs` have the reboot and the fresh copy.

**Changed tests.** Four tests give entries up on purpose: two in `test_damaged_logs.py`, the `lagging_disk` case in `test_same_model.py`, and `models_and_audit_lines_that_the_cluster_has_forgotten_are_set_aside`. The milestones now stopped them, so each first takes the runbook's step, which was to delete those files and is now to write `accept-loss`. So does `test_lost_newest_version.py`. Their assertions are unchanged.
The expected failure for read-only kits waited for the cluster to start from the third disk. It now demands that it does not, and still that version 2 survives.

The planted bug `RemovedNodeVotes` no longer forked the log, since the milestones stopped the removed founders too. It now switches them off, as the planted bugs of growth do.
