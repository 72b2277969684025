# Tied weights drifted apart if one was transposed or had another number format

**How it showed.** An independent review found it while attacking [the fix for ties without a note](ties-without-a-note.md). At a server learning rate of 3.16, the difference between two copies doubled with each version, from 5e-8 to 2e-4 in twelve.

**The cause.** The trainer's check looked only for two tensors with the same shape and the same bytes.

**The fix.** It now compares any two tensors of one size, as they are and with one of them transposed. If the file has them in different formats, they count as equal when they differ by no more than the rounding of the coarser one.
It does not find other rearrangements, such as a tensor that is a slice of another.

**The tests.** `test_a_weight_and_its_transpose_do_not_drift_apart` and `test_a_tie_is_found_in_another_shape_or_number_format` in [`test_special_tensors.py`](../../python/tests/test_special_tensors.py). Both failed without the fix.

**An independent review** found no sound trainer that the check refuses, but it made some slow. Layers that start from one uniform distribution have nearly the same least and greatest values, so every pair of them was compared in full.
That took 6.6 s in each round for 36 tensors of 768 by 768, and grew with the square of their number. A few values are now compared first, which takes 0.03 s. The test is `test_the_search_for_ties_reads_little_of_layers_that_only_look_alike`.

**A second review** tried 3,456 ties of different shapes, formats and sizes, and comparing a few values first hid none. But a tie between float16 and bfloat16 was often missed, since both copies are rounded, and so the two roundings now add up.
The first comparison had also replaced a cheaper one of the least and greatest values, so 1,000 small tensors took 5 s. With both they take 0.04 s. The tests are `test_a_tie_is_found_between_the_two_formats_of_half_precision` and `test_the_search_for_ties_compares_few_of_many_small_tensors`, which failed before.
Tensors that really are equal are still compared pair by pair, which takes 3 s for 24 unfrozen masks of a million values.

**A third review** tried 31,500 pairs of untied tensors in the three formats of 16 and 32 bits, and the check refused three, as it did before: each was a tensor of two or three values that met its own moving average by chance, in one format of half precision.

**The cost.** Such a study now stops, as one with plain copies does. The note in the file cannot describe these ties, so it needs a lower rate, or a model with only one of the two tensors.
