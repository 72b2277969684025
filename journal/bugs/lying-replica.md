# A replica that lies can destroy the log

**This is a limit, and no open bug.** It lies [outside the promises](../../docs/threat-model.md#faults-outside-the-promises). No protocol can fix it while the cluster outlasts the crash of any minority.

**How it shows.** Findings S1 and K15 of an independent review. With the kit of a voting replica, one forged snapshot makes another replica install an empty ledger.
The thief can also keep an honest site suspended, or claim that a false proof was verified. By replacing a replica's state it can also convict one.

**What is fixed.** The log used to take keys, a deal or an upload that a site never signed, because the replicas took the proposing node's word for the signatures. A later review (K109) pointed out that this needs no Byzantine consensus.
From format 9 on, every replica checks the signatures of keys, deals, confirmations, releases, uploads and their trailers as it applies them. That costs each replica about eight checks for each site in a round, one after another. We estimate a fifth of a second for 400 sites, and have not measured it.

**Why it stays.** Raft tolerates nodes that crash, which is what the requirements ask for. It lets whoever claims a later term replace a follower's whole state.
A snapshot never passes through the ledger's checks, so it would not help if every replica checked every entry. Tolerating one liar takes Byzantine consensus, with at least four replicas and a separate signing key for each.

No other protocol would do with three replicas (Dwork, Lynch and Stockmeyer, 1988). Let A and C be cut off from each other, and let B lie. To A it behaves as an honest replica does after C has crashed, and to C as one does after A has. Each of them must go on, since it cannot tell that from one crash. So A saves one model as the next version, C saves another, and one of them must be withdrawn.

The same holds for five or seven replicas. Any bare majority must go on, and two of them may share only the liar. Signatures do not help, because the liar forges nothing here: it runs two honest copies of itself, one towards each side. Nor do the sites, since the brief needs only Q of them for a version, and each side can have Q of its own.
Larger quorums would close it, such as three of four or four of five. But five replicas would then stop after two crashes, and three after one.

Checks on a snapshot could make the lie harder to tell, and cannot exclude it. A replica could refuse one whose audit log is shorter than its own, which would pass our test. The liar would then send a snapshot with the true audit log and a false ledger, which the lines do not determine. So we did not add that check.

**What limits it.** No update is revealed, because sites check every step for themselves. `audit verify` rejects a log with a forged upload, conviction, withdrawal or operator's act,
and sites' receipts show a log that was replaced. [Kits without a vote](kits-without-a-vote.md) can do none of this. The way back is to revoke the node, rotate the cluster key and restore a backup from before the theft.

**The tests.** In `cargo test --workspace --test alliance thief::`, the three that end in `that_a_replica_forges_is_refused` or `are_refused` show the fix. The one that begins with `after_a_replica_has_replaced` forges a snapshot, and takes the way back.
