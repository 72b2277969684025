# A replica that is resumed with its memory skips the recovery gate

**This bug is open** (K3). The runbook forbids the step.

**How it shows.** A virtual machine is saved with its memory. The replica in it goes on, and stores a version together with one other. It is then resumed from the saved state, and the other is lost. With the third replica, which lagged, it elects a leader that lacks the version.

**Why nothing inside the cluster can notice.** Take a second run, in which the machine was only frozen for that time, and nothing was saved. The resumed replica and the third have the same memory and disks in both runs, and hear the same messages. In the second run they must go on, because a frozen replica and a dead one are a minority of faults. So they go on in the first too.

So no rule of ours can keep both promises. Treating every long pause as a restart would stop the second run too. It would not even be safe, since the resumed machine's clocks are a part of its saved state. Only the hypervisor knows the difference. Some change a generation id at each resume, but we have none on which to build and test that.

**The test.** `a_machine_that_is_resumed_from_a_snapshot_with_its_memory_does_not_vote` in [the replica's `open_bugs.rs`](../crates/io/replica/tests/cluster/open_bugs.rs) is expected to fail. It cannot copy a process, so it copies a running node's disk and witness, and starts the node on them again.
