# Without noise, a value that only one site moved shows in the sum, and so does an update on a grid of its own

**This bug is open.**

**How it shows.** Independent reviews found it (V10, K3). If only one hospital's patients have some code, the step of that code's embedding is that hospital's update. And if a trainer takes its difference in float16 and adds it to float32 weights, 67% of one site's update can be read from a sum of 50. Nothing warns of either.
Signs with a strong weight decay, as Lion sends them, are such a grid too: with a decay of 0.1 on weights near 1, one version gave all four sites' signs.

**The cause.** In the first case the sum has only one term. In the second, the site chooses its rounding noise by its new values, which do not show the grid.

**Why no fix is possible.** A site sees only its own update, so it cannot know that no other site moved a value. The true mean of that value is its own part, and the saved step must be within 1e-3 of the true mean. A site could test its update for a few known grids, but a trainer can round to any grid at all. Only [differential privacy](../docs/privacy.md) hides both.

**A census showed it too,** since a total of 0 leaves only one count for each hospital. Such a total is [now hidden](small-counts.md) from everyone but the node that unmasks.

**The tests.** `values_that_only_one_site_moved_are_hidden` and `an_update_on_a_fine_grid_of_its_own_is_hidden_or_warned_of` in [`encoder/digits.rs`](../crates/core/encoding/tests/encoder/digits.rs).
