# A blurred AUROC was far outside its stated error, and reached targets falsely

**How it showed.** An independent clinical project (U6) had four sites evaluate the same 100 scores, with 7 cases each, for 30 rounds. The true AUROC was 0.726. The study gave 0.644 to 0.751, with a stated error of 0.0024, and a target of 0.731 ended it early.

**The cause.** A site blurs its number of cases by dropping or repeating some. It chose those anew in each round, so the figure wandered, and the best of many rounds was too high. The stated error covered only the bins.

**The fix.** The choice now follows from the site's lasting secret, so the same scores give the same areas. And the stated error includes the blur, which a target must therefore clear too. [`blurred_areas.rs`](../../crates/core/model/src/metrics/blurred_areas.rs) works it out from the pooled histograms.

| Another way | Why not |
|---|---|
| A strict bound | If all draws conspire, the sites' shares of a class change by a fifth at 50 cases each, however many sites there are. No study would reach a target |
| Exact histograms, with only their totals blurred | The node that unmasks could add up the bins, and solve many rounds for each hospital's cases |
| Weighting each record, in place of dropping some | The weight's last digits would give the true count |
| Withholding an area whose whole error is above 0.01 | No study with under some thousands of cases would have an AUROC. The blur is nearly the same in each round, so the figure still ranks versions |

So the error is 3.5 standard deviations, for sites that differ as much as the pooled scores allow. In 1,500 random studies, of 3 to 15 sites with 4 to 1,000 records each, no area was outside it. The median was off by about a twentieth of it.
Our first formula failed three times, on an AUPRC with about ten cases. The best of those had been dropped, and the rest did not show how high its precision was. That now has a floor.

The error depends on the number of cases. If only one or two sites have any, it is rounded up to a power of four.

**The tests** are `the_stated_error_covers_the_blur` and `scores_that_stay_the_same_give_the_same_blurred_areas_in_every_round` in [`areas.rs`](../../crates/core/model/tests/areas.rs).

**The cost.** With blurred counts a target is reached later. The AUROC's error is about 0.017 with 2,000 cases at 100 sites, and under 0.005 with 20,000. A small study needs `exact_metrics = true` for a close target.
[The loss](blurred-loss.md) has since got a stated error too. The named figures have none for their blur.
