# A running variance whose mean is below zero is saved as zero

**This bug is open** (K19). It is what remains of [the negative variances](bug-negative-variance.md).

**How it shows.** A hostile site, or the noise of differential privacy, takes the mean of a running variance below zero. The version then has zero there, which is not the mean. Its audit line counts such elements as `zeroed_variances`.

**Why it is not fixed.** There are only three choices. Saving the mean gives a model that predicts only NaN. Aborting the round lets one unnamed site stop the study, and stops every study with noise and a small variance. Saving anything else is not the mean.
A proof by each site that its new variances are not negative would settle the hostile case. The proofs bound only norms, so that needs a range proof for each element, and noise would still need the floor.

**The test** is the second in [the model's `open_bugs.rs`](../crates/core/model/tests/open_bugs.rs).
