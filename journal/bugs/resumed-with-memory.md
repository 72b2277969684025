# A replica that is resumed with its memory skips the recovery gate

**This is a limit, and no open bug.** It lies [outside the promises](../../docs/threat-model.md#faults-outside-the-promises) (K3). The runbook forbids the step.

**How it shows.** A virtual machine is saved with its memory. The replica in it goes on, and stores a version together with one other. It is then resumed from the saved state, and the other is lost. With the third replica, which lagged, it elects a leader that lacks the version.

**Why nothing inside the cluster can notice.** Take a second run, in which the machine was only frozen for that time, and nothing was saved. The resumed replica and the third have the same memory and disks in both runs, and hear the same messages. In the second run they must go on, because a frozen replica and a dead one are a minority of faults. So they go on in the first too.

So no rule can keep both promises, unless it reads something that differs between the runs. These are all the things that the two replicas can read:

| What | Why it does not differ |
|---|---|
| The resumed machine's memory, disks, kit and witness | They are in the snapshot. |
| Its clocks, or the third replica's | The machine is silent towards the third for the same time in both runs. Treating every long pause as a loss of power would stop the second run too. |
| Its connections | Those to the third were cut in both runs, and the other replica is gone in both. |
| Sites, readers and an archive | The promises hold with no site or reader online, and with no archive. [They may all have missed the version](copies-of-removed-nodes.md#asking-the-sites-does-not-close-it). |
| The hypervisor | It knows, but need not tell. A container that is restored from a checkpoint has none. |

The last row is the argument's one assumption. Some hypervisors can be set up to change a generation id at each resume, and on those alone a node could notice it. We had no such machine on which to test that, and did not build it.

**The test** of what holds is the second in [`old_machines.rs`](../../crates/io/replica/tests/cluster/old_machines.rs). The same snapshot, booted without its memory, waits for the replica that has the entry.
