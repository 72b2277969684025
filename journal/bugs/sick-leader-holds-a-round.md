# A leader that was partly cut off held a round up

**How it showed.** Seed 9528729 of the deterministic simulation found it, in a sweep of 30,000. The leader of five replicas could not reach two of the others, and one of those two held an upload that the quorum needed.
The round stood still for more than the 20 s that the simulation allows for one sick node. Nothing was lost or revealed.

**The cause** was [the fix for uploads that were sent again](upload-sent-again-under-load.md). A node does not ask for an upload while a peer reports that it has all of it, and that fix raised the longest wait from 2 s to 20 s.
It assumed that a peer which cannot reach the leader steps aside. But a node compared itself only with the peers that it hears, and here each of the two found the other just as late.

**The fix** is in [`upload.rs`](../../crates/apps/coordinator/src/api/upload.rs). The long wait is only for a peer that reports that it is ready, which includes being in touch with the leader.
Any other peer gets 2 s, as in release 0.2.0. That time starts only when the waiting node has heard the leader itself, so an election does not use it up. [This rule has gone since](../sickness-rules.md), because such a peer now steps aside.

**The tests.** The script `cut-off-last-batch` of [the deterministic simulation](../../testing/dst/README.md#scripted-runs) cuts one follower of three off as it proposes a round's last batch. Without the fix, the upload moved within 10 s in 7 seeds of 12, and with it in all.
The script `cut-off-batch`, which cuts off two followers of five, and `seed_9528729_goes_on_beside_a_leader_that_is_partly_cut_off` also failed before this fix.
A second review found that these two now pass without it, because [those followers step aside](late-nodes-excuse-each-other.md), and so it added the first script.

**The cost.** A healthy node is not ready just after its start, or while it is being stopped. If it then needs over 2 s to have an upload accepted, and the site has left it, the upload is sent again.

**An independent review** cut links among three and five real nodes while uploads were arriving, with a quorum that needed every site. It tried cuts in one direction and in both, flapping links, lost large packets and elections.
It found no fault in this wait, but two other causes of stalled rounds, which are now fixed: [the two followers still excused each other](late-nodes-excuse-each-other.md), and [copies kept going over a bad link](copies-over-a-bad-link.md).
