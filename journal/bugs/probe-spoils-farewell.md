# A probe could make a rebooted replica's farewell useless

**How it showed.** An independent review of [the farewell](restart-with-one-gone.md) found it. One replica of three is gone, and another reboots cleanly. A third node that is starting, such as an aggregator, probes it before it has heard the peer that has its farewell.
It then waited for an operator. No release had this bug.

**The cause.** The farewell had to match the incarnations on the disk, and a node writes the prober's start there before it answers.

**The fix.** A farewell must match only the node's id, its vote and its last entry. The incarnations need not match: the peer learned them all with the farewell, and the starting node counts the farewell only with that peer's answer, which tells them back.
A witness must still match them too. The model checker's fingerprints never had the incarnations, which is why it did not show this. Its searches with proofs also passed in a trial in which every start after a farewell and a reboot had forgotten all incarnations.

**The test.** `a_farewell_still_counts_after_the_waiting_node_has_answered_a_probe`, in `cargo test --workspace --test cluster proofs`. It failed without the fix.

**The cost.** None.
