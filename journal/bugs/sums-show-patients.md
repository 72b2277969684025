# A named sum can show a single patient

**This bug is open.** It was known from [the design of named sums](../named-sums.md) (K30), and `approve` tells each hospital of it.

**How it shows.** If one patient in the whole alliance has died, a sum of deaths is 1 for every reader, whatever the least cell is.

**The cause.** Totals are exact, and the coordinator does not know what they count.

**What was considered.** Hiding small totals would break every algorithm, since a score is near zero at the optimum and a search needs exact counts. Noise would end the promise that a regression is that of the pooled records.
Both would need a new kind of sum, which this release does not add. The regressions and Table 1 now hide the last digits of their real-valued sums, which could be [one site's alone](regression-rounding.md). Other sums do not.

Nor could a node hide the small counts alone. A trainer may send 1,000 plus a count, or a count times any constant, and the node sees only a number. Every rule that lets an arbitrary total through exactly thus lets a small count through. The two promises cannot both hold for one number, so counts belong in `[metrics]`, where their kind is signed.

**The test.** `test_a_named_sum_does_not_show_a_count_below_the_least_cell` is expected to fail.
