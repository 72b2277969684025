# Poison of an ordinary size is counted

**This bug is open.**

**How it shows.** An independent review recorded it (K26). One of three sites flips the signs of its update, which cuts the step to a third. It passes a spot check. A backdoor, or made-up records, would pass too. So does [a false metric](false-metrics.md), which no longer ends a study but is still pooled.

With differential privacy, 15 of 100 sites [ruined the sepsis model](poison-in-noise.md#the-attack-on-the-product) with updates that were within their bound.

Under the default clip, "ordinary" means up to 5.7 times the largest honest update. One of up to six equal sites can so reverse a step while the log shows nobody clipped, and one of more sites if the honest updates partly cancel. [No smaller default among few sites](one-site-reverses-the-step.md#a-smaller-factor-among-few-sites) was harmless to honest hospitals.

**The cause.** A site proves only that its update is no larger than its bound.

**Why no fix is possible.** The masks hide each update, which is their purpose, so nothing can compare one with the others. An honest hospital with unusual records could also send exactly the same update. `clip_norm = "median"` limits how far one site moves a version, and a `--validate` command can reject a version that has become worse.

A site can also make its poison by training the unchanged program on records that it has made up. The whole run is then, bit for bit, one in which an honest hospital has those records, and there the update must be counted. So no rule can refuse the one and count the other, even without masks.

**What we tried.** [`bench/failed_cures.py`](../../bench/failed_cures.py) gives two robust means every site's own update, at unequal sites that differ by as much as they have in common. The table has the step's distance from the honest weighted mean.

| Sites | Mean | With one flipped | Median | With one flipped | Without the farthest site | With one flipped |
|---|---|---|---|---|---|---|
| 3 | 0 | 79% | 38% | 69% | 36% | 35% |
| 5 | 0 | 49% | 36% | 50% | 21% | 20% |
| 12 | 0 | 23% | 27% | 31% | 9% | 9% |

Both make every honest study's step wrong, by leaving out hospitals that differ.

**What limits the harm (K106).** [The first round now has a bound too](first-round-unclipped.md). We also tried `"median"` as the default, in a NumPy replay of honest sites with 100 to 3,000 samples whose steps grow with the root of that number.
Among 3, 5 and 12 sites, the step was typically 26%, 36% and 41% away from the weighted mean. Flipped signs pass that bound anyway, so the default stays.

**The tests** are `test_an_update_with_its_signs_flipped_is_not_counted` and `test_one_sites_false_loss_is_not_pooled` in [`test_open_steps.py`](../../python/tests/test_open_steps.py).
