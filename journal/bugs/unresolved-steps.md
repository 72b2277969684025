# An extremely small step of a large tensor is saved outside its precision

**This bug is open.** It came with [turned pieces](../turning.md#in-the-protocol), and release 0.5.0 did not have it.

**How it shows.** The version is saved, and its `saved` line names the tensor under `unresolved`. That tensor's step can be mostly rounding. [An outside test](../trying-turning-and-mandates.md#the-steps) met it with steps of 1e-33 and less.

| It happens when | Who can reach it |
|---|---|
| The step's root mean square is below about 2^-115 of the clipping bound | A float64 step of 1e-50, or a float32 one under a very wide `max_abs_update` |
| It is below about 2^-51 of the bound, and the version has had three misfits | The same with far larger steps. A hostile site can cause those misfits with false samples. |
| The optimizer magnifies errors about a thousandfold | FedAdam with a `tau` of 1e-9 erred by 3.5 times `precision`, but signing refuses a `tau` below 1e-6. At 1e-6 with `beta2` = 0 the tensor was named, and its error was within `precision`. |

**Why it is listed.** It was first written down as an exception to the promise, and the tests of such steps were changed to expect the name. [The second reading](../changed-tests.md#a-second-reading-of-turned-pieces-and-ring-rows) did not accept that. Release 0.5.0 saved these steps accurately, and a name in the log does not make a step right.

**The cause.** A large tensor has at most two further digits, so that a false sample costs at most 192 bits a value. Its turned values are also kept in the model's format, with that format's rounding.
The nodes do not wait instead, since they cannot tell such a step from a false sample in an idle tensor. Any site could then stop the study.

**What we weighed,** on paper only. More digits would mend the first case, and make a false sample as much dearer. Sending the tensor unturned would mend the third too, but the sites no longer have it, so that would cost a training.

**The test.** `a_tiny_float64_step_of_a_large_tensor_is_accurate` in [`encoder/tiny_steps.rs`](../../crates/core/encoding/tests/encoder/tiny_steps.rs) is expected to fail.
