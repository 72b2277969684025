# After `--trust-disk`, a silent replica that comes back can vouch for an old disk

**This bug is fixed for farewells.** What is left is a limit [outside the promises](../../docs/threat-model.md#faults-outside-the-promises): the forced start was on another machine, and the node is later started on its former one, which has not been rebooted.

**How it showed.** An independent review of [the witness and the farewell](restart-with-one-gone.md) found it (K1, K111). B stops cleanly and leaves its farewell with C. C is then cut off, but keeps running. After its reboot B waits, and the operator rightly gives `--trust-disk`. A and B save a version.
Later A is lost, B is put back to a snapshot from that clean stop, and C comes back without having heard from either. B's farewell matched, so B and C went on without the version.

**The cause.** Every other start tells enough replicas to void the node's earlier proofs. A forced start tells only a bare majority, and the proof can be used with the others. B and C then hold the same bytes and hear the same messages as after a mere reboot, so only time can tell the two apart.

**The fix** makes the farewell a lease. Its holder drops it after 15 minutes, by whichever of its steady clock and its wall clock says so first. Before B gives a farewell, it notes the holder and the time in its log's folder. A forced start that does not hear that holder waits until 16 minutes after that time. Expiry alone would close nothing, since the whole sequence could happen within it.

We had first rejected this on paper, thinking that every forced start would have to wait. With the note, only one that closely follows a clean stop does.

**The cost.** With one replica of three gone, a reboot of another that takes over 15 minutes now needs `--trust-disk`. A forced start can wait for up to 16 minutes. A clean stop takes two more syncs. If B's clock jumps ahead, or both of C's stand still, the sequence is possible as it was before, but nothing else rests on those clocks.

**What is left.** B's process is killed, its disk is copied to a second machine, and it is forced there. A and B save a version while C is cut off. A and the second machine are lost, and B is started on its first machine, which still has the witness and its own copy of the kit.

**Why no fix exists for that.** Each of these two runs must go on by itself:

1. B's machine is destroyed and C is silent. The operator moves B's intact disk to a second machine, and rightly gives `--trust-disk`. A and B then save a version, after some time T.
2. B's process is killed or frozen, and C is cut off, both for longer than T. Nothing is copied. A dies, and then B and C return. These are only kills, pauses and cuts, after which a majority must need no operator.

Now play both at once, with B's first machine cut off instead of destroyed. A and the second machine see just what they saw in the first run, so they save the version. The first machine and C have the state, the clocks and the messages of the second run, so they go on without it.
This holds for any rule, with perfect clocks too. A lease on the witness is the rule that gives up the second run, for every absence of over 15 minutes. To cover a frozen process, it would have to stop a running majority after any long partition as well. Binding a disk to its machine gives up the first run, and would miss a cloned virtual machine.
A farewell could become a lease only because it serves a reboot, after which the promises allow a wait. So the runbook forbids the return to the former machine.

**The tests.** `an_old_disk_does_not_vote_beside_a_replica_that_missed_a_forced_start` in [`forced_starts.rs`](../../crates/io/replica/tests/cluster/forced_starts.rs) shows the fix, with a lease of 12 seconds. `test_a_forced_start_waits_until_its_farewell_at_a_silent_replica_has_expired` shows the wait on real nodes. The first test in [`old_machines.rs`](../../crates/io/replica/tests/cluster/old_machines.rs) shows that a rebooted former machine does no harm.
