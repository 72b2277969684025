# After going back, the best version could be the untrained model

**Who found it.** An independent test of the operator's tools (O13).

**How it showed.** With `[best]` and `--last 4 --every 4`, going back over the best version made `model get --best` give version 0, with a loss of 2.0. Versions with 0.31 and 0.33 were kept.

**The cause.** The ledger remembered only the versions that had been the best in their time, and the rule had deleted all of those but the first.

**The fix.** It remembers every figure, and ranks the kept versions again if the former best is deleted. Figures from before the upgrade are not known, except for the former bests. If only those are left, no version is the best until the next figure comes.

**The tests.** `going_back_over_the_best_makes_the_best_of_the_kept_versions_the_best` and `no_version_is_the_best_if_format_8_has_not_kept_the_figures_that_would_tell` in the `ledger` suite.

**The cost.** A study with `[best]` keeps 16 more bytes for each version.

**Going back twice.** A second reader found that the first fix still chose the untrained model if the study went back in two steps. The first step dropped a deleted former best from the list, so the second did not notice that it was lost, and did not rank again.
A deleted former best now stays in the list until the study ranks again, which costs nothing. The test is `going_back_in_two_steps_finds_the_same_best_version_as_in_one` in [`going_back.rs`](../../crates/core/ledger/tests/ledger/going_back.rs).
