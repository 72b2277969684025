# Under plain averaging, an ordinary vector was held at zero

**How it showed.** An independent test of the round's arithmetic (W4) trained a float64 vector that began as 10,000 and thirteen zeros. Every site moved each element by about -0.001. After ten rounds the thirteen were still exactly 0, and each version had logged 13 `zeroed_variances`.

**The cause.** A vector without negative values, beside another of its shape, [may be a running variance](negative-variance.md). Rounding may not take such a vector below zero, but the sites may.
The margin for rounding was four float32 steps of the tensor's *largest* element, which here was 0.005.

**The fix.** Each element has its own margin, which is four float32 steps of its old value. A step to zero is as large as that value, so its rounding is no larger. An element at zero has only the encoding's own rounding as its margin.
The node no longer reads the tensor to find its largest element.

**The test** is `a_vector_that_could_be_a_variance_takes_small_steps_below_zero_beside_a_large_value` in [`statistics.rs`](../../crates/core/model/tests/statistics.rs).

**The cost.** A trainer that works in float16 on a float32 file has noise of 3e-8 at zero, which the old margin usually covered. A variance that is not known as one can now end that far below zero, which is far less than a layer's epsilon.
