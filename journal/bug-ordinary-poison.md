# Poison of an ordinary size is counted

**This bug is open.**

**How it shows.** An independent review recorded it (K26). One of three sites flips the signs of its update, which cuts the step to a third. It passes a spot check. A backdoor, or made-up records, would pass too. So does [a false metric](bug-false-metrics.md), which no longer ends a study but is still pooled.

With differential privacy, 15 of 100 sites [ruined the sepsis model](bug-poison-in-noise.md#the-attack-on-the-product) with updates that were within their bound.

**The cause.** A site proves only that its update is no larger than its bound.

**Why no fix is possible.** The masks hide each update, which is their purpose, so nothing can compare one with the others. An honest hospital with unusual records could also send exactly the same update. `clip_norm = "median"` limits how far one site moves a version, and a `--validate` command can reject a version that has become worse.

**What limits the harm (K106).** [The first round now has a bound too](bug-first-round-unclipped.md). We also tried `"median"` as the default, in a NumPy replay of honest sites with 100 to 3,000 samples whose steps grow with the root of that number.
Among 3, 5 and 12 sites, the step was typically 26%, 36% and 41% away from the weighted mean. Flipped signs pass that bound anyway, so the default stays.

**The tests** are `test_an_update_with_its_signs_flipped_is_not_counted` and `test_one_sites_false_loss_is_not_pooled` in [`test_open_steps.py`](../python/tests/test_open_steps.py).
