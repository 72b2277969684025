# A step of a float64 tensor is inexact or lost if it is too small for float32

**This bug is fixed in 0.4.0.**

**How it showed.** An independent review found it while attacking [the fix for tiny steps](tiny-steps.md). A float64 tensor of zeros whose step was about 1e-44 in each element was saved 10% off. A step of 1e-50 was saved as none. No round was repeated for either, and no site withdrew.
A step of 1e-38 was accurate. The error is at most about 1e-45 in each element, so it breaks the promise of 1e-3 only for steps below about 1e-42, in weights that are below about 1e-29 themselves.

**The cause.** A trainer handed over its update and the remainders as float32, and the coordinator held the mean as float32. The least such number is 1.4e-45. So the encoding accepted half of that as an error in any tensor, although a float64 file could hold far less.

**What was tried.** We had the Python package withdraw from a round if float32 changes a float64 tensor's step by more than 1e-4 of its norm, and ran that on real processes, with three sites and a quorum of three.
No wrong version was saved, but neither was any other. That also happened when only one site had such a step, as a saturated sigmoid gives, and the others moved the tensor by 1e-3. Without the refusal, that mean is accurate.
A site cannot tell the two cases apart, since it does not know the others' steps. So the refusal stops sound studies to prevent an error of 1e-45, and we left it out.

**The fix.** The trainer sends a float64 tensor's update in float64, and [the new encoding](../forecast.md) gives that tensor as many further digits as its step needs. The mean stays in float64.
So does the optimizer's state, or FedAvgM would have lost a tiny step's momentum. A trainer in another language that still sends `remainders` has the old limit.

**The tests.** `test_a_step_of_a_float64_tensor_is_accurate_even_if_float32_cannot_hold_it` in [`test_accuracy.py`](../../python/tests/test_accuracy.py) saves steps of 1e-44, 1e-50 and 1e-140 on real processes.
[`rounds.rs`](../../crates/core/model/tests/rounds.rs) goes down to 1e-300, and covers momentum.
