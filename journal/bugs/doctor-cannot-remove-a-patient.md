# `doctor` could not start a trainer without one of its patients

**How it showed.** `make test` found it. In a study with the patient as the unit, `doctor` reported `trainer_fails` for a sound trainer. It came with [the last mends of the confinement](trainer-escapes.md).

**The cause.** `doctor` put `env` before the confined command, to say which patient to leave out. That command had begun to name the program as `/proc/self/exe`, which then meant `env`.

**The fix.** `doctor` sets the variable itself, and puts no program before the trainer. Independent reviews broke two earlier forms of this. `env` took a trainer with `=` in its path for another variable. A shell was not always on the path, and dropped variables with a dot in their names.

**The tests.** `test_doctor_removes_a_patient_and_finds_a_trainer_that_one_patient_moves_too_far` and `test_doctor_removes_a_patient_from_a_trainer_whose_path_has_an_equals_sign`, in [`test_privacy.py`](../../python/tests/test_privacy.py). Each failed before its part of the fix.

**The cost.** None.
