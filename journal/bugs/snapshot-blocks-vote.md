# A replica could not vote while it waited to install a snapshot

**How it showed.** An independent review found it (R8), half by reading. A replica that installs a snapshot waited for its audit lines. If the leader died then, and the third replica had stored those entries but not applied them, each waited for the other.

**The cause.** Raft answers no request for a vote until the state machine has installed the snapshot, and the coordinator fetched the audit lines inside that step.

**The fix.** A leader's snapshot first goes to `Machine::prepare_to_restore` ([`arrivals.rs`](../../crates/io/replica/src/arrivals.rs)), while Raft runs as usual. The coordinator fetches the lines that it lacks into the file `incoming-audit-lines`, and only then is Raft given the snapshot.
A different snapshot cancels the preparation for the last one. A first version let them queue, and the test showed that the new leader was then elected but could commit nothing, since its own, older snapshot never got through.
The installation takes the lines from that file. It still asks the peers if the node's own earlier lines turn out to be damaged, or the fetched ones wrong. A deadlock would then need that as well as all of the above.

**The test.** `a_voter_whose_snapshot_waits_for_the_dead_leader_still_helps_to_elect_another`, in `cargo test --workspace --test cluster snapshots`, on real Raft with a state machine that waits for its peers.
`a_node_that_catches_up_by_a_snapshot_sets_no_audit_lines_aside` and the seeds run the coordinator's part, but no test stages the whole deadlock on real processes.

**The cost.** A node that catches up by a snapshot writes the missing audit lines twice, and needs room for both copies until the snapshot is installed.

**An independent review** read the fix, and saw the test fail when the waiting was moved back into the installation. It did not stage the deadlock on real processes either.
What remains needs two faulty nodes: the dead leader, and either this node's damaged disk or a peer that sends wrong lines.
