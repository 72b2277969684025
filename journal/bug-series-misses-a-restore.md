# The agents of a series missed a restore

**Who found it.** An independent test of the operator's tools (O15).

**How it showed.** Run 1 finished after the backup. After the restore its agents left no evidence, worked for run 2 and exited with 0, while run 1 stood still.

**The cause.** The loop over the runs never looked at an ended run again.

**The fix.** Whenever it chooses a run, and before it exits, the loop compares each ended run with the cluster's list. If a majority says that one is unfinished, unknown or at another version, that run's agent starts again and checks its receipts. The same lets a run go on that an amendment has extended. `enrol accept-restore` now finds the stopped run in the folder of a series.

**The tests.** `test_the_agents_of_a_series_notice_that_a_restore_has_taken_back_a_finished_run`, in `make pytest/consent`.

**The cost.** One more request at the end of a series. An agent that is at work on a later run looks only when that run ends, or stops over the restore itself.
