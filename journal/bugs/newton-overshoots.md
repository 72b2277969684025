# Cox regression diverged on a strong risk factor

**Who found it.** Three independent tests (U8, E4, X4).

**How it showed.** With a hazard ratio of 8 or more in a few percent of the patients, a coefficient moved by 1e14. The messages blamed the column or `max_abs_update`.

**The cause.** Every Newton step was taken whole, and no likelihood was pooled.

**The fix.** Halving a bad step takes a round for each halving. So each site adds its gain of log-likelihood at 80 fractions of the step that it has just taken. If the whole gained under 0.9 of the best, the next round goes to the best.
The step's start is passed on in a sum. In the model it would have broken programs that replace the first model by their own `beta`. Cox's risks are taken relative to the greatest in the risk set, so no fraction overflows.

Of 400 drawn data sets with up to 100 columns and up to four factors with ratios up to 150, 396 converged in ten rounds and two in eleven. The other two were refused, with a coefficient that kept growing.
That is a further fault, which more rounds would have exposed. If a column predicts the outcome perfectly, its standard error grows until any step looks small beside it. So a step must also be small beside the column's first curvature.

**The tests** are `test_cox_regression_is_that_of_the_pooled_records` and `test_a_column_that_predicts_the_outcome_gives_no_fit_however_long_the_study_runs`.

**The cost** is 80 passes over one number for each record in each round. A study of 0.4.0 has no sum for the gains, so it is told to sign anew if it diverges.
