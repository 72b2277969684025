# Extending an ended run split a series' hospitals between two runs

**Who found it.** An independent test of the operator's tools (S5).

**How it showed.** One hospital was offline while run 1 ended, run 2 began, and run 1 was extended. It returned to run 1, the others stayed with run 2, and neither run had a quorum.

**The cause.** [Each agent ordered the runs](series-forgets-ended-runs.md) by the ends that it had seen itself.

**The fix.** The ledger keeps one order, in which a study that goes on after its end counts as started again. `status` gives it as `turn`. An agent that was only cut off never hears of the end, so a working agent also checks its run's turn every 30 seconds.

**The test** is `test_a_hospital_that_missed_a_runs_end_and_extension_joins_the_others_in_the_next`, in `make pytest/deployment`.

**The cost** is that request from each agent of a series.
