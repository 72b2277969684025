# An aggregator can spoil one round of each study

**This bug is open.**

**How it shows.** An independent review listed it from reading (K80). An aggregator changes one value of its sum. It is named and barred, but the round is lost. An honest aggregator that has lost its files when a site spoils a round is barred from that study too.

**The cause.** The replicas can check an aggregator's sum of values only once the masks are off. One that then shows nothing looks like a liar.

**What a fix would take.** The replicas would need each upload, which is the work that aggregators are there to save. Nothing was built.

**The tests.** `an_aggregator_that_changes_a_value_costs_no_round` and `an_honest_aggregator_that_restarts_in_a_spoiled_round_is_not_barred` in [`seeds/aggregators.rs`](../testing/dst/tests/seeds/aggregators.rs).
