# A replica that lies can destroy the log

**This bug is open.** It cannot be fixed within Raft.

**How it shows.** Findings S1 and K15 of an independent review. With the kit of a voting replica, one forged snapshot makes another replica install an empty ledger.
The thief can also have the log take keys, a deal or an upload that a site never signed, or keep an honest site suspended. By replacing a replica's state it can also convict one.

**Why it stays.** Raft tolerates nodes that crash, which is what the requirements ask for. It lets whoever claims a later term replace a follower's whole state.
A snapshot never passes through the ledger's checks, so it would not help if every replica checked every entry. Tolerating one liar takes Byzantine consensus, with at least four replicas and a separate signing key for each.

**What limits it.** No update is revealed, because sites check every step for themselves. They notice forged keys and deals, and leave the round. `audit verify` rejects a log with a forged upload, conviction, withdrawal or operator's act,
and sites' receipts show a log that was replaced. [Kits without a vote](bug-kits-without-a-vote.md) can do none of this. The way back is to revoke the node, rotate the cluster key and restore a backup from before the theft.

**The tests.** Those marked `lying-replica` in `cargo test --workspace --test alliance thief::`. They first check that the sites or the auditor notice.
