# An aggregator can spoil one round of each study

**This bug is open.**

**How it shows.** An independent review listed it from reading (K80). An aggregator changes one value of its sum. It is named and barred, but the round is lost. An honest aggregator that has lost its files when a site spoils a round is barred from that study too.

**In narrow words it is not named,** since [their failed check has no row to ask about](../ring-rows-in-the-protocol.md). It is barred if it also spoils the wide attempt that follows. One that spoils only narrow words can do so again, as [such a site can](spoiler-unnamed.md).

**The cause.** The replicas can check an aggregator's sum of values only once the masks are off. One that then shows nothing looks like a liar.

**Why checking the sum first is no fix.** A site signs only a hash of its masked words, so a replica can check a row of the sum only by fetching that row of every upload. An aggregator needs to change one row. Replicas that fetch a share of the rows therefore catch it with just that chance: a tenth of the traffic catches one liar in ten.
Only fetching all of it saves the round, and that is a cluster without aggregators. Sites could instead sign a hash that adds up as the words do, which would be a second commitment to the whole model in every round. That was not built.

**Why one that shows nothing must be barred.** A liar can delete its files and restart, and then sends exactly what the honest one sends. Each time that such an aggregator is excused, a liar spoils one more round. Barring an honest one costs no round, since its sites upload to the replicas.

**The tests.** `an_aggregator_that_changes_a_value_costs_no_round` and `an_honest_aggregator_that_restarts_in_a_spoiled_round_is_not_barred` in [`seeds/aggregators.rs`](../../testing/dst/tests/seeds/aggregators.rs).
