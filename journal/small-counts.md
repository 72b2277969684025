# Hiding small counts, and what they follow from

**The problem.** A census of 36,302 ICU stays at four sites put 1,310 cells of one patient into the audit log, and 2,648 of one to four. A sum to which three of four sites added zero published the fourth's 202 cases.

## How we measured

The solver in `crates/core/model/tests/disclosure` plays a reader who knows what every metric counts, knows the totals from elsewhere, and has our program. A small cell *follows* if no table with another value there gives the same figures.
It tries seven kinds of study, with counts chosen near the least cell. The last sweep used a seed that we had not tuned to, and 18,000 tables.

| Rule | Of 18,449 small cells, these follow |
|---|---|
| Leave out each number below 5 | 16,895 |
| The rules in `docs/metrics.md` | 1, which is [an open bug](bugs/hidden-count-follows.md) |

The same census now logs no count below 5. It keeps all 76 means and variances, and 86% of the values are in bins that are shown (89% with 20 bins). It lost a table of 39 flags, and a sum of 6 by a chance match.
The rules take about 20 ms for 78 histograms of 200 cells, and 50 ms for the largest that a charter allows, in a test build on a busy machine.

## Options that we argued against, and did not build

- **Rounding every count.** With a known total, the intervals sometimes leave one value. It also makes every figure of a census inexact.
- **Noise at the coordinator.** It protects against unknown relations, but needs a secret that stays the same across leaders, and breaks `exact_metrics`.
- **Hiding the smallest other cell.** It loses least, but a reader who knows the rule learns that the hidden cell is at most the smallest one shown. So partners are chosen by place.
- **Showing zeros.** A hidden cell would then say that some patient is in it. A pooled zero is also each hospital's own count.
- **Hiding every count in a round that has a small one.** Nearly every binned feature has an empty bin, so a census would show nothing.
- **Having a site cover a sum of zero with random words.** That would keep a lone hospital's sum from the node too, but one hospital without cases would withhold the count of all the others. Each count carries its number of sites instead, at one more word for each cell. The node thereby learns that number.

## What the solver found

We guessed that a figure which matches a hidden number by chance only costs that figure. That was wrong: a reader who knows the figure from elsewhere learns the hidden number from its absence. The first version gave away 6 of 2,737 cells that way.
So the harmless sums of a table are now hidden too, and single cells of two tables are no longer compared.
Larger sweeps found three plain gaps: a rate of 0.75% was read as a fraction, a second copy of a feature with a mean of exactly 1 kept its variance, and a subgroup that a silent site had withheld followed from the other two tables.
The real census showed that treating hidden moments as counts, and a column of zeros and ones as a stage, lost 7 of the 76 features.

Blurred studies hide only the small cell, which keeps a confusion matrix useful during training. Subtracting the blurred cells from the true total got 109 of 400 small counts right, and a guess gets 100.

A loss first needed three sites above zero, as a named mean does. A study of three then missed its target when one site's loss was 0, so two are enough there.
