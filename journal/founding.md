# Only an operator founds a cluster

**The problem.** Three nodes with empty folders founded a cluster. They look the same at a first start and when no volume is mounted. Milestones in the kits told the two apart, unless the kits were copied afresh at each start, as container secrets are. On 0.5.0 such nodes served a second cluster without the enrolled sites ([the bug](bugs/milestones-miss-cases.md)).

| Option | Why not, or why |
|---|---|
| `node --found` | It ends up in a service file, and then founds at every start without volumes. `dev`'s `command` would need a second form. |
| A command that marks each data folder first | Safe, but it adds a step on three machines, and breaks every script that follows the guide of 0.5.0. |
| A token in each node's kit | A fresh copy of the kit has it again, which is the very case. |
| Any operator's first request founds | A second operator's unused kit, or one issued after a disaster, would found a cluster by asking for `status`. |
| `cluster found` alone | Safe, and the simplest. It breaks the guide of 0.5.0. |
| **`cluster found`, and one ticket that gives that order** | Chosen. |

**The order** goes to any running replica, which keeps it in memory and tells the others. Nothing that can be copied or put back holds it. `accept-loss` in every folder counts as an order too, since the runbook has always started from nothing that way. The rule that all-read-only kits need `accept-loss` is gone.

**The ticket.** Only the root knows that an alliance is new. `alliance create` writes one ticket, and `alliance issue operator` moves it into the first operator's kit. That kit's commands give the order when no cluster answers, and destroy the ticket when one does. A root of an earlier release has none, so an existing alliance never gets one. A read-only kit's ticket does not count, and `cluster backup --follow` waits for a cluster without it, since a service is nobody's act.

**What is left.** A second cluster can still be founded unasked if, within 30 days of `alliance create`, every volume is missing, every node's kit is fresh or read-only, and somebody uses a copy of the first operator's kit from before its first command. The lapse exists to bound that.

**One pure function decides.** `admission::judge` takes the logs that the gate has heard, the folder's id and leftovers, and every kit's record. It lies in the replica crate, because the model checker there cannot depend on the coordinator. Every search now calls it at each start, and a new one lets any number of disks be old or empty. Two later decisions stay outside it: a removed node retires by its kit's note, and the stock mark says whether models must be copied before the vote.
