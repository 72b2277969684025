# Approving the series `covid` ends the approvals that release 0.4.0 stored for `covid-19` and `covid-20`

**This bug is open.** It is left over from [the fix for a single such study](bug-series-ends-another-approval.md) (Q8).

**How it shows.** A hospital has approved two studies whose names end in numbers up to 100. After the upgrade it approves a series with the rest of that name. `approve` prints that it has ended both, and the hospital must approve them again.

**The cause.** An approval of release 0.4.0 does not say whether it is a run's, so two of them look like the runs of an earlier series.

**What is left to try.** `approve` could refuse until the hospital has said which they are. That has not been tried. Guessing the other way would widen [the opposite bug](bug-last-old-run-stays-approved.md).

**The test** is `test_approving_a_series_leaves_two_old_approvals_whose_names_end_in_small_numbers` in [`test_open_commands.py`](../python/tests/test_open_commands.py), which is expected to fail. It passes with approvals that this release has stored.
