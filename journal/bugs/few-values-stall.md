# A study stalls on a needed site whose few values cannot be blurred

**This bug is open.**

**How it shows.** An independent review listed it from reading (K69). The study has `blur = ["*"]` and needs all three sites. One takes steps of plus or minus 0.75, within the limit of 1. It withdraws from every round as `few_values`.

**The cause.** Such an update could be read from the sum. Blurring can double a step, so it is possible only within half of `max_abs_update`, and never for whole numbers.

**What failed.** We tried a blur that stays within the limit `L` and keeps the mean. It sends a step `v` as `L u^(L/v - 1)`, with `u` uniform between 0 and 1, which is today's blur at half of the limit. Four sites with the weights of [the earlier attack](../blurring.md#what-the-attack-reads) sent 400,000 signs, in a simulation. An attacker learned the best guess for each sum from half of them, and read this share of the rest:

| The step, in limits | Lightest site | Second | Third | Heaviest |
|---|--:|--:|--:|--:|
| 0.5 | 58% | 61% | 67% | 79% |
| 0.75 | 60% | 63% | 69% | 84% |
| 0.9 | 76% | 81% | 81% | 86% |
| 0.99 | 97% | 100% | 97% | 97% |

So it would only move the threshold to about three quarters, and show more on the way. We did not adopt it.

**Why no blur can end it.** The only distribution within the limit whose mean is the limit is a constant. So a step near the limit must be biased, shown or withheld. A limit of twice the signed one would double what a hostile site may send. Sign a larger `max_abs_update`, or accept the risk.

**Letting only a blurred value reach twice the limit** looked like twenty lines, since the proven norm would still bind a hostile site. We read the code and did not build it. The nodes also hold each element of the mean within the limit, and a blurred mean of steps of 0.75 at three sites passes it about one time in six, so the step would be biased.
A blurred update near the limit also leaves the top size class. Widening both is the doubled limit above.

**The test.** `test_a_study_that_blurs_goes_on_with_a_needed_site_whose_few_values_are_large` in [`test_open_nodes.py`](../../python/tests/test_open_nodes.py).
