# Timing the algorithms, and growing 200 trees

The target is 200 trees of depth 6, with 183 features, 64 bins and twelve sites, in ten minutes and within 0.005 AUROC of pooled XGBoost. **The score is now met in a calculation without nodes. The time is missed, at about 13 minutes, which we extrapolated from four trees. No whole forest has been grown on real nodes.**

All times are from [`bench/algorithms.py`](../bench/algorithms.py), which calls `wardround.simulate` with three replicas on the PhysioNet 2019 records. The machine had 32 virtual AMD EPYC cores without IFMA, and ran nothing else.
A small input is 13 features of about 32,700 stays. A large one is 1.26 million hours with 100 features, or with 183 for Table 1 and the trees. Each figure is one run, and includes starting the cluster.

| Algorithm | Rounds | Small, s | Large, s |
|---|--:|--:|--:|
| Logistic regression | 10 | 2.1 | 6.0 |
| Cox regression | 10 | 2.2 | 9.2 |
| SCAFFOLD | 60 | 6.8 | 20.9 |
| Table 1 | 6 | 1.8 | 7.9 |
| The first four trees of 200, after the changes below | 35 | 14.3 | 23.8 |

## The bins were the worst gap

Twenty trees had scored within 0.005 of XGBoost. We grew all 200 in one process, with the package's own functions on the pooled records, and they did not.

| Bins | AUROC on held-out patients |
|---|--:|
| XGBoost's 63, 64 and 65 | 0.8481, **0.8492** and 0.8469 |
| The mean of the sites' quantiles, as before | 0.8416 |
| A draft of the new bins, with XGBoost growing the trees | 0.8534 |
| **The new bins** | **0.8506** |

Many columns have one very common value, so most of their quantiles were equal, and the average column had 36 distinct bins. Four rounds of pooled counts now find the bins, and no value counts for more than one bin. That leaves 49.
The table also shows that an arbitrary choice of bins moves the score by 0.003, so ours are not better than XGBoost's. On real nodes, with the leader killed, 20 trees now score 0.8388, against 0.8358 before and XGBoost's 0.8404.

## Where a tree's time goes

We had guessed that it goes on the fixed cost of a small round. But an upload has about 375,000 values, and proving them is most of a round's 4.4 CPU-seconds. That is a floor of 0.14 s on 32 cores, or 1.4 s a tree, where the target allows 3 s.

| Change | By itself | Seconds a tree after it |
|---|---|--:|
| None | | 6.7 |
| Limits that fit each tensor, so that none needs a second digit | Round 2 is no longer repeated | |
| A large sum is committed to at 42 bits, not 64 | With the row above, a site's CPU time a round fell from 190 to 143 ms, with IFMA | |
| Histograms are added up record by record | From 90 to 37 ms a round at the largest site. `np.add.at` is fast only from NumPy 1.25 on | |
| Such a proof gets four threads | 3.9 s a tree, against 4.7 with fewer, in one run in which the host was 5% slower | |
| The leader inverts the copies' blinds together, and a site parses less of its record of models | Not timed. The first had taken 4.5 ms a round | 5.2 |
| 16 nodes in a round, not 8, which makes 7 rounds a tree | 3.8 against 5.2, in one run each | 3.8 |
| `total_bins = 9100`, which leaves out the empty bins | **No gain:** 3.8 and 3.9, with 4% less CPU time | |

The coarser unit is the one that the manual states, but it is 256 times coarser than what large sums got in practice. It would have spoiled a small site's quantiles in the old first round. The counts that replaced those are exact.

## What is left

**The small input takes 0.38 s a round, and we do not know all of the reason.** Part of it is that every upload holds the whole forest twice, as tensors and as copies. That is about 187,000 values, of which a few dozen change. We built none of these:

- Carrying the forest in a named sum would take a fifth of those values. But one faulty site could then spoil a saved forest, which copies prevent.
- Copies of only the changed elements need a new term in the charter, and a tensor that has no mean to fall back on. We think that this is the right next step.
- Sending one child of each pair would save 30% of the rounds. A site that reboots would lack the parents' pooled histograms.
