# A node's failure could cost a punctual site its round

**How it showed.** An independent review found it (H10, P11, K27). A site whose node froze just before the time box ended, or as a short round began, was left out. With boxes of 3 s, that happened in 16 of 4,267 cases. The leader's death could do the same to a slow upload, since it undoes up to 30 s of it, and the grace of a ten-minute box is 12 s.

**The cause.** The times at which the cohort forms and the round closes took no account of the nodes.

**The fix.** Every node notes [when a peer last failed](../crates/apps/coordinator/src/peers/failures.rs), so a new leader knows of the old one's death. The scheduler then [lengthens the set-up and the box](../crates/core/ledger/src/scheduler/node_failures.rs) by the time that a site needs to move and to repeat its upload,
and that node's sites count as online for as long. [The page on closing](../docs/scheduling.md#when-a-node-fails) has the figures.
A frozen peer is known to have failed only after a second, which is more than the grace of a short box. So the leader also holds the round while a peer's report is overdue.

Every online site gets the time, and not only those that polled the failed node, because an upload can be at another node than its site's poll.

**The test.** [The ledger's `node_failures.rs`](../crates/core/ledger/tests/ledger/node_failures.rs) covers a failure at a round's beginning and end, a leader's death in a ten-minute round, and a node that keeps failing. `failures.rs` tests what counts as a failure.

**The cost.** A round in which a node fails waits longer for sites that are late for reasons of their own: up to 74 s more with a box of ten minutes, and twice that if failures keep coming.
So a round in which the leader is killed can now miss [the target of 630 s](targets.md). We have not timed that at full size.

**An independent review** reran the frozen follower on real processes, and no site was left out in four rounds with a freeze. It then froze, killed or stopped the leader, or froze a follower, just before a round, at its start and at the end of its box of 3 s.
With three replicas, and with two of five failing together, all ten sites were counted in each of those 24 rounds.
The test of a leader's death passed without the fix, because its last site was worth a longer wait anyway. The review [replaced it](changed-tests.md#tests-of-a-nodes-failure) with one that fails. The other tests fail without the rule that each is for.
