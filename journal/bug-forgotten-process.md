# An old process that outlasts a restart of all the replicas can lose versions

**This bug is open.**

**How it shows.** An independent attack on [the fix for two processes with one id](bug-two-processes-one-id.md) (R3) found it. Node 2's machine is frozen or cut off. Node 2 is started on a new machine, and nodes 1 and 3 restart at the same time.
The new process and node 1 save a version while node 3 lags, and then both fail. The old machine comes back under its name. Its process and node 3 elect a leader, and the version is withdrawn.

**The cause.** Incarnations are kept only in memory. Once every replica has restarted, none remembers the old process, so nobody names it as replaced. It never restarted, so it does not go through the gate, and votes as if it had missed nothing.

**The planned fix.** Keep the incarnations in the log's file, so that intact disks remember the old process. And have a process go through the gate again when it hears of an announced start of its own node that it did not replace.
Neither was built. Stopping in that case is no fix: the process cannot tell a successor from a forgotten predecessor, and a successor with a lower number is hidden by its own. Until then, make sure that an old machine stays down.

**The test.** `test_a_process_that_was_frozen_while_all_the_others_restarted_loses_no_version` in [`test_open_disks.py`](../python/tests/test_open_disks.py).
