# A running variance that the study does not name is blurred

**This bug is partly open.** Such a variance no longer falls below zero, but it can be off by up to its own size. Name it in `running_variances`.

**Who found it.** An independent test of the clients (ZC12).

**How it showed.** With `blur = ["*"]` and Flax's or Keras's names, variances fell from 1 to 0.04 in the first round. Of 256, 112 were saved below zero, so the model predicted NaN.

**The cause.** Sites spare known statistics from blurring, but not a vector that only may be a variance. Blurring can double a step, and the nodes took the negative mean for the sites' own.

**The fix.** In such a vector, a site narrows the noise of each element that it could take below zero. The noise still has a mean of zero.
Sparing these vectors would have sent the signs of a trained scale without noise. Asking at signing would have stopped most Flower studies that `init` wrote, and not helped a running one.

**The tests** are `test_blurring_takes_no_possible_variance_below_zero` and the next, which is expected to fail, in [`test_batch_norm.py`](../python/tests/test_batch_norm.py).

**The cost.** An element that loses more than half its value in one step has less noise.
