# Without noise, a value that only one site moved shows in the sum, and so does an update that was rounded to a fine grid

**This bug is open.** [Half precision](update-on-its-own-grid.md) is fixed.

**How it shows.** Independent reviews found it (K25). If only one hospital's patients have some code, the step of that code's embedding is that hospital's update. And if all trainers round their updates to a grid with hundreds of values, such as four decimals, a lighter site's values can be read from the sum. Nothing warns of either.

**Why a lone value cannot be hidden.** Its true mean is that site's own part, and the saved step must be the true mean. A site sees only its own update, so it cannot know that no other site moved the value. We weighed two ways for the nodes to find out, on paper.

| Option | Why not |
|---|---|
| Open a masked count of movers for each value, and save no step where it is below three | The step would be wrong, and a rare code would never be learned. The counts would tell the nodes which codes only one hospital has. And the nodes would still see the value, since one seed masks a whole upload |
| Keep the whole sum closed if any count is one or two | Nearly every model with an embedding of codes has such a value in every round, so it would never be saved |

**Why other grids are still sent.** A site could find any even grid by the gaps between its values. But exact shares and counts lie on such grids too, and noise would spoil them. Withdrawing would stop studies that run today. Only [differential privacy](../../docs/privacy.md) hides both cases.

**A census showed it too,** since a total of 0 leaves only one count for each hospital. Such a total is [now hidden](../small-counts.md) from everyone but the node that unmasks.

**The tests.** `values_that_only_one_site_moved_are_hidden` and `an_update_on_a_grid_that_is_no_number_format_is_hidden_or_warned_of` in [`encoder/digits.rs`](../../crates/core/encoding/tests/encoder/digits.rs).
