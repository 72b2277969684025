# Tied weights drifted apart if one was transposed or had another number format

**How it showed.** An independent review found it while attacking [the fix for ties without a note](bug-ties-without-a-note.md). At a server learning rate of 3.16, the difference between two copies doubled with each version, from 5e-8 to 2e-4 in twelve.

**The cause.** The trainer's check looked only for two tensors with the same shape and the same bytes.

**The fix.** It now compares any two tensors of one size, as they are and with one of them transposed. If the file has them in different formats, they count as equal when they differ by no more than the rounding of the coarser one.
It does not find other rearrangements, such as a tensor that is a slice of another.

**The tests.** `test_a_weight_and_its_transpose_do_not_drift_apart` and `test_a_tie_is_found_in_another_shape_or_number_format` in [`test_special_tensors.py`](../python/tests/test_special_tensors.py). Both failed without the fix.

**The cost.** Such a study now stops, as one with plain copies does. The note in the file cannot describe these ties, so it needs a lower rate, or a model with only one of the two tensors.
