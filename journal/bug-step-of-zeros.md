# A step of zeros made the retry rule forget the sums on a model

**Who found it.** An independent test of the core (Y4).

**How it showed.** After going back, all trainers only evaluated for one step, and then one site dropped out. Two versions were steps from the same bytes, by seven and by six sites, so every reader had the seventh's update.

**The cause.** Sums are filed by the number of steps before them. A step of zeros on only one of two paths files the same model under two numbers, and every later model too. So carrying the record over by one step would not have been enough.

**The fix.** [The gate](one-gate.md) opens a sum of zeros only if no sum on that model has moved, and repeats a saved step of zeros only as one. A scoring round makes no step, and is free of this. `audit verify` asks the same rule, but passes a sum of zeros in a study that has scoring rounds.

**The test.** `a_repeated_step_is_zero_exactly_if_it_was_the_first_time` in [`gate.rs`](../crates/core/ledger/tests/ledger/gate.rs).

**The cost.** Such a study waits until its trainers do as they did before, or the root signs a waiver for all its sites.
Our first form also stopped SCAFFOLD, which begins afresh with a step of zeros after going back. A study whose versions must all count the same sites cannot lose one this way, so it is now exempt.
