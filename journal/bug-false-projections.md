# An aggregator's false projections can bench an honest site

**This bug is open.**

**How it shows.** An aggregator gives false projections for one site's upload, and an inquest or a spot check follows. The honest site finds that the question does not fit what it sent, and gives no answer.
It is not convicted and reveals nothing, but it sits out until an operator reinstates it.

**The cause.** Only the node that received an upload has its bytes, so the log takes the projections in a batch on that node's word. And it cannot tell an honest site that declines from a guilty one that stays silent.

**Why it stays.** A site cannot sign its projections, since it must not learn the challenge before the round has ended. Nor can a site that disputes them simply be excused, since every cheat would then do so. The other checks fail as they do for [a spoiled sum](bug-spoiled-sum.md).
A cluster has no aggregators unless you add them.

**The test.** `false_projections_in_a_batch_do_not_bench_an_honest_site`, in `cargo test --workspace --test inquest open_bugs`. It has the real ledger and the real sites' logic, but no network.
