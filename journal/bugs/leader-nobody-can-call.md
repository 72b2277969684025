# A leader that too few could call kept the lead, and the study stood still

**How it showed.** The seventh check of the promises found it, in 3 of 30 random sets of one-way cuts. Among three replicas, neither follower could call the leader, and the leader could call only one of them.
The two followers had a working link, yet the round hung until the cuts were healed, and no node stepped aside. Two sets of cuts did the same among five. Nothing was lost. Release 0.2.0 stalls in the same way.

**The cause.** The leader's own calls still reached a majority, so Raft kept it. But too few could send it their proposals. [It should have stepped aside](../sick-nodes.md), which it does only if a majority is far more prompt.
A follower that it could not call got no entries, and so was just as late. The leader thus made the lateness that excused it.

**The fix.** A leader that has lacked working links with a majority for 5 s [hands over](../../crates/apps/coordinator/src/health/sickness/mod.rs) to any peer that is late with nothing. The followers then catch up, and the usual rule applies to the former leader.
It does not step aside for this, so the rule still cannot take a majority out of work.

**The tests.** The script `uncallable-leader` of [the deterministic simulation](../../testing/dst/README.md#scripted-runs) stalled in 24 seeds of 24 without the fix, and in none of 200 with it.
The episodes `one-way-partition-of-three` and `one-way-partition-of-five` of the promise check play the same cuts on real processes.

**An independent review** played twelve sets of cuts among three real replicas and 80 random sets among three or five in the simulation, and found no stall among three and no lead that changed more than once, but [some cuts among five still stall a study](three-late-replicas.md).

**The cost.** A leader whose links are so full that its calls wait for 5 s may hand over, where it stayed before if most of its peers were late too.
