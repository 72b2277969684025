# Pooled figures could be wrong, and nothing said so

**How it showed.** An independent review found five cases.

| Finding | What was shown | The cause | The fix |
|---|---|---|---|
| A3 | A sum of 130 for 5,130, and a loss of 0.4 for 3.6 million, which ended the study at its target | A site whose values held a NaN, or whose loss was negative or above a million, reported nothing. A figure did not keep its number of sites | Any loss below 1e19 in size counts, and a bad loss no longer takes the scores with it. Each figure has its number of sites, and reaches a target only with all the counted ones |
| A4 | An AUROC of 0.617 for 0.894, and 1.7 million records for 6.6 million | The bins were too wide for risks that lie close together, and nothing noticed. A site with over a million records in a class was scaled down | An area states its error, and is withheld above 0.01, or 0.02 for the AUPRC. No site is scaled down |
| A6 | An AUROC of 1 in `status`, for a model that predicts only NaN | The study kept its last figures when a round had none | Each round's figures replace the last, and name their version |
| A12 | A loss of 0 for 4e-7, which met a target of 1e-8 | Losses were kept in millionths | The loss is a float64. A target is still stored in millionths, so it is rounded to the stricter side, and one below 1e-6 is refused |
| A15 | A sum of 600,000.25 was blurred | Every value from 500,000 up was taken for a count | The tolerance is at most 0.005 |

## Bounding the areas

The pooled histograms give the least and the greatest area that any order within the bins allows. With the old 512 bins, that bound was about 0.006 for an ordinary model of a rare disease, and 0.03 for one whose logits had a spread of 0.2.
Withholding alone would thus have cost ordinary studies their scores. There are now 2,048 bins.

The review suggested centring the bins on the last round's scores. That does nothing for a first round or for a study that only scores a model. It would also let a coordinator zoom in on one patient's score. So the bins stay fixed.

Equal scores needed more. A first model that gives everyone 0.5, or a model that says only yes or no, has all its records in one or two bins, so its bound is useless although its figure is exact. A site therefore names the scores that many of its records share,
in [a small table](../../spec/metrics.md#the-words) whose sum shows whether all sites named the same one. Sums of the scores in each bin would have been simpler, but would give away the exact score of every patient who is alone in a bin.
The Python package now sends scores as float64, because float32 made false ties of risks very near 1.

A bin still has one word. The total of each class travels beside the bins, so a word that wraps is noticed, and the areas are withheld.

**The tests** are in `cargo test --workspace --test areas --test evaluation`, in `targets.rs` of `--test ledger`, and in [`test_figures.py`](../../python/tests/test_figures.py). They compare the areas with float64 ones for 300 random kinds of scores, and for a logistic regression on real nodes.

**The cost.** Every upload is 16 kB longer. Versions whose scores lie very close together get no areas. The pooled sum shows the scores four times as finely, and shows the ties.
A cluster in format 6 keeps the upload's old length, so that it can finish the rounds of release 0.2.0. It has no AUROC or AUPRC until `cluster finish-upgrade`. It cannot log a figure's sites either, so it withholds a figure that lacks some. It still keeps its last figures, and its loss in millionths.

**The attack on the fix.** An independent review reran A3, A4, A6, A12 and A15 on real processes. Each figure was right, withheld, or named its 13 of 14 sites, and the target of 1e-8 was refused. It read the bounds on both areas, with ties, and found no fault. With the withholding of areas or the check for every site switched off, the test of each failed.
