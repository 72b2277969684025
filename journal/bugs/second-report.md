# A second `report` or `evaluate` replaced the first in silence

**How it showed** (A16). An independent review reported a sum of 0.25 for each of four batches, at three sites. The alliance was shown 0.75 instead of 3.

**The cause.** The agent kept the last figure of each name, and the package said that `report` could be called as often as one liked.

**The fix.** The package raises an error that says to collect the values and report them once. Adding them up would be right for batches, but wrong for a script that measures before and after training, and nothing tells the two apart.
The agent can still get a figure twice, from a trainer in another language or from two child processes. It then leaves that figure out with a warning, and the update counts.

**The tests** are `test_a_second_figure_does_not_replace_the_first` in `python/tests/test_mistakes.py`, and `a_figure_that_is_sent_twice_is_left_out_and_the_update_still_counts` in `cargo test --workspace --test child`.

**The cost.** A script that meant its last figure to count must now report only that one.
