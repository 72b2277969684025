# A blurred loss can be further off than its stated error

**It is fixed** in release 0.6.0, which [weighs each loss by the site's public weight](blurred-counts.md). The rest of this page describes the earlier releases.

**Who found it.** An independent test of the clients (ZB10).

**How it showed.** Four sites with 60 records each had a pooled loss of 0.501. The log had 0.486 to 0.512, with no stated error, and a target of 0.497 paused 6 of 16 alliances.

**The cause.** Each site's loss is weighted by its blurred number of records.

**The fix.** The loss has a stated error too, and reaches a target only beyond it. The true error depends on how much the sites' losses differ, which nobody may learn. So the stated one is 3.5 standard deviations for losses that scatter by as much as their mean. It is too small if one site's loss is many times the pooled one, or if losses of both signs cancel.
Weighting each loss by the true count would give a strict bound. But the total would then show that count to whoever knows the loss, and equal losses would no longer pool exactly.

**A strict bound failed.** None follows from today's sum. It has only the totals of the blurred counts and of the losses that they weigh. Raising one site's loss and lowering another's can leave both as they are, and move the true mean as far as one likes.
So we modelled a further total, of the size of each loss times the reach of its blur, in [`bench/failed_cures.py`](../../bench/failed_cures.py). Each row has 4,000 draws.

| The sites | Stated error | It was exceeded in | Strict bound |
|---|---|---|---|
| 4 with 60 records each | 0.086 | none | 0.177 |
| 100 with 1,000 each | 0.0035 | none | 0.034 |
| A small one has 10 times the loss of 3 large ones | 0.0089 | none | 0.018 |
| It has 100 times their loss | 0.012 | 63% | 0.048 |
| Losses from -1 to 1 that nearly cancel | 0.0009 | 91% | 0.027 |

The strict bound always held, but it leaks in the very cases that need it. If one of several like sites has a negative loss, the total of the sizes less the total of the losses is twice that site's own. It also makes every honest study's error two to ten times as wide.

**The test** is `test_a_loss_is_exact_whether_or_not_counts_are_blurred_and_so_reaches_a_close_target` in [`test_figures.py`](../../python/tests/test_figures.py).

**The cost.** A target is reached later. The error is 18% of the loss in that study, and 0.7% with 100,000 records at 100 sites. A small study needs `exact_metrics = true` for a close target.
