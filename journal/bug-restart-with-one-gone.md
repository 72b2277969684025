# With one replica gone, a restart of another stops all studies

**This bug is open.**

**How it shows.** An independent review found it (R5, P6, K8). One replica of three is gone, and another merely restarts, after a crash of its process or a clean stop. A majority then runs on intact disks, and elects no leader until [an operator steps in](../docs/runbook.md#when-restarted-replicas-wait-for-an-operator). This is likely in a study of weeks.

**The cause.** A replica that starts cannot tell whether its disk is an old copy, so it must hear both others before it votes.

**The planned fix.** Keep a witness of the log's position outside the data folder, in memory that outlasts the process, which covers a crash. On a clean stop, give the final position to exactly one peer, which covers a reboot. The model checker must cover both. [A loss of power](bug-power-loss-with-one-gone.md) will still need an operator.

**The test.** `test_two_replicas_of_three_need_no_operator_after_one_of_them_restarts` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py), for a crash and for a clean stop.
