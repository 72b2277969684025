# Once all nodes have restarted, `status` forgets why an agent has exited

**This bug is open.** [The check of the promises](../promise-check.md) found it (N133).

An agent for one study exits if its approved code has been changed, and first tells a node the cause. The nodes keep such reports only in memory, and pass them to each other. If all of them restart, the hospital shows only as offline. An agent with `--all` stays, and repeats its report.

A fix needs an entry in the log for each new cause, or an agent that does not exit. Neither was tried.

The test is `test_the_cause_of_an_agents_exit_outlasts_a_restart_of_all_nodes`, in [`test_signed_code.py`](../../python/tests/test_signed_code.py).
