# Changing the nodes of a running cluster

**The problem.** Raft's membership change moves the log to new voters. But three more things counted on fixed voters: the ledger's rule that a model is on a majority,
the recovery gate's list of whom to hear, and everybody's list of addresses. The options below were argued, not built.

## The ledger leads, and Raft follows

| Option | Why not |
|---|---|
| Tell the ledger of each Raft membership entry as it is applied | `openraft` goes from the joint configuration to the final one by itself. A model saved on the old majority just before could then be on a minority of the new voters. |
| Pause the study during a change | A newcomer may copy models for hours. |
| Have the command line drive the steps | A closed laptop would leave a change half made. |

So the ledger holds the order, and two more entries bracket Raft's change. Between them a version needs a majority of both sets, and a batch the larger number of copies. Wherever Raft's entries fall,
the ledger is at least as strict. After the first, the set of older models is fixed, so the leader can wait until the new voters have them. The first is also the point of no return:
without one, a cancellation could race a change that Raft had already been given. Each call to Raft names its term, so a leader that lost and regained office cannot act on an old reading.

A replacement is one joint change, so with one of three dead the cluster never has four voters of which three are needed.
Every other change of voters is joint too, although `openraft` would skip that step. [Without it the log forked](blind-spots.md#what-the-sweeps-found).

The founders used to come from each node's kit. A node that joined later, with another list, would have replayed the log to another ledger. They are now the ledger's first entry.

## The gate, when the disk's voters are old

Answers to probes carry the members at the end of the answerer's log. The node takes those of the best log seen so far, asks them too, and passes only when it has covered every set in *that* membership.
If a later change was committed, a majority of one of those sets stored it, and one of them would have shown a better log. The dead voters of the disk's own list need not answer.

With the disk's own voters planted back in `Survey::members`, a cut-off minority committed in both `..._does_not_help_to_forget_a_command` tests of
`cargo test -p wardround-replica --test cluster members`.

Learners now pass the gate and have lives too: a disk that says "learner" may be that of a voter. The price is that an aggregator starts only while a majority answers, without which it could not serve anyway.

This assumes that in each set of voters that a surviving disk names, only a minority has lost data. Removed nodes that are wiped and started again break that, so their kits must be destroyed.
So does a rolled-back disk from the time when its node was the only voter, so a single replica cannot be joined.
Growth from four to five broke it too, since five may lose two disks, [and a seed found that](bugs/first-bugs.md#two-old-disks-brought-the-cluster-of-four-back). The gate now allows for two lost disks among four voters.

## Addresses

Only those that an operator gives go in the log. The founders' may differ by caller, as with the simulator's proxies or a private network, so nobody overrides them.
A node with an old disk needs the new voters' addresses before it can have the log, so it asks the nodes that it knows. A removed node stays up as a signpost.

That was not enough after a power cut, as one of 4,000 seeds with noise showed. The peers answered from their ledgers, which are empty until there is a leader, unless a snapshot holds the change. A replica that had not yet stored the newcomer's address could not pass the gate,
and since it alone had the newest entry, nobody else could lead. The cluster stood still for good. A node now also asks its peers where they reach a voter that it waits for and has no address for, which they know from their kits.
The script `unknown-newcomer` failed in 24 of 24 seeds before that, and passes in all. Our first three scripts passed without the mend, because the newest entry was not on that replica alone, or a snapshot had the address.

Sites first asked for the nodes once a minute, and when they had to leave one. `three_grow_to_five_past_a_frozen_leader_and_shrink_again` stalled for good on that: it retires
all three founders within seconds. Now every poll's answer carries the lineup's revision, for one byte, and an unchanged cluster is not asked at all.

## Not done

The deterministic simulation and the scenario runner do not change nodes, so changes have scripted tests only, and none at full size.

## Moving a node

An independent review stopped a cluster for good with three `cluster move` commands to dead addresses. The replicas could then commit nothing, not even the correction.

| Option | Verdict |
|---|---|
| Refuse a move unless the node answers at the new address | A node that has yet to move could not be announced. The operator could also name a relay to the node, and switch it off later. |
| Every party keeps both addresses and tries each | Sites, commands and peers would all need it, and two moves would push the true address out. |
| **The leader puts the address into use once the node answers there and no longer at the old one** | Chosen. It is one loop on the leader. |

The price is that nodes must move one at a time, while the others can elect a leader.
