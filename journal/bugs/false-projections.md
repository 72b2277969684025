# An aggregator's false projections could bench an honest site

**How it showed.** An aggregator gave false projections for one site's upload, and an inquest or a spot check followed. The honest site found that the question did not fit what it had sent, and gave no answer.
It was not convicted and revealed nothing, but it sat out until an operator reinstated it.

**The cause.** Only the node that received an upload has its bytes, so the log takes the projections in a batch on that node's word. A site cannot sign its projections, since it must not learn the challenge before the round has ended. Nor can a site that disputes them be excused, since every cheat would then do so.

**The fix.** Projections reach the log only in a batch, and [the leader takes no batch from an aggregator](spoiled-sum.md) any more. That page has the cost. [A replica that lies](lying-replica.md) can still do this, as it can do worse.

**The test.** `an_aggregator_cannot_add_other_bytes_than_a_site_signed`, in `cargo test --workspace --test alliance thief::`, proposes a batch with false projections. The test that first showed the bug puts them straight into the log, so it now stands for a lying replica.

**An independent review** reran the tests, and read each route and command that an aggregator can still use. It found no way past this fix, but [stopped every replica with a false report](aggregator-reports-lies.md).
