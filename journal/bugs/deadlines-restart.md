# Each new leader started a round's deadlines again

**How it showed.** An independent review found it (H8). While the leader was restarted every 10 s, a round that could not finish was never aborted. With one leader, the study went on after 23 s. One change of leader also let a hung site hold a round that had its quorum for 19 time boxes.

**The cause.** Each leader made a new scheduler, which measured the silence and the time to the quorum from its own start. Nodes shared only the round's age. The pause between failed rounds began again in the same way.

**The fix.** The leader writes how far its waits have run into a `Handover` ([`scheduler/pace.rs`](../../crates/core/ledger/src/scheduler/pace.rs)), which the replicas pass on in their reports. Once a new leader has led for one failover, it adds those times to its own, unless something has arrived since.

The review proposed to share the time since the last arrival. That would count an hour without a majority against the sites, and the first leader after it would abort the round. A handover holds only time in which some leader was looking.

**The test.** [The ledger's `new_leaders.rs`](../../crates/core/ledger/tests/ledger/new_leaders.rs) changes the leader every ten seconds in every stage, and requires the decision of a single leader, no earlier and at most one failover later.

**The cost.** A node's report grows by about 70 bytes for each study, and by 40 for each batch that is missing.

**An independent review** reran the case, and the study went on after 23 s, as with one leader. The tests above fail without the handover. But the review found three waits that still began again, and mended them.

- **The grace.** A leader that takes over after the time box waits one grace, which is 2% of the box. If no leader lasted that long, one hung trainer kept a round open for ever, although it had its quorum.
  With a box of 300 s and a restart of the leader every 5 s, the round was still open after 904 s and 133 terms. Now a new leader gives no grace once leaders have looked at the round for twice the box and its grace, and that round ended after 668 s. Time without a leader is not counted, so the grace still follows an outage.
- **A batch that no node lists, and a missing file of shares.** The handover now has these two waits as well. A new leader adds them only if it has never seen that batch or those shares either.

Each of the three has a test in `new_leaders.rs`, which failed before. A leader that lasts for less than 3 s adds nothing to any wait, since the sites cannot be expected to find it.

A second review read those three mends, and found no fault. It notes that a round which has already been watched for twice its box gets no grace after an outage either.
