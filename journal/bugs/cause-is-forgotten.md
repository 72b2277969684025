# Once all nodes had restarted, `status` forgot why an agent had exited

**This bug is fixed.** [The check of the promises](../promise-check.md) found it (N133).

An agent for one study exits if its approved code has been changed, and first tells a node the cause. The nodes kept such reports only in memory, and passed them to each other. If all of them restarted, the hospital showed only as offline.

**The fix.** Each node writes the failures that it knows to the file `agent-failures`, at most about three times a second, and reads it when it starts. Any news from an agent or a peer replaces what it has read.
The file has a checksum and is never synced, so a power cut of all nodes within about half a minute of the report can still lose the cause. Only people read it, so that costs a hint.

| Option, weighed on paper | Why not |
|---|---|
| An entry in the log for each new cause | A site could fill the log with changing causes, so it would need a pace of its own, and a new command. |
| An agent that does not exit | A service manager and the hospital's monitoring rely on the exit code. |

The test is `test_the_cause_of_an_agents_exit_outlasts_a_restart_of_all_nodes`, in [`test_signed_code.py`](../../python/tests/test_signed_code.py). It was an expected failure.
