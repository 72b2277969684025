# The trainer in R reported a false AUROC for labels of 0 and 1

**Who found it.** An independent test of the clients (ZC1).

**How it showed.** With labels as `read.csv` gives them, the audit log had an AUROC of 0.834, where the truth is 0.908.

**The cause.** R takes numbers in brackets for positions, so every case got the first record's score.

**The fix.** The example's `evaluate` makes its labels logical. It refuses other codes, missing labels, and a number of labels unlike that of the scores. It costs nothing, but a script that was copied from the example needs the same two lines.

**The test.** `test_the_example_in_r_takes_labels_of_0_and_1_as_it_does_logical_ones_and_refuses_others` in [`test_pipes.py`](../../python/tests/test_pipes.py).
