# Approving the series `covid` ended the approvals that release 0.4.0 stored for `covid-19` and `covid-20`

**Who found it.** It was left over from [the fix for a single such study](series-ends-another-approval.md) (Q8).

**How it showed.** A hospital had approved two studies whose names end in numbers up to 100. After the upgrade it approved a series with the rest of that name. `approve` ended both.

**The cause.** An approval of release 0.4.0 does not say whether it is a run's, so any two looked like the runs of an earlier series.

**The fix.** `approve` takes old approvals for runs only as far as their numbers count up from 1, where the new series takes their names anyway. It leaves the others, and [the agent decides](last-old-run-stays-approved.md) once it sees their charters.

**The test** is `test_approving_a_series_ends_no_old_approval_of_a_study_whose_name_ends_in_a_number` in [`test_consent.py`](../../python/tests/test_consent.py). The fix has no cost of its own.
