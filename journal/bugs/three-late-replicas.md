# Cut links can make three replicas of five late, and the study then stands still

**This bug is fixed.** Release 0.3.0 has it.

**How it shows.** An independent review found it while attacking [the fix for a leader that too few could call](leader-nobody-can-call.md). Among five replicas, the leader cannot call two followers, and a third follower can call only the leader.
Three followers have whole links with each other, so a majority could work. But on real processes, a study whose quorum needed all seven sites did not save two versions in the 35 s for which the cuts lasted. It went on once they were healed.
Three other sets of cuts did the same, and in one of them the two followers could not call the leader instead. Release 0.2.0 stalls under the first set too.
The seventh check of the promises found the same stall with cuts that go both ways, in its episode `leader-with-a-lone-follower`. If the cuts come before a round's deals, each round is aborted as `too_few_deals`, in release 0.3.0 too.

**The cause**, as we read it from the code and the simulation. A node [steps aside](../sick-nodes.md) only if a majority is far more prompt, and here three of five are late. Two are late only because of their links with the leader.
The third is still in touch with the leader, so it keeps its sites. But it cannot copy what they send to enough replicas, so their uploads or deals wait there.
The leader keeps the lead, since its links with two followers work both ways, and that is a majority.

**The fix.** A node whose links with a majority are late now compares them with the promptest peer that it hears, and no longer with a majority. That peer's own lag already vouches for a majority's links.
The third follower therefore steps aside, and its sites move. This one clause replaces two rules that each covered a part of the case: a node believed its peers' word about the majority's lag, and a leader without links handed over outside the rule for sickness.
More than a minority can now be aside, as when four replicas reach only the fifth. They still vote and store copies, so the fifth does the work.

**Changed tests.** `a_node_that_hears_only_the_leader_believes_what_that_says_of_the_majority` and `two_late_nodes_of_five_that_miss_a_prompt_one_do_not_excuse_each_other` tested the peers' word. They became
`a_node_without_links_to_a_majority_is_late_if_the_one_peer_that_it_hears_has_them` and `two_nodes_of_five_without_links_to_a_majority_do_not_excuse_each_other`.
One case is weaker: two of five that have links with a majority but cannot hear the leader no longer step aside. They are out of touch, so they are not ready, and send their sites elsewhere. The simulation's scripts are unchanged. [A handover has since replaced this clause, and that case and both old tests are back](../sickness-rules.md).

**The test.** `a_study_goes_on_although_bad_links_make_three_replicas_of_five_late` in [`scripted.rs`](../../testing/dst/tests/seeds/scripted.rs) plays the script `lonely-follower`. All four of its seeds stalled.
