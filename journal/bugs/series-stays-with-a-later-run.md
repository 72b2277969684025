# After a restore, a series' agents stayed with a later run

**Who found it.** An independent test of the operator's tools (SB1).

**How it showed.** Two runs were started, a backup was made during the first, and the cluster was lost early in the second. After the restore, sites with a receipt of run 2 stopped, and went to run 1 when they were restarted. The others stayed with run 2, so neither run had a quorum.

**The cause.** An agent that worked for a started run looked only for a change of that run's own place. A restore takes back the end of an earlier run, and changes no place.

**The fix.** The agent also chooses again when a run that it has seen end is no longer over. A majority of the replicas must confirm that, as before.

**The test** is `test_so_they_do_if_the_next_run_was_started_before_the_backup` in [`test_consent.py`](../../python/tests/test_consent.py).

**An independent test of the fix** found a variant (QF4). If the restore took back the start of the agent's own run, the agent went on waiting for that run after another had been started. It now also chooses again when a majority no longer has its run in that place. The test is `test_the_agent_for_a_series_leaves_a_run_whose_start_a_restore_has_taken_back` in [`test_deployment.py`](../../python/tests/test_deployment.py).

**The cost.** There is none. The agent notices within the 30 s between its checks.
