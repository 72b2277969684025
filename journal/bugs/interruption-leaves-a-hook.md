# Interrupting a patient inside a PyTorch checkpoint could spoil all later gradients

It came with [the limit on each patient's time](patient-epsilon.md), and an independent attack found it after [a similar one](interruption-stops-gradients.md) was fixed.

**How it showed.** A gradient used `torch.utils.checkpoint` with `use_reentrant=False`. After 25 to 1,015 interruptions, all 200 later gradients failed. They counted as zero, so one patient could change the others' part, and epsilon was untrue.

**The cause.** An interruption at the edge of the checkpoint's `with` block left its hook for saved tensors in place.

**The fix.** Nothing is interrupted any more. [Each patient has a process of its own](long-native-calls.md), and that page has the cost.

**The test.** `test_what_befalls_one_patient_spoils_no_later_gradient`, in `make pytest/true_epsilon`. Its first case sets a hook and then runs out of time, in place of waiting for that to happen by chance.

**An independent review** found no state inside the trainer that passes from one patient to the next. It [found two things outside it](long-native-calls.md), which are mended.
