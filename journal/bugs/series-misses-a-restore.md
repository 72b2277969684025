# The agents of a series missed a restore

**Who found it.** An independent test of the operator's tools (O15).

**How it showed.** Run 1 finished after the backup. After the restore its agents left no evidence, worked for run 2 and exited with 0, while run 1 stood still.

**The cause.** The loop over the runs never looked at an ended run again.

**The fix.** Whenever it chooses a run, and before it exits, the loop compares each ended run with the cluster's list. If a majority says that one is unknown, has gone back, or has skipped round numbers as a restore does, that run's agent starts again and checks its receipts. `enrol accept-restore` now finds the stopped run in the folder of a series, and `report` no longer calls a folder gone between that command and the next start.

**The tests.** `test_the_agents_of_a_series_notice_that_a_restore_has_taken_back_a_finished_run`, in `make pytest/consent`.

**The cost.** One more request at the end of a series. An agent that is at work on a later run looks only when that run ends, or stops over the restore itself.
