# The hidden values of a masked array were counted

**How it showed** (A14). An independent review reported a NumPy masked array of 1.5, 2.5 and a hidden −999 as a mean. The alliance was shown −332 instead of 2.

**The cause.** `np.asarray` drops a mask, and all that a trainer passes went through it.

**The fix.** In `task.report`, a hidden value is missing from a mean or a feature, and adds nothing to a sum or a histogram. `task.evaluate` leaves out a record whose label or score is hidden.
Weights and first models have no missing values, so hidden ones are an error there. Lists of masked arrays are treated alike.

**The tests** are `test_the_values_that_a_masked_array_hides_are_missing` and `test_weights_that_were_not_really_passed_are_no_update` in `python/tests/test_mistakes.py`.

**The cost** is none.
