# One long call into native code outlasted a patient's time limit

This was what remained of [the false epsilon for patients](patient-epsilon.md) (finding K18).

**How it showed.** A patient's gradient made one call into native code that lasted the rest of the round. The trainer then left the remaining patients out, so one patient moved the sum from 5 clips to none. A crash in native code had the same effect.

**The cause.** The limit was a signal, and Python runs its handler only between calls. The handler raised an exception, which caused [two](interruption-stops-gradients.md) [more](interruption-leaves-a-hook.md) bugs.

**The fix.** Each patient gets a fork of the trainer, which is killed at the limit ([`_apart.py`](../../python/wardround/_apart.py)). The signal, its repeats and the repair of PyTorch's modes are gone.
One worker for a whole round would be much faster. But its replacement after a kill would take time from the next patients, and they would start with cold memory, so one patient would again affect others. With a fork for each, all start alike.

**The tests.** `test_a_patient_in_one_long_native_call_leaves_no_other_patient_out` and `test_what_befalls_one_patient_spoils_no_later_gradient`, in `make pytest/true_epsilon`.
A fork repeats its parent's random numbers, so `test_each_patient_draws_random_numbers_of_its_own` checks the new seeds.

**The cost is large.** On a busy machine, a patient's process took 2 ms with NumPy, and 17 ms with PyTorch, where the gradient alone took 0.5 ms. So `seconds_each`, and with it the rounds, must be longer: the example's limit went from 5 ms to 20 ms.
`submit_gradients` no longer works on a GPU, nor with JAX or TensorFlow, since they do not survive a fork. Studies with the hospital as the unit, or without noise, are not affected.

**An independent review** ran a real trainer process in which one patient stopped itself, blocked every signal, took 2 GB, flooded its output, overflowed, changed the weights or left a thread running. None moved the sum by more than a clip. Two things that forks share did get through, and both are mended.

- One patient's gradient started helper processes, which outlived it and took the core. All 20 patients then ran out of time, so the sum went from 20 clips to none. A patient's process now refuses to start another.
- The gradients read their records from one buffered file that was already open. Its position is shared, so some patients got another's record, and a sum of 7.8 clips came out between 7.9 and 8.1. Each process now opens such files again.

The tests are `test_a_patient_can_start_no_process_that_would_take_the_later_patients_time` and `test_patients_who_are_read_from_one_open_file_each_get_their_own_record`. Both fail without these changes.
The package cannot see a process that native code starts, or a server that the script calls, so [the trainer's rules](../../docs/privacy.md#a-trainer-for-the-patient-as-the-unit) forbid those.
