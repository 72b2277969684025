# `newton` refused a Hessian from finite differences, or did not converge with it

**Who found it.** It was a lead from a review of [an earlier fix](small-faults-of-the-clients.md). Release 0.4.0 did not have it.

**How it showed.** A logistic regression on age and sodium took forward differences of its score. With steps of 1e-4, the sites refused the matrix as not symmetric. With steps of 1e-5 they took it, and the fit was still 13 standard errors off after twelve rounds.

**The cause.** Since [the fix of rounding](regression-rounding.md), sites sent only the upper half. A forward difference scales each column slightly, which hardly changes the inverse. Mirroring one half turns that into an error that correlated columns magnify. So no tolerance would have done.

**The fix.** Sites send the whole matrix again, and check nothing. `result` refuses a pooled matrix whose halves differ by a tenth of the diagonal's scale, since that is no Hessian.

**The tests** are `test_a_hessian_from_forward_differences_gives_the_fit` and the next, in [`test_drawn_regressions.py`](../../python/tests/test_drawn_regressions.py).

**The cost.** A wide regression's upload is twice as long as with one half.
