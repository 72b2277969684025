# One slow patient could switch off the gradients of all the others

**How it showed.** An independent attack on [each patient's time limit](patient-epsilon.md) interrupted a layer with spectral normalization 300 times. Three times, PyTorch made no more gradients afterwards.
Every later patient then counts as zero, in that round and in the next ones. So one patient moves the sum by many clips, and the epsilon is untrue.

**The cause.** The interruption is an exception that can come between any two steps. If it comes just as `with torch.no_grad()` begins or ends, nothing switches the gradients on again. That layer uses such a block, as many do.

**The fix.** At first, the package switched the gradients on again after each patient. That left [other modes](interruption-leaves-a-hook.md), so now [each patient has a process of its own](long-native-calls.md), and nothing is interrupted.

**The test.** `test_an_interruption_leaves_pytorchs_gradients_on_for_the_other_patients`, in `make pytest/true_epsilon`, failed before the fix.

**The cost.** That of [a process for each patient](long-native-calls.md).
