# Each new leader started a round's deadlines again

**How it showed.** An independent review found it (H8). While the leader was restarted every 10 s, a round that could not finish was never aborted. With one leader, the study went on after 23 s. One change of leader also let a hung site hold a round that had its quorum for 19 time boxes.

**The cause.** Each leader made a new scheduler, which measured the silence and the time to the quorum from its own start. Nodes shared only the round's age. The pause between failed rounds began again in the same way.

**The fix.** The leader writes how far its waits have run into a `Handover` ([`scheduler/pace.rs`](../crates/core/ledger/src/scheduler/pace.rs)), which the replicas pass on in their reports. Once a new leader has led for one failover, it adds those times to its own, unless something has arrived since.

The review proposed to share the time since the last arrival. That would count an hour without a majority against the sites, and the first leader after it would abort the round. A handover holds only time in which some leader was looking.

The waits for a lost batch or a lost file of shares still begin again with each leader. They rest on what that leader's own peers report, and run only when more nodes have failed than the cluster tolerates.

**The test.** [The ledger's `new_leaders.rs`](../crates/core/ledger/tests/ledger/new_leaders.rs) changes the leader every ten seconds in every stage, and requires the decision of a single leader, no earlier and at most one failover later.

**The cost.** A node's report grows by about 60 bytes for each study.
