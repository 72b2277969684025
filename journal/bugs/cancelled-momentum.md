# A step misses its precision if the mean nearly cancels the server's momentum

[The promise](../../spec/encoding.md#the-promise) of `precision` also covers the server's optimizer. But the rounding errors of earlier means stay in its velocity. If a later mean cancels nearly all of that velocity, they are large beside the step that is left, and no finer unit can remove them.

Three sites sent three equal means of 120,000 float32 values under FedAvgM with a momentum of 0.9, and then one against the velocity. These are the fourth step's errors on real processes, in one run each, against an optimizer with exact means. `precision` is 1e-3.

| The share of the velocity that is left | 0.01 | 0.003 | 0.001 |
|---|--:|--:|--:|
| The step's relative error | 5.5e-4 | **1.3e-3** | **3.9e-3** |
| The most that the number format explains | 2e-5 | 7e-5 | 2e-4 |

So it takes a mean that matches the velocity to three parts in a thousand, in a tensor too large for 64 bits. The error is about four millionths of the earlier steps' size. We have seen it only with crafted updates, and have not tried FedAdam or FedYogi.

No fix was tried. More bits for optimizers with a state would move the threshold, and not remove it. The table is from release 0.5.0. [Turned pieces](../turning.md#in-the-protocol) take four more bits under such an optimizer, but [an outside test](../trying-turning-and-mandates.md#the-steps) still found the limit near a 110-fold fall, where the table has it beyond 200-fold.

The test is `test_cancelled_momentum.py`.
