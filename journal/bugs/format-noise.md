# In half precision, or where steps nearly cancel, a step is not within `precision`

**This is a limit, and the promise now states it** (K18): a step is within `precision`, apart from the sites' noise of half a step of the format, and [one unbiased step of rounding](half-formats-lose-training.md) in a half format. Neither has a bias, so nothing is lost over many versions.

**How it shows.** Each site adds [noise of half a step of its number format](../format-noise.md) to every value that it moved. That is 58% to 98% of a usual step in bfloat16. In float32 it shows only where the sites' steps nearly cancel.

**Why it cannot be fixed.** Let three sites of weights 1,000, 1,000 and 950 move a value by `a`, `b` and `c` steps of their format, with `c` from -9 to 9. The weighted sum is `1000 (a + b + c) - 50 c`. Whoever knows it to within 25 can read `c`, and that is 0.0085 steps in the mean.
If the mean moves by two steps, as is usual in bfloat16, the default `precision` allows a root mean square error of 0.002 steps. By Chebyshev's inequality, over 94% of the values are then near enough. So **any** version that keeps the precision shows nearly all of that site's update, whatever noise or encoding made it, and the brief forbids that.

[`bench/failed_cures.py`](../../bench/failed_cures.py) tries less noise on those sites. Guessing reads about 5% of the values.

| Share of today's noise | 1 | 1/4 | 1/16 | 1/128 |
|---|---|---|---|---|
| Error of the step | 0.089 | 0.022 | 0.0056 | 0.0007 |
| Values that are read | 5% | 17% | 60% | 100% |

If the file has the trainers' format, as where float32 steps nearly cancel, it cannot hold the mean any better. Saving moves a value by up to half a step, which is all that the noise can do.
We could refuse models in half precision, but they are the usual form of large ones, and training in them has the same rounding.
`wardround doctor --study-file` shows the size of the noise. A first model in float32 makes it 65,536 times smaller.

**The test** of the promise as it now stands is the second in [`half_precision.rs`](../../crates/core/model/tests/half_precision.rs).
