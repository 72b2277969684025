# Approving a series ended the approval of another study

**Who found it.** An independent test of [the fix of approvals](approvals-by-name.md) (Q8).

**How it showed.** A hospital had approved `sepsis-2026` under release 0.4.0. Approving the series `sepsis` removed that approval, and the study's agent stopped.

**The cause.** An approval of 0.4.0 does not say whether it is a run's, so every `sepsis-<number>` counted as a run of an earlier series.

**The fix.** A number above 100 is never a run's, since no series is longer. And a single old approval, such as `covid-19`, is no sign of an earlier series. Approving the series leaves it, and marks it as a study of its own.

**The test.** `test_approving_a_series_ends_no_old_approval_of_a_study_whose_name_ends_in_a_number` in [`test_consent.py`](../../python/tests/test_consent.py).

**The cost** was two smaller bugs, which have since been fixed: [a last old run stayed approved](last-old-run-stays-approved.md), and [two old studies still looked like runs](old-studies-look-like-runs.md).
