# A crash could leave a stale tail beside a snapshot

**This bug is fixed.** A check of our libraries' later fixes found it by reading (X14). Nobody has seen it on real processes.

**The cause.** A follower stores a leader's snapshot before Raft purges its log. If that log ended with uncommitted entries of a later term than the snapshot's last, and the node crashed in between, it restarted with a log that looked better than it was.

**The fix.** Those entries are cut off in the same write that stores the snapshot. They cannot have been committed, since terms never fall along a log.

**The test.** `a_crash_after_a_snapshot_has_arrived_leaves_no_shorter_tail_of_a_later_term`.
