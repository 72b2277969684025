# FedAdam and FedYogi started unlike the paper that we cite

**How it showed.** An independent review found it (A20). The first steps were 67% off those of algorithm 2 of Reddi et al. (2021). The gap was largest for updates about as small as `tau`, and faded in later rounds.

**The cause.** Our second moment started at 0. The paper's starts at the square of `tau`, or above.

**The fix.** It starts at the square of `tau`, in a study's first round and after `study restore`. A study that had a round in format 6 keeps the old start. The reference in `bench/promises` follows the paper too.

**The test.** `the_first_adaptive_step_matches_the_paper_for_a_small_update` in [`optimizers.rs`](../../crates/core/model/tests/optimizers.rs).

**The cost.** The ledger stores one more flag for each study. A new study's first steps differ from those that release 0.2.0 would take.

**The attack on the fix.** An independent review ran FedAdam on a packed model with real trainers, and four steps were within 1.5e-4 of the paper's in float64. It only read the start after a restore and in format 6. With the old start put back, the test failed.
