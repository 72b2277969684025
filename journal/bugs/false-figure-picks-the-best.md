# One site's false figure can pick the best version, and end the training

**It is fixed** in release 0.6.0, in which [the sites vote](../votes-for-the-best.md). The rest of this page describes the earlier releases, and its argument holds only for rules that go by pooled figures. A false figure is still shown, and can still pause a study at its target.

**How it shows.** One site reports a very low loss for version 0. No later version beats that, so version 0 is the best, and the patience runs out. An amendment lets the study go on, but the best version stays. A named sum or a shown site's figure can be falsified in the same way.

**Why it cannot be fixed.** Figures travel under the masks, and no proof covers them. [Three cures](false-metrics.md) failed on paper before.
A proven range for each figure would only limit the lie. Neighbouring versions differ by far less than one site's share of any range that honest sites need, so a site could still pick among them.
A median over the sites would need each site's own figure. The study could pause when its patience runs out, as it does at a target, but every honest study would then wait for an operator, and the best version would still be false.

No check of any kind can work. A site can put false records into its own database, and then evaluate them honestly with the unchanged programs. All that it sends is then what an honest hospital with those records would send, and for that hospital the pooled mean would be the right answer.
A rule that is right for the honest one is therefore wrong for the liar. Only a figure other than the pooled mean, such as a median over sites, limits one site's say.

We tried two such figures in [`bench/failed_cures.py`](../../bench/failed_cures.py), although both would need each site's own. The table has the share of 1,000 studies that chose another version than the one with the least pooled loss. The liar keeps to losses from 0 to 1, as a proven range would make it.

| Sites | Mean | With a liar | Median | With a liar | Without the farthest site | With a liar |
|---|---|---|---|---|---|---|
| 5 | 0 | 97% | 87% | 96% | 52% | 53% |
| 12 | 0 | 81% | 83% | 86% | 26% | 24% |
| 100 | 0 | 6% | 80% | 81% | 5% | 3% |

Each makes many honest studies choose wrongly, so the mean stays.

**The test** is the first in [`test_votes.py`](../../python/tests/test_votes.py).
