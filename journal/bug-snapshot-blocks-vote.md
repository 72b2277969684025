# A replica cannot vote while it installs a snapshot

**This bug is open.**

**How it shows.** An independent review found it (R8), half by reading. A replica that installs a snapshot waits for its audit lines. If the leader dies then, and the third replica has stored those entries but not applied them, each waits for the other. That is very unlikely.

**The cause.** Raft answers no request for a vote until the state machine has installed the snapshot, and the coordinator fetches the audit lines inside that step.

**The planned fix.** Fetch the lines into a side file before Raft is given the snapshot.

**The test.** `a_voter_whose_snapshot_waits_for_the_dead_leader_still_helps_to_elect_another` in [the replica's `open_bugs.rs`](../crates/io/replica/tests/cluster/open_bugs.rs). It shows the first half, on real Raft with a state machine whose restore waits. The fix must move that wait to the new, earlier step.
