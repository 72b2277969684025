# A sum that is only just balanced is still nearly its heaviest site's update

**This bug is open.** It is what is left of [a sum that was one site's update](one-site-sum.md) (K34). The rule of nine tenths now holds for each team, whose sum shows when it is absent. The cap on weights no longer falls by itself, as it did in what follows.

**How it shows.** Weights of 80 and six times 2 pass the rule of nine tenths. If the updates are unrelated, the step has a cosine of 0.998 with the heavy site's. The same limit holds for [combinations of sums](../one-gate.md), in which colluders also count as sites that hide.
Combinations beyond the search's limit are not weighed, and sites do not remember the cap.

**The cause.** The rule adds up the other weights, whereas unrelated updates add up as squares. Any limit lets the case just below it through.

**What was tried.** [`bench/other_gates.py`](../../bench/other_gates.py) models a limit on the squares. The cap also falls if the heaviest weight is some ratio times the root of the others' squares, without the second heaviest.
We drew 20,000 consortia of each size, with log-normal samples whose median is 500 and whose logarithm has a deviation of 1.5.

| Sites | Ratio | Studies whose cap falls | Steps with a cosine above 0.99 | Above 0.95 | Highest cosine |
|---|---|---|---|---|---|
| 3 | Today's rule, or 9 | 55.4% | 0 | 6.5% | 0.988 |
| 3 | 7 | 63.0% | 0 | 3.0% | 0.980 |
| 3 | 3 | 86.3% | 0 | 0 | 0.902 |
| 5 | Today's rule | 14.7% | 1.75% | 17.2% | 0.996 |
| 5 | 9 | 24.0% | 0.01% | 10.9% | 0.991 |
| 5 | 7 | 31.4% | 0 | 6.5% | 0.986 |
| 5 | 3 | 64.0% | 0 | 0 | 0.924 |
| 12 | Today's rule | 0.1% | 1.68% | 12.7% | 0.999 |
| 12 | 9 | 3.9% | 0.08% | 9.7% | 0.992 |
| 12 | 7 | 7.1% | 0 | 7.2% | 0.987 |
| 12 | 3 | 31.9% | 0 | 0 | 0.934 |

**Why it failed.** A ratio of 7 would pass the test, but a cosine of 0.987 is still nearly the update. Even a ratio of 3 leaves 0.93, and takes the right weights from a third to two thirds of all studies of five or twelve sites. A study whose cap falls moves about half of its weight to other hospitals.
A running study would also change its cap at the upgrade, with the same sites, which gives [the heavy site's update exactly](cap-stays-low.md). No weights at all hide a site well among few: three equal ones have a cosine of 0.58, and 0.71 for each other.

A `max_samples` near a typical site's count lowers the cosine for an alliance that prefers this to right weights. Only [differential privacy](../../docs/privacy.md) bounds the leak.

**The test.** `no_saved_step_is_nearly_the_heaviest_sites_update` in [the ledger's `open_bugs.rs`](../../crates/core/ledger/tests/ledger/open_bugs.rs).
