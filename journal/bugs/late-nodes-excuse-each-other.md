# Two late followers of five excused each other

**How it showed.** An independent review of [the fix for a leader that is partly cut off](sick-leader-holds-a-round.md) cut links between real processes while uploads were arriving, with a quorum that needed all 20 sites.

- With two followers of five cut off from the leader, the round still took 12 s, and later ones 4.2 s in place of 2.3 s. Neither follower stepped aside.
- When two followers could not call the leader, though it could call them, and were also cut off from a third follower, the study stopped. In 50 s it saved nothing and aborted two rounds, while every node said that it was ready.

**The cause.** A node [steps aside](../sick-nodes.md) if a majority of the replicas are far more prompt than it is. Each of these two heard only three peers, which are a majority, and one of those was the other late node.
The nodes that heard a prompt majority said so, but their word was taken only by a node that heard no majority at all.

**The fix** is in [`rule.rs`](../../crates/apps/coordinator/src/health/sickness/rule.rs). A node takes that word whenever it does not hear every replica. With three replicas nothing changes.
Both followers now step aside, and the longest gap between versions was 4.8 s in six runs of these two cases.

**The test** is `two_late_nodes_of_five_that_miss_a_prompt_one_do_not_excuse_each_other`, in the same file.

**The cost.** None was found. A node still steps aside only if some replica hears a prompt majority without it.

**A second independent review** ran real processes with one replica dead and two or all of the others slow, with links cut in a ring, and with three followers that could not call the leader. It also killed a third node while two were aside.
No majority stepped aside, no node flapped, none stepped aside while all were slow, and the two came back within 2 s of being needed. It checked only by reading that an aggregator's word does not count.
