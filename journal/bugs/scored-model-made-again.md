# Going back after a scoring round gave one site's loss

**Who found it.** An independent test of the promises (YD3). Release 0.4.0 did not have it.

**How it showed.** Six sites scored version 6. The study was extended and went back, and its repeated steps made that model again up to rounding. One site missed the next round, and the two losses gave its own to five digits.

**The cause.** [A scoring round binds no training round](scoring-round-binds-training.md) of its era, because the later figures are hidden. But those were hidden only for a model with the same hash.

**The fix.** If an era has such a scoring round, a study's figures are held against all of its earlier ones in that era.

**The test** is `a_model_that_repeated_steps_make_again_is_kept_apart_from_its_scoring_round` in [`choosing.rs`](../../crates/core/ledger/tests/ledger/choosing.rs).

**The cost.** That one version has no figures if one or two sites miss its round, even if the repeated steps have made quite another model.
