# A restore into two replicas never started

**Who found it.** We did, in a test for [revoked nodes](restore-forgets-revocations.md).

**How it showed.** After one replica of three has been revoked, the kits list two. That is just when a thief's damage calls for a restore. With those kits, the restored node said that the other had lost its log, and both waited.

**The cause.** A restore fills one folder and leaves the others empty. The recovery gate took that for the operator's choice only if the empty folders were a majority, and one of two is none.

**The fix.** One empty folder of two now counts the same, as long as no leader has added to the other's log. The kits' milestones still hold up an old copy of such a log, and a migrated folder still does not start alone.

**The tests.** `test_so_does_a_node` in [`test_restored_revocations.py`](../../python/tests/test_restored_revocations.py), which waited without end before the fix, and a test of the rule in [`survey.rs`](../../crates/io/replica/src/recovery/survey.rs).

**The cost.** None.

**A crash of the first leader.** An independent test (QI5) killed the restored node after it had first led, and before the other had stored any entry. Both then waited. The first had a witness for its disk, but did not believe it beside an empty log, since that replica might have forgotten a later start.
An empty replica that has entered a term has passed the gate on that folder, and so has learned of those starts again. Among two voters, the witness now counts beside such a replica. Beside a folder that was just wiped, it still does not.
`a_restore_into_two_goes_on_after_its_first_leader_crashed_before_the_other_had_a_log` in [`members.rs`](../../crates/io/replica/tests/cluster/members.rs) stalled before that change. The model checker has no cluster of two, so it does not check this rule.

**What is left.** If the first leader loses power at that moment, it has no witness, and [the two still wait](power-loss-with-one-gone.md). Nothing has been confirmed by then, so the operator restores again.
