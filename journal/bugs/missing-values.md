# Missing values were used as numbers

**Who found it.** Three independent tests: of public bug reports (E1), of a clinical project (U4) and of the libraries' behaviour (X2).

**How it showed.** A masked -999 turned an odds ratio of 2.3 into 1.0. A missing follow-up time counted as the earliest, Table 1 counted masked zeros, and a feature with one `NaT` had the pooled mean -1.5e18. pandas' `NA` gave a bare `TypeError`.

**The cause.** Each function converted its input by itself, with `np.asarray`. That drops a mask, and turns `NaT` into a finite number. [The earlier fix](masked-arrays.md) covered only masks, and only metrics.

**The fix.** `_records.py` is the one way in, for metrics, evaluations, named sums and all four algorithms. It knows masks, `NaT` and `NA`. Metrics and Table 1 leave those out, and the regressions and trees refuse them with the column's name.
Time types are refused everywhere but in Cox's times, where only the order within a site matters. Two hospitals' durations can be in days and in microseconds, and nobody would see that.
NaN and `None` stay NaN, and are not treated as marks. Otherwise a sum that had gone wrong would silently count as zero.

**The tests** are in `test_algorithm_inputs.py`, with `test_the_missing_values_of_pandas_are_missing_and_times_are_refused` in `test_mistakes.py`.

**The cost.** A script that passed durations as a feature or a column must divide them by a unit first.
