# Honest sites could be clipped beyond what the charter asks for

**How it showed.** Independent reviews found three cases. The tests of the first two [had been loosened](../changed-tests.md).

| Finding | What happened | The cause | The fix |
|---|---|---|---|
| A8, K11 | A sum that clipped an outlier was lost, and all updates then grew. Every site was clipped, and the saved step was 95% off | The bounds must stay fixed until the next version, or two sums would reveal the outlier's update | A round that would clip more than `colluders` sites ends unopened, as `bounds_fixed`. A waiver for every site of the lost sum lets the bounds give way |
| Among the loosened tests | A site was clipped although it was only 2.5 times as large as the next | An outlier had to be four times as large as all but `2c` sites, where the promise once said `c`. Here `c` is the number of colluders | It is `c` again, in the simulator's check too. The others are compared with the outlier's own size and not with the bound, so a site that is far beyond an honest giant still costs no repeat |
| K11 | Forged size reports on one tensor had an honest site cut, round after round, until a spot check | Only a large change in the reports on the whole update opened an inquest | A clip mark that no report explains opens one too. A site that overflows sends a second mark, so that an outlier's report cannot explain its first |

**The tests.** `test_fixed_bounds_that_would_clip_every_site_hold_the_study_until_the_root_waives_them` in [`test_accuracy.py`](../../python/tests/test_accuracy.py), three tests in `encoding/repeats.rs`, and the last two in `encoding/colluders.rs`.

**The cost.** After such a lost sum, rounds are repeated until the updates fit or the root signs. If only one site may collude, two honest giants are enough for that, and so are one and a hostile trainer. That is [a known issue](fixed-bounds-wait.md).
A hostile trainer just above the bound, beside an honest site just below it, now causes a repeat. A false mark costs an inquest.

## The attack on the fix

An independent review reran A8 on real processes, and no round was saved. It found three bugs, which are mended.

| What it found | The mend | The test |
|---|---|---|
| A waiver that came while a round was under way was lost, since that round's end wrote the fixed bounds back. The study then went on repeating | Each new cohort asks whether all sites are waived. After a restore that covers the later steps too, as the waiver itself does | The waiver in `test_accuracy.py` now comes in mid-round |
| The first sum in which a forger had an honest site's tensor cut was saved | The overflow mark has the round repeated without bounds on the tensors. [A hidden outlier](forged-cut.md) is still open | `no_sum_is_saved_in_which_forged_reports_had_an_honest_sites_tensor_cut` |
| With `clip_norm = "none"`, one site could fix a packed model's bounds with a false mark, and then stop the study | No opened sum can have clipped anybody there, so a mark fixes nothing | `one_site_cannot_fix_the_bounds_of_a_study_that_clips_no_outliers` |

With `bounds_fixed` switched off, six tests failed.
