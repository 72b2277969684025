# The only run left of a series from release 0.4.0 stays approved when a shorter series replaces it

**This bug is open.** It is the cost of [leaving a single old approval alone](bug-series-ends-another-approval.md) (Q8).

**How it shows.** A hospital has withdrawn from `sepsis-1` and `sepsis-2` of an old series of three. It approves a new series `sepsis` with two runs. `sepsis-3` stays approved until it is withdrawn by its own name.

**The cause.** An approval of release 0.4.0 does not say whether it is a run's, so a single one is taken for a study of its own.

**What is left to try.** `approve` could refuse until the hospital has said which it is. That has not been tried. Guessing the other way would widen [the opposite bug](bug-old-studies-look-like-runs.md).

**The test** is `test_approving_a_shorter_series_ends_the_only_run_that_is_left_of_an_old_one` in [`test_open_commands.py`](../python/tests/test_open_commands.py), which is expected to fail. It passes with approvals that this release has stored.
