# A running variance whose mean is below zero is saved as zero

**This is no longer a bug** (K19). It was what remained of [the negative variances](negative-variance.md). Its one honest cause was the noise of differential privacy, which took 111 of 256 variances of 0.05 to zero in one round. Signing now refuses noise unless the running variances are local or frozen.
What is left is a hostile site's poison, against which the floor only helps, and the manual states it as a rule.

**How it shows.** A hostile site, or the noise of differential privacy, takes the mean of a running variance below zero. The version then has zero there, which is not the mean. Its audit line counts such elements as `zeroed_variances`.

**Why it cannot be fixed.** A round either saves the mean, saves something else, or saves nothing. The first gives a model that predicts only NaN, the second is this bug, and the third stops the study.
The mean itself cannot be kept above zero under differential privacy: the Gaussian noise that its epsilon counts on can take any value there. Without noise, a range proof for each element would stop a hostile site, but that is only one kind of [poison within the bound](ordinary-poison.md).

**What we tried.** [`bench/failed_cures.py`](../../bench/failed_cures.py) adds noise of 0.001 to 64 variances from 0.0001 to 1. Aborting would have lost 99.8% of the rounds. The table has each other choice's distance from the true variances, in units of the noise.

| The negative mean | Zero (chosen) | The mean's size | The old value |
|---|---|---|---|
| 1.00 | 0.94 | 0.95 | 301 |

Zero is always nearer to the honest sites' mean than the negative number is, since their mean is at least zero. So the floor never adds to a version's error.

**The tests** are `a_step_counts_just_the_variances_that_it_saves_as_zero_in_place_of_the_mean` in [`statistics.rs`](../../crates/core/model/tests/statistics.rs), and `noise_needs_the_running_variances_to_be_local_or_frozen` in [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs).
