# One long call into native code outlasts a patient's time limit

This bug is open. It is what remains of [the false epsilon for patients](bug-patient-epsilon.md) (finding K18).

**How it shows.** A patient's gradient makes one call into native code that lasts the rest of the round. The trainer then leaves the remaining patients out, so one patient moves the sum by many clips. A crafted model can bring that about only in a script whose single calls it can slow down that much.
A crash in native code has the same effect.

**The cause.** The limit is a signal, and Python runs its handler only between calls.

**The fix that is left to try.** Compute the gradients in a forked worker, which the trainer kills at the limit and replaces. The obstacle is that CUDA, and libraries with threads of their own, do not survive a fork.

**The test.** `test_a_patient_in_one_long_native_call_leaves_no_other_patient_out`, in `make pytest/true_epsilon`, is expected to fail.
