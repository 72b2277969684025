# A hung trainer holds a round for more than ten time boxes if no other site can take its place

**This bug is open.** The case that first showed it is fixed.

**How it shows.** An independent review of [the fix for hung trainers](hung-trainer.md) found that it falls short of the promised ten boxes. A round that cannot be sealed without a hung site was given up only after 20 s without an upload, and up to 5 minutes more for a large model.
So a retry that had its quorum lasted 20 boxes of 1 s. With a model of 80 MB, the limit was exceeded for any box of under 35 s. Nothing is lost, and `study abort-round` ends the wait.

**The cause.** A hung trainer looks like a slow trainer, a busy machine or a thin link. These waits are what lets a study go on when its box is too short for one of the sites that it needs.

**What is fixed.** A round that has its quorum now ends at the closing rule's limit, which is ten boxes or ten times its time to the quorum, and at least 3 s. The sites that have delivered show how long a transfer takes, so such a round needs no further allowance.
We had planned to let a site say whether its transfer makes progress, but a hostile site could just say so. The cost is one round for a retry that needs a site which is more than ten times as slow as the quorum.

The same limit now ends a round that lacks its quorum, if most of its sites have delivered and others stand by for the late ones (K63). With boxes of 1 s that takes 10 s in place of 20.

**What remains.**

- Any other round that lacks its quorum still has the least wait. Without it, a short box would lose a round to every pause of a few seconds.
- So does a round in which a node has failed, since that must cost no site its work, and one that follows an abort for lopsided weights. So does every round in format 6.
- A site that nobody can replace gets twice the usual wait in the next attempt, and twice as long again each time that it has run the wait out. This cannot be avoided. Until the eleventh box, the leader sees the same of a hung site as of one that takes eleven boxes. A rule that always gives up on the first never saves a version with the second.

**We tried the limit for every round that lacks its quorum.** That passed this bug's test. We then ran seven versions with boxes of 1 s on real processes, in three of which one required site took 14 s. With 3 and with 5 sites, the study lost three rounds and took 74 s, where it now loses none and takes 43 s.
We undid it. If no other sites could make a round, an earlier abort brings no version sooner even when the site does hang, since the next round needs it too.

**An independent review** read the new limit against slow sites, thin links and failed nodes, and ran no new case. A round that the limit ends counts as an overrun for each late site, so the next attempt that needs that site waits in full. It found no fault.

**A second review** ran real processes with boxes of 0.3 s. A retry that needed a hung site ended after 3 s, and the next after 40 s, as described above. A slow site, two that were slow in turn, and a slow one that balanced the weights each cost one round and were then counted. It found no fault.

**The tests.** `a_hung_trainer_holds_a_retry_that_has_its_quorum_for_ten_boxes_at_most_however_short_they_are` in [the ledger's `late_sites.rs`](../../crates/core/ledger/tests/ledger/late_sites.rs) shows the fix, and so does `short_boxes_give_a_hung_trainer_no_more_time_if_another_site_stands_by`.
`a_hung_trainer_holds_a_round_that_lacks_its_quorum_for_ten_boxes_at_most_however_short_they_are` in [its `open_bugs.rs`](../../crates/core/ledger/tests/ledger/open_bugs.rs) is expected to fail.
