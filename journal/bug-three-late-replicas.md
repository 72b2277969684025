# Cut links can make three replicas of five late, and the study then stands still

**This bug is open.**

**How it shows.** An independent review found it while attacking [the fix for a leader that too few could call](bug-leader-nobody-can-call.md). Among five replicas, the leader cannot call two followers, and a third follower can call only the leader.
Three followers have whole links with each other, so a majority could work. But on real processes, a study whose quorum needed all seven sites did not save two versions in the 35 s for which the cuts lasted. It went on once they were healed.
Three other sets of cuts did the same, and in one of them the two followers could not call the leader instead. Release 0.2.0 stalls under the first set too.
The seventh check of the promises found the same stall with cuts that go both ways, in its episode `leader-with-a-lone-follower`. If the cuts come before a round's deals, each round is aborted as `too_few_deals`, in release 0.3.0 too.

**The cause**, as we read it from the code and the simulation. A node [steps aside](sick-nodes.md) only if a majority is far more prompt, and here three of five are late. Two are late only because of their links with the leader.
The third is still in touch with the leader, so it keeps its sites. But it cannot copy what they send to enough replicas, so their uploads or deals wait there.
The leader keeps the lead, since its links with two followers work both ways, and that is a majority.

**What to do.** Mend any of the cut links that makes a third replica prompt, or stop the follower that can call only the leader, so that its sites move. We have tried only healing all the links.

**What we have tried.** No fix yet. A node that cannot make enough copies could send its sites elsewhere without stepping aside, as one that cannot hear the leader does.

**The test.** `a_study_goes_on_although_bad_links_make_three_replicas_of_five_late` in [`scripted.rs`](../testing/dst/tests/seeds/scripted.rs) plays the script `lonely-follower`. All four of its seeds stall.
