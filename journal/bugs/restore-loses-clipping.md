# Going back lost the bound on outliers

**Who found it.** Independent tests of the round (W1) and of a record of real clients (P1, P5), and a reading of the code (A1, A11).

**How it showed.** After a scoring round, a repeated step was clipped by the bound from the study's end. The two versions differed by the outlier's update, at a cosine of 1.000000.
Undoing a restore left the next round with no bound, and a step 210 times too large was saved.

**The cause.** A restore copied the era's clipping into the forecast, and nothing checked it later. The forecast that a scoring round had set aside then overwrote it. An era without an opened sum had no clipping on record.

**The fix.** Each cohort takes its clipping from the era's record, and [the gate](../one-gate.md) refuses a sum that was clipped otherwise. A restore drops the forecast that was set aside. The ledger keeps the bound that it learned for its last era.
A study of 0.4.0 that has already forgotten that bound gets the one of the step before.

**The tests.** Four in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`), from `a_step_that_is_repeated_after_a_scoring_round_is_clipped_as_it_was` on. The reports' scripts no longer show the bug.

**The cost.** A round that 0.4.0 began with the wrong bound is aborted once, after the upgrade.
