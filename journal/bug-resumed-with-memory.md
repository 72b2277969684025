# A replica that is resumed with its memory skips the recovery gate

**This bug is open** (K3). The runbook forbids the step.

**How it shows.** A virtual machine is saved with its memory. The replica in it goes on, and stores a version together with one other. It is then resumed from the saved state, and the other is lost. With the third replica, which lagged, it elects a leader that lacks the version.

**Why nothing inside the cluster can notice.** Take a second run, in which the machine was only frozen for that time, and nothing was saved. The resumed replica and the third have the same memory and disks in both runs, and hear the same messages. In the second run they must go on, because a frozen replica and a dead one are a minority of faults. So they go on in the first too.

**What is left to try.** Some hypervisors change a generation id at each such resume, which a node could watch. Treating every long pause as a restart would also do, but then a pause and one dead replica would need an operator. We built neither.

**No test** shows it, because our rigs cannot copy a running process.
