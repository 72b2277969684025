# FedAdam and FedYogi start unlike the paper that we cite

**This bug is open.**

**How it shows.** An independent review found it (A20). The first steps were 67% off those of algorithm 2 of Reddi et al. (2021). The gap is largest for updates about as small as `tau`, and fades in later rounds.

**The cause.** Our second moment starts at 0. The paper's starts at the square of `tau`, or above.

**The planned fix.** Start it at the square of `tau`.

**The test.** `the_first_adaptive_step_matches_the_paper_for_a_small_update` in [`optimizers.rs`](../crates/core/model/tests/optimizers.rs).
