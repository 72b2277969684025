# Interrupting a patient inside a PyTorch checkpoint can spoil all later gradients

**This bug is open.** It came with [the limit on each patient's time](bug-patient-epsilon.md), and an independent attack found it after [a similar one](bug-interruption-stops-gradients.md) was fixed.

**How it shows.** A gradient uses `torch.utils.checkpoint` with `use_reentrant=False`. After 25 to 1,015 interruptions, all 200 later gradients failed. They count as zero, so one patient can change the others' part, and epsilon is untrue.

**The cause.** An interruption at the edge of the checkpoint's `with` block leaves its hook for saved tensors in place.

**The planned fix.** Remove such hooks after an interruption. That cured it in the attack, by a private function of PyTorch. [A worker process](bug-long-native-calls.md) would mend the whole class.

**The test.** `test_a_patient_who_is_interrupted_in_a_checkpoint_spoils_no_later_gradient`, in `make pytest/open_remainders`. It sets a hook and is interrupted at once, in place of waiting for that to happen by chance.
