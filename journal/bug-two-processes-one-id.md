# Two processes with one node id can lose saved versions

**This bug is open.**

**How it shows.** An independent review found it (R3). A node moves to a new machine under the same host name, and the new process is started before the old one is stopped. The old one goes on confirming versions. Once the name is moved and the leader fails, the new process elects a replica that lags, and those versions are withdrawn. If the old process leads while the name points at the new one, the cluster commits nothing.

**The cause.** The recovery gate covers only what a node promised before its start. A running process ignores a later start of its own id, and so goes on making promises that the later one knows nothing of.

**The planned fix.** A process that hears of a later start of itself confirms nothing more, and goes through the gate again. A trial that stopped the process, and ordered the starts by the clock, stopped a node needlessly in seed 1578 of the deterministic simulation. Until then, stop the old process before you start the new one.

**The test.** `test_a_node_that_is_started_on_its_new_machine_before_the_old_one_stops_loses_no_version` in [`test_open_disks.py`](../python/tests/test_open_disks.py). The stall has the same cause, and no test of its own. It passes with a trial of the fix.
