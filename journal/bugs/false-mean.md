# A lying coordinator can save a model that is not the mean

**This is a limit, and no open bug.** It lies [outside the promises](../../docs/threat-model.md#faults-outside-the-promises).

**How it shows.** An independent review listed it from reading (K16). The test's leader adds the true sum to a model of its own choice. It saves weights of -0.498 where the mean gives 0.003. The sites train on them, and the audit log verifies.

**The cause.** Only the nodes see the sum. The ledger takes the new version's hash from the leader, and the log has nothing that ties it to the sites' commitments.

**What we tried.** We built the first half of an outside check from the `proofs` crate. Given each site's commitments and proof, the opened seeds and the exact sum, it accepted a true sum of a million values in 13 ms, and refused one that was off by a single unit. It needed 227 kB from each site, which is 68 MB for a round of 300.

That checks a sum, and not a version. To refuse a false version before it trains, a site would also need the optimizer's state, and the same evidence for every version that it has missed, back to the last that it checked. A site that joins at version 1,000 would fetch 68 GB, and as many sums.
Nodes keep none of this, so no study that exists today could be checked. Without such evidence no check is possible, since any model within the bounds is the mean of some updates of the other sites.

**What a fix would take** is thus a new protocol and new stored data, against a fault that the brief does not cover: it promises that replicas may crash, and not that they may lie.

**The test** of what holds is the last in [`inquest/lying_coordinator.rs`](../../testing/dst/tests/inquest/lying_coordinator.rs).
