# A replica that is started empty beside an old disk can lose versions

**This bug is open.**

**How it shows.** An independent review found it (R6, `step-1`). Nodes 1 and 2 save a version while node 3 lags. Node 2 is put back to an old disk, and waits for node 1. The operator starts node 1 with an empty folder. All three then go on without the version, and nobody is asked.

**The cause.** Two disks of three have lost data, which is more than [the gate](recovery-gate.md) assumes. The nodes see exactly what they would see if node 2 had restarted on an intact disk while node 1 was wiped, and from that the cluster recovers by itself today.

**What was done.** The runbook presented this step as safe. It now has the operator check the other disks first, and `status` points there. That is advice, and no fix.

**The planned fix.** Require the operator's word whenever an empty log answers a node that is recovering. This cannot bring back a version of which no copy is left, but it would keep the cluster from going on while the lost disk might still be found.
It was not built. Every restart that overlaps the loss of one disk would then need an operator, and the random faults of the `cluster` suite, the seeds and the simulator all require that case to end without one. They must first learn to give that word.

**The test.** `test_starting_a_silent_replica_empty_beside_an_old_disk_loses_no_version` in [`test_open_disks.py`](../python/tests/test_open_disks.py).
