# Rounding spoiled regressions with many columns or odd units

**Who found it.** Independent tests of a clinical project (U2) and of public bug reports (E7).

**How it showed.** From 129 columns, Cox's standard errors were up to 16% off, and logistic fits failed with a false message. A column near 1e-6 had wrong standard errors, and one near 1e-7 stopped the study.

**The cause.** A named sum is rounded to a share of its limit, which for a large Hessian was a whole number. Nothing compared that with the records.

**The options.** Units from 1e-9 to 1e13 need about 210 bits in the Hessian.

| Option | Verdict |
|---|---|
| A lower limit, or several small sums | It mends the width, and not the units |
| A first round that agrees on each column's scale | It takes a round from programs that have just ten, and `newton` has no records to measure |
| Scale by the last pooled Hessian | A site that overflows must leave its part out, and the total then shows the other sites' |
| Send each value as three whole numbers, its digits in the base 2^98 | Chosen. It has no state and takes no round. Each site adds half a last digit of noise, or the lowest digits would be the smallest site's alone |

**The fix** is `_wide.py`. We first sent only the Hessian's upper triangle, [which was a mistake](finite-differences.md). The solver bounds what the encoding and float64 can have changed, and refuses beyond 1e-4 of a standard error.
That bound also judges the sums of a study of 0.4.0, which goes on unless they are too coarse. The solver no longer uses LAPACK, whose last digits vary by machine, since sites must agree on every bit.

**The tests** are in `test_drawn_regressions.py`. They draw 1 to 300 columns with those units, and demand 1e-8 of a standard error.

**The cost.** A Hessian's upload is about twice as long up to 128 columns, and 4.5 times beyond. Its totals now have another shape, so read them through `result`.
