# A leader that is partly cut off can hold a round up

**This bug is open.**

**How it shows.** The last sweep of the deterministic simulation found it, in one of 30,000 seeds. The leader of five replicas could not reach two of the others, and one of those two held an upload that the quorum needed.
The round stood still for more than the 20 s that the simulation allows for one sick node, and the run was stopped there. Nothing was lost or revealed.

**The cause** is not confirmed. We suspect [the fix for uploads that were sent again](bug-upload-sent-again-under-load.md). It raised from 2 s to 20 s the longest wait for a peer that has an upload, reports, and does not step aside.

**The planned fix.** End that wait when the peer reports that it is out of touch with the leader. There was no time to try that, or to test the undoing of the earlier fix.

**The test.** `seed_9528729_goes_on_beside_a_leader_that_is_partly_cut_off` in [the `seeds` suite](../testing/dst/tests/seeds/main.rs). A change to the nodes may move that seed off this path.
