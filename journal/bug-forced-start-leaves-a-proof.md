# After `--trust-disk`, a silent replica that comes back can vouch for an old disk

**This bug is open.**

**How it shows.** An independent review of [the witness and the farewell](bug-restart-with-one-gone.md) found it. B stops cleanly and leaves its farewell with C. C is then cut off, but keeps running. After its reboot B waits, and the operator rightly gives `--trust-disk`. A and B save a version.
Later A is lost, B is put back to a snapshot from that clean stop, and C comes back without having heard from either. B's farewell matches, so B and C go on without the version.
By reading, the same holds for a witness, if the forced start was on another machine and the node then goes back to the first.

**The cause.** Every other start tells enough replicas to void the node's earlier proofs. A forced start tells only a bare majority, and the proof can be used with the others.

**Why no fix is possible.** B and C hold the same bytes and hear the same messages as if A had been lost at the moment when B stopped, and B had merely rebooted. Going on in that case is the farewell's whole purpose.
So only the forced start could prevent it, by waiting for C. But the option exists for the case that C never answers. The one way out is to give up both proofs, and [so stop all studies at any restart with one replica gone](bug-restart-with-one-gone.md).
We keep them, since this case takes a forced start, an old disk and the loss of a replica, while the third stays cut off and is never rebooted.

[The id that a forced start now gives its history](bug-mending-across-a-forced-start.md) does not help. Only A and B's newer disk ever had it, and both are gone.

**Farewells that expire.** A later review (K111) asked whether a time limit on the farewell would do. We worked it through, and did not build it.

- A limit alone closes nothing, since the whole sequence can happen within it. The forced start would also have to wait until every farewell that it cannot reach has expired.
- The limit must outlast a reboot, or the farewell is useless. So each `--trust-disk` would prolong an outage by many minutes, and a longer repair with one replica gone would need that option, which can itself lose a version.
- C must measure the time, and a suspended virtual machine cannot. The safety of the log rests on no clock today.
- The witness has the same flaw, and no peer holds it, so it would need a limit of its own.

[The milestone in B's kit](bug-milestones-miss-cases.md) already stops the sequence if only B's data folder is put back. What remains needs the kit to go back too, or to be read-only.

**What an operator can do.** After `--trust-disk`, replace the silent replicas, or reboot their machines before they reach the network again. A reboot erases their farewells and their own witnesses. `status` and [the runbook](../docs/runbook.md#when-restarted-replicas-wait-for-an-operator) now say so.

**The test.** `an_old_disk_does_not_vote_beside_a_replica_that_missed_a_forced_start` in [the replica's `open_bugs.rs`](../crates/io/replica/tests/cluster/open_bugs.rs).
