# Renewed kits guarded nothing until the next audit line

**Who found it.** An independent test of the operator's tools, after [the fixes of milestones](milestones-miss-cases.md) (S1).

**How it showed.** The nodes got new kits while no round ran. After a reboot without their volumes they founded a second cluster, and on old copies of their disks they withdrew three versions.

**The cause.** A kit noted only entries that write an audit line. Those were all in the snapshot, so none was replayed.

**The fix.** A kit that records nothing of a cluster which has already run also notes the entry with which its node joins. That entry comes after all that was confirmed, and the node is not ready before it. Other kits do not note it, or two empty folders would wait beside a survivor that had only missed a restart.

A node that catches up by a snapshot may find its own entry inside it, and then never applies it. We found that by reading. So such a kit also notes each snapshot that its node restores.

**The tests** are `test_renewed_kits_guard_the_log_before_it_has_another_line` and the one after it, in [`test_unmounted_volumes.py`](../../python/tests/test_unmounted_volumes.py).

**The cost.** None.
