# A metric's array that was broadcast by mistake counts as that many records

**This bug is open** for `task.report`, and fixed for `task.evaluate`.

**Who found it.** An independent test of the clients (ZD2).

**How it showed.** Sites passed one-hot labels and both columns of a softmax to `task.evaluate`. With 5% cases, a model that knew nothing had an AUROC of 0.949, and reached its target. And `task.report(accuracy=guesses == labels)`, with guesses of the shape (N, 1), gave 0.461 for a true 0.606.

**The cause.** Both calls take each value of an array for a record, whatever its shape.

**The fix.** `task.evaluate` refuses labels that are one-hot along any axis, and says to pass one class. Labels of other shapes are still taken, such as a stay's hours or an image's pixels. The cost is that true records with exactly one case in each row must be flattened first.

**What is left.** NumPy has made the N by N array before `task.report` sees it. It looks like N batches of N records, so refusing it would stop some right scripts in the middle of a study. We did not build that.

**The tests** are `test_one_hot_labels_are_not_taken_for_twice_the_records` and the next, which is expected to fail, in [`test_algorithm_inputs.py`](../python/tests/test_algorithm_inputs.py).
