# Poison of an ordinary size is counted

**This bug is open.**

**How it shows.** An independent review recorded it (K26). One of three sites flips the signs of its update, which cuts the step to a third. It passes a spot check. A backdoor, or made-up records, would pass too. So does [a false metric](bug-false-metrics.md), which no longer ends a study but is still pooled.

With differential privacy, 15 of 100 sites [ruined the sepsis model](bug-poison-in-noise.md#the-attack-on-the-product) with updates that were within their bound.

**The cause.** A site proves only that its update is no larger than its bound.

**Why no fix is possible.** The masks hide each update, which is their purpose, so nothing can compare one with the others. An honest hospital with unusual records could also send exactly the same update. `clip_norm = "median"` limits how far one site moves a version, and a `--validate` command can reject a version that has become worse.

**The tests** are `test_an_update_with_its_signs_flipped_is_not_counted` and `test_one_sites_false_loss_is_not_pooled` in [`test_open_steps.py`](../python/tests/test_open_steps.py).
