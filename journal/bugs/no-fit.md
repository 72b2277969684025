# A refusal blamed the wrong cause where no fit exists, and a missing derivative counted as zero

**How it showed.** One site's score was pandas' `NA`, and a Poisson regression converged to 0.208 for a true 0.541. And the refusals knew only the Hessian. Records without events were told to leave out the intercept, as were those that a threshold on age separates. A Cox model without events was told that a column never varies. A forest on one class gave every record the same risk, with no word.

**The fix for missing values.** A missing score, Hessian or log-likelihood is refused. A missing part of a named sum, a missing total of a metric and a missing cell of a histogram are treated like NaN.

**The fix for the causes.** A regression also pools its numbers of records and events, and a logistic one each column's sum and sum of squares. With an intercept, its first score and Hessian had shown all those. They tell one class, no events and too few records from a bad column, and which column is constant.
Columns that depend on each other are named from the Hessian's least eigenvector. Those that separate the outcomes are named from the step, weighted by each column's spread about its mean, so an intercept is never blamed. A forest is refused if it has one class, or if its first tree has no split.

**What failed.** We first took the spreads from the first diagonal that the sites pass on. That is a mean over the sites and not a total, so age seemed constant. And where the reference level has no events, no diagonal shrinks, so that looked like collinearity. It differs in that the last step gained almost no likelihood.

A study that an earlier release signed lacks these sums, so its refusals cannot name one class or too few records.

**The tests** are in [`test_no_fit.py`](../../python/tests/test_no_fit.py), and `test_nor_is_a_missing_derivative`.
