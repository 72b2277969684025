# A study stalls on a needed site whose few values cannot be blurred

**This bug is fixed,** by the last design below.

**How it showed.** An independent review listed it from reading (K69). The study has `blur = ["*"]` and needs all three sites. One takes steps of plus or minus 0.75, within the limit of 1. It withdraws from every round as `few_values`.

**The cause.** Such an update could be read from the sum. Blurring can double a step, so it was possible only within half of `max_abs_update`, and never for whole numbers.

**What failed.** We tried a blur that stays within the limit `L` and keeps the mean. It sends a step `v` as `L u^(L/v - 1)`, with `u` uniform between 0 and 1, which is today's blur at half of the limit. Four sites with the weights of [the earlier attack](../blurring.md#what-the-attack-reads) sent 400,000 signs, in a simulation. An attacker learned the best guess for each sum from half of them, and read this share of the rest:

| The step, in limits | Lightest site | Second | Third | Heaviest |
|---|--:|--:|--:|--:|
| 0.5 | 58% | 61% | 67% | 79% |
| 0.75 | 60% | 63% | 69% | 84% |
| 0.9 | 76% | 81% | 81% | 86% |
| 0.99 | 97% | 100% | 97% | 97% |

So it would only move the threshold to about three quarters, and show more on the way. We did not adopt it.

**Why no other blur can end it.** The only distribution within the limit whose mean is the limit is a constant. So within that limit, a step near it must be biased, shown or withheld.

**The fix.** The limit applies to the trainer's step, and the blur may take a value to twice that. Two more things had to widen, or the step would be biased.
The nodes hold each element of the mean within twice the limit in a tensor that `blur` matches: a blurred mean of steps of 0.75 at three sites passes the limit about one time in six. The top size class also ends that much higher. The other classes keep their edges, so stored bounds keep their meaning.

**The price.** A hostile site cannot be told from one that blurs. So under `clip_norm = "none"`, or if the honest updates are themselves in the top classes, it may send up to twice as much as before. Under any other bound its norm is as before, but it can move a single element twice as far. The hospitals' summary of the charter says that the blur can double a step.

**What is still refused,** with its cure: whole numbers, which noise would spoil, and a tensor that must share the noise of another whose limit is wider.

**The tests** are `test_a_study_goes_on_with_needed_sites_whose_signs_are_at_the_limit` in [`test_blur.py`](../../python/tests/test_blur.py), and `blurred_steps_of_up_to_twice_the_limit_are_neither_clipped_nor_cut`, which failed first.
