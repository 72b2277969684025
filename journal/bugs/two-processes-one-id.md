# Two processes with one node id could lose saved versions

**How it showed.** An independent review found it (R3). A node moves to a new machine under the same host name, and the new process is started before the old one is stopped. The old one went on confirming versions. Once the name was moved and the leader failed, the new process elected a replica that lagged, and those versions were withdrawn. If the old process led while the name pointed at the new one, the cluster committed nothing.

**The cause.** The recovery gate covers only what a node promised before its start. A running process ignored a later start of its own id, and even repeated it in its replies, which then passed for the later one's.

**The fix.** Once a start has heard enough voters, it names the earlier incarnations that it *replaces*, and probes the voters again. Every message carries those names. A process that hears its own number among them sends no more replies, counts none, and stops with an error.
Any majority that includes the old process also includes a voter of that second round. So either the round saw what the majority did, or the old process's part in it is refused, as after any restart. A start that cannot hear enough voters stops nobody.

A trial stopped a process whenever it heard of a greater incarnation, and ordered starts by the clock. But a start that died early can leave a greater number behind, and a clock that jumped stopped a node needlessly in seed 1578 of the simulation.
Names need no clock, since only a later start can know a process's random number. If a forgotten greater number would hide a running process from its successor, the process takes a second number above it.

**The tests.** [`twins.rs`](../../crates/io/replica/tests/cluster/twins.rs) has the loss and the stall on real Raft, and [`test_twins.py`](../../python/tests/test_twins.py) moves a follower and a leader as real processes. [`link/tests.rs`](../../crates/io/replica/src/peers/link/tests.rs) has forgotten starts and missed ones.

**The cost.** A restart takes one more round of probes. Each message between nodes grows by about seven bytes for each restart that is remembered, up to 64 for each node.
A process whose number is below all 64 counts as replaced. That stops it needlessly, once, if all voters had forgotten those starts and a node that is waiting to become a voter then reminds them.
Two processes that are both restarted automatically stop each other in turn, until an operator disables one.

**The independent attack.** On real processes, no healthy node stopped when the replicas restarted in turn or all at once beside an aggregator that kept running, or when a second process failed to get the node's port.
Of two processes that started at the same moment, exactly one stopped, in three runs of three. An aggregator's second process stopped its first. But [a process that is frozen while all the others restart](forgotten-process.md) was never replaced, which is mended.
