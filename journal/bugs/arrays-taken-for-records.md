# A metric's array that was broadcast by mistake counts as that many records

**Who found it.** An independent test of the clients (ZD2).

**How it showed.** Sites passed one-hot labels and both columns of a softmax to `task.evaluate`. With 5% cases, a model that knew nothing had an AUROC of 0.949, and reached its target. And `task.report(accuracy=guesses == labels)`, with guesses of the shape (N, 1), gave 0.461 for a true 0.606.

**The cause.** Both calls take each value of an array for a record, whatever its shape.

**The first fix.** `task.evaluate` refuses labels that are one-hot along any axis, and says to pass one class. Labels of other shapes are still taken, such as a stay's hours or an image's pixels. The cost is that true records with exactly one case in each row must be flattened first.

That was a guess from one site's values. A site of 40 records with three findings, each seen once, was one-hot along the axis of its records, and stopped a study that worked at all the others. And `task.report` cannot tell a broadcast N by N array from N batches.

**The fix** in 0.6.0 looks only at the shape. Both calls refuse an array with several rows and several columns, at every site and in the first round, and say to pick a class or to add `.ravel()`. We also considered refusing only where the scores add up to 1. That would let one-hot labels with a sigmoid for each class through, with their inflated AUROC.

**The tests** are `test_a_table_of_labels_is_refused_by_its_shape…` and the next, in [`test_algorithm_inputs.py`](../../python/tests/test_algorithm_inputs.py).
