# An extremely small step of a large tensor is saved outside its precision

**This bug is fixed,** and was in no release. It came with [turned pieces](../turning.md#in-the-protocol), and release 0.5.0 did not have it.

**How it showed.** The version was saved, and its `saved` line named the tensor under `unresolved`. That tensor's step could be mostly rounding. [An outside test](../trying-turning-and-mandates.md#the-steps) met it with steps of 1e-33 and less.

| It happens when | Who can reach it |
|---|---|
| The step's root mean square is below about 2^-115 of the clipping bound | A float64 step of 1e-50, or a float32 one under a very wide `max_abs_update` |
| It is below about 2^-51 of the bound, and the version has had three misfits | The same with far larger steps. A hostile site can cause those misfits with false samples. |
| The optimizer magnifies errors about a thousandfold | FedAdam with a `tau` of 1e-9 erred by 3.5 times `precision`, but signing refuses a `tau` below 1e-6. At 1e-6 with `beta2` = 0 the tensor was named, and its error was within `precision`. |

It was first written down as an exception to the promise, and the tests of such steps were changed to expect the name. [The second reading](../changed-tests.md#a-second-reading-of-turned-pieces-and-ring-rows) did not accept that.

**The causes.** A large tensor had at most two further digits, and got none after three misfits, so that a false sample cost little. Its turned values were kept in float32, whose rounding spreads from a piece's large values to its small ones.
Its sizes were also squared as plain floats, so a float64 step below 1e-154 was taken for none, and was not even named.

**The fix.** The verdict now saves a sum or repeats the round. The third outcome is gone, and so is the field in the `saved` line.

| Cause | Now | The price |
|---|---|---|
| Two digits | A large tensor may have all that its floor can need, as a small one may. If its sum shows nothing, it first gets four. | A false sample in an idle tensor of zeros costs about 320 bits a value, or 2,200 in float64, as in release 0.5.0. It was 192. |
| Three misfits | A fourth is allowed. Large tensors of up to four times the length then get their floors' digits too, so a hostile site needs a far longer idle tensor for each further one. | The sites train again. A hostile site can cause that in each version while a large tensor is idle. |
| Float32 under an adaptive optimizer | Sites keep the turned values in float64 under FedAdam and FedYogi. A tensor whose limit is over 7e7 times `precision` is not turned there, since even float64 could be too coarse. | 4 more bytes of a site's memory for each value |
| Squares | Pieces are turned, decoded and judged in lifted sizes. | None. The test vectors are unchanged. |

Under FedAvg and FedAvgM the turned values stay in float32. Those optimizers are linear, so only the norm of that rounding counts, which is about that of the format noise.

**What we did not build.** Sending a tensor unturned on demand would renumber the pieces, and need a new rule for what a site accepts within one training. Giving all large tensors their digits at the third misfit would save the training, but honest studies with many absences reach that misfit too, and would send up to five times as much.
Keeping float64 only for a small `tau` would save memory, but a low `beta2` or a fine `precision` magnifies as much.

**What is left** is a wait, and no wrong step. An upload has at most 2^32 integers, so a float64 tensor of 130 million values cannot have all 33 digits. A step that needs them is repeated until it grows.

**The tests** failed first. They are the three on large tensors in [`encoder/tiny_steps.rs`](../../crates/core/encoding/tests/encoder/tiny_steps.rs), and `an_adaptive_step_is_accurate_however_far_the_largest_values_are_above_tau`.

**A check with new inputs.** Four uneven sites on real processes trained four versions of a model with six large tensors, under FedAvg with a limit of 1e6, FedAvgM, and FedAdam with a `tau` of 1e-6 and a `beta2` of 0.3.
Against exact means, the worst error over `precision` was 0.68 for float32 rows of seven orders of magnitude, 0.69 for float32 steps of 3e-34, and 0.81 for float64 steps down to 7e-210. An idle tensor stayed as it was.
In float16 and bfloat16 the error was about 0.45 of one step of the format where that is larger than `precision`, and no step was over 0.1% too long or too short.
