# Table 1's quartiles were wrong

**Who found it.** Independent tests of a clinical project (U11), of the operator's tools (O17) and of public bug reports (E8, E10).

**How it showed.** With a generous range, quartiles of 0.02, 0.05 and 0.13 came out as 0.030, 0.030 and 0.149. After going back, ages of 54 to 70 came out near 0.25. The median was the lower middle value. A range with a decimal comma was signed.

**The cause.** The search cut the declared range into 16^6 cells, took its depth from the version's number, and sought one rank. The moments were shares of that range too, so a wide one also spoiled the deviation.

**The fix.** It finds the two values beside each quartile exactly, one hexadecimal digit of their float64 in each round, and keeps the digits and their count in the model. The range is only checked.
The moments are [wide sums](regression-rounding.md) about what is known of the median. `result` refuses quartiles that are not found yet, or that have left their interval because records changed.
With 256 cells the search would take 8 rounds, but would show every reader a fine histogram of each whole column. So it keeps 16.

A study of 0.4.0 is refused, with the step to take. Its result does not show whether it went back.

**The tests** are in `test_drawn_tables.py` and `test_algorithm_inputs.py`.

**The cost** is 20 rounds in place of 6.

**Changed test.** `test_table_one_has_the_pooled_figures_although_one_site_never_measures_a_column` now compares with NumPy's default quartiles, at the same tolerance.
