# FedAdam with a low `beta2` missed its precision fiftyfold

**How it showed.** An independent test of the round (W7) ran FedAdam with `beta2 = 0` and `tau = 1e-6` on 200,000 values. From version 10 on, the steps were off by 2% to 5%, for a `precision` of 0.1%.

**The cause.** The nodes work out how errors in the mean show in the step, and ask for finer words if they must. They counted the error in the first moment, but not that in the divisor.
With a short memory the divisor is near zero wherever the newest mean is, and those few elements make most of the step.

**The fix** adds the divisor's term. It also counts for an element whose mean is exactly zero. We had taken those for unmoved, but a small mean that is rounded to zero is the worst case here.

We first meant to refuse `beta2 < beta1²`, below which Adam's steps have no bound. That was not needed. These are the worst errors of 20 rounds on 140,000 values, with the new term:

| `beta2` | 0 | 0.1 | 0.5 | 0.9 | 0.95 | 0.99 |
|---|---|---|---|---|---|---|
| FedAdam | 3.2e-4 | 3.6e-4 | 4.1e-4 | 4.0e-4 | | 4.0e-4 |
| FedYogi | 5.1e-2 | 4.1e-4 | 2.0e-3 | 5.5e-4 | 5.7e-4 | 4.0e-4 |
| FedYogi, 150 rounds | | | | 1.6e-3 | 8.4e-4 | 4.4e-4 |

So the same search found a second case. Yogi's second moment jumps up or down, according to whether it is above the squared mean. Where the two are nearly equal, any rounding decides the direction, and the difference stays in the state.
No finer word cures a jump, so `study sign` refuses FedYogi with a `beta2` below 0.95. The paper and Flower use 0.99. The error still grows slowly with the rounds, and we have not measured more than 150.

**The tests** are `an_adaptive_step_keeps_its_precision_however_short_the_memory_of_its_divisor` in [`optimizers.rs`](../../crates/core/model/tests/optimizers.rs), and `some_terms_are_refused_only_before_they_are_signed` in [`study_file.rs`](../../crates/core/protocol/tests/study_file.rs).

**The cost.** With the default settings, the estimate of the error grows by a few percent at most. A study of FedYogi with a lower `beta2` that is signed already goes on as before.
