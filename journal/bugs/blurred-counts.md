# Blurred counts and rates had no stated error

**How it showed.** True values of 120 alarms and 80 records came out as 115 and 62, with an empty `provenance.errors`. `status` printed "alarms 115" with no mark. [The loss had an error](blurred-loss.md), but one that could be exceeded.

**The fix.** Every blurred figure but the two areas has a strict error, in the JSON, `status`, `metrics`, `dev` and the dashboard.

| Figure | How | What it reveals |
|---|---|---|
| A count, a cell, a number of records, a rate | Each site moves a count `c` by at most `sqrt(c) + 2`, so Cauchy and Schwarz bound the total's shift. | Nothing, since it follows from what is shown. |
| A whole sum with negative parts | The total no longer bounds the blurred parts, so negative sites send their size. | That size, to a power of two, summed, at the node. |
| Any other mean | Each site sends the most that its total can have moved. | The same. The log has the error as a power of two. |
| The loss | It is weighted by the site's public weight, so the blur does not touch it. | Nothing new. A rate of errors is rounded to 2^-20, since its denominator is a count. |

**What we tried and dropped.** Rounding every loss to one grid would have cost a loss of 1e-7 all its digits, so only rates are rounded. Rounding the weighted total to a whole number, as named means do, would have turned a loss of 0.25 into 0 at a site of weight 1.
Weighting the loss by weights in every study was wrong too: with `train = false` all weights are 1, so it would have become the mean over sites. There it stays a mean over records, with that kind's error.
Weighting named means by the weights would make them exact, but a pooled sensitivity would then no longer be the share of all cases.

**A leak that the fix would have opened.** A model's loss by weights, and its loss by records in a later study, differ only at the capped sites. With one such site, the difference is its own loss. The ledger now hides the later loss if one or two sites are at the cap, even if their samples merely equal it. It cannot see that a site holds out another share of its records than the rest.

**The cost.** The loss now follows the sites' weights, which `max_samples` caps. It differs from the mean over the evaluated records if sites hold out different shares. The strict error of a mean that is no rate is wide: about half its value for three sites of 100 records, although equal means are not moved at all.
The areas keep their error of 3.5 standard deviations, since a strict one would be useless.

**The tests.** `no_blurred_figure_is_further_off_than_its_stated_error` draws 600 rounds of counts, rates, other codes, signed sums and mixtures. `test_each_blurred_count_and_rate_is_within_an_error_that_is_stated_wherever_it_is_shown` has real nodes and a browser.
