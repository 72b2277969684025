# A hung trainer holds a round for more than ten time boxes if those are very short

**This bug is open.**

**How it shows.** An independent review of [the fix for hung trainers](bug-hung-trainer.md) found that it falls short of the promised ten boxes. A round that cannot be sealed without a hung site is given up only after 20 s without an upload, and up to 5 minutes more for a large model.
So a retry that had its quorum lasted 20 boxes of 1 s. With a model of 80 MB, the limit is exceeded for any box of under 35 s. A site that nobody can replace also gets twice as long each time that it has run the wait out. Nothing is lost, and `study abort-round` ends the wait.

**The cause.** A hung trainer looks like a slow trainer, a busy machine or a thin link. These waits are what lets a study go on when its box is too short for one of the sites that it needs.

**What we considered.** Without the least wait, a short box would lose a round to every pause of a few seconds, and to every download that takes longer than ten boxes. Without the doubling, a study whose quorum needs a site that takes eleven boxes would never save a version. Both seem worse than the delay.

**The planned fix.** Let an agent's poll say whether its transfer is making progress, and give the time for transfers only to a site for which it is. We know of no way to do without the doubling.

**The test.** `a_hung_trainer_holds_a_retry_that_has_its_quorum_for_ten_boxes_at_most_however_short_they_are` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
