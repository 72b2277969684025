# Revoking a node, and rotating the cluster key

## The problem

An independent review of `875819e` showed that revoking a node only made the others refuse its calls. They went on calling it. We wrote that as tests with real processes, and saw each fail:

- With another node killed, an operation still committed, so the revoked node's vote made the majority.
- After the leader was revoked, the study saved no two further versions in 180 s.
- A revocation that left no majority was accepted.
- Revocation was by name alone, so enrolling a site called `olga` revived the revoked operator `olga`.

Even a working revocation would reach only the other nodes. Every node's kit holds the *cluster key*, which issues certificates and signs the audit log. With it a thief could pass for a node to every site until the kit's membership ended.
The only remedy was a new alliance.

## Revoking a node

| Option | Why not |
|---|---|
| Refuse to revoke a node that is in the cluster, and have the operator remove it first | A removal trusts the node until it is over, and waits behind any other change, which may take hours. |
| Shut it out, and leave it as a dead replica until it is replaced | While one of three is dead, neither other can restart without an operator. Two of two can. |
| **Count it as removed at once, and then vote it out as a dead replica** | Chosen at first, and [later replaced](#voting-a-replica-out-before-shutting-it-out). It needs no new step in Raft, and waits for nothing before it shuts the node out. |

The ledger refuses a revocation if too few other replicas exist. The node that takes the request also refuses it if too few are running, which the ledger cannot know.

### Voting a replica out before shutting it out

That choice left a time in which the revoked replica was a voter that nobody might talk to. A replica of three that restarts must hear both others ([the recovery gate](recovery-gate.md)),
so one ordinary restart in that time stopped the cluster until an operator gave `--trust-disk`. We had taken the time to be a second or two. But an independent review's random faults hit it
in 4 of 19 runs, and behind a `cluster add` that waits for its new node it can last for hours. These were weighed, and only the last was built.

| Option | Why not, or why |
|---|---|
| Let the removal overtake a change that waits, as the review advised | Needed, but not enough. The review's four stalls were all in the short time that remains |
| Let a restarted replica do without the revoked one's answer | Unsafe. The revoked replica may be the only other member of a majority that this one has forgotten |
| Keep answering only the gate's probes | The restarted replica must also fetch lists of models from it, and perhaps log entries. The exceptions would be most of the peers' routes |
| **Vote it out first, ahead of any change that waits, and shut it out when it has no vote** | There is never a voter that may not be heard. The cost is that a thief's node gets the log for about a second longer, and it has had all of it until then |

A replica in a thief's hands could obstruct that vote, for example by leading and not handing over. So a node that has caught up stops hearing a revoked replica after 100 round trips, whether or not it has been voted out.
That time counts only while the others could vote without it. At first it always counted, and [one seed in 10,000 stalled for good](blind-spots.md#what-the-sweeps-found).
Tests: `a_restart_during_a_revocation_needs_no_operator_even_behind_a_node_that_is_being_added`, on real processes, and `a_revoked_replica_that_is_not_voted_out_is_shut_out_a_while_after_the_others_can_vote_without_it`.
No test plays a replica that really obstructs the vote.

## Getting a new key to the right nodes

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| The operator copies a key file to each node | A node without the file cannot apply the log, so one forgotten machine is a failure. The secret travels by hand. |
| The key goes through the log in the clear, after the revocation | The operator's command may reach the thief, which then has the new key. Every disk and backup would hold it. |
| The nodes make the key, and the root certifies it | It takes two trips to the offline machine, and a second way to hand the key to nodes that were down. |
| The root encrypts it to each node's identity key | The root would need a record of which kit each node really runs. A kit that was issued but not yet deployed would lock its node out. |
| **The root encrypts it under a secret that it derives from each node's id, and puts in that node's kit** | Chosen. The root keeps no record, and the rotation is public. The price is that all kits for one id share that secret. |

All nodes sign with one key so that their audit lines are the same bytes, and the inquest's challenge derives from it too. So the key changes at one entry of the log. A node that replays the log needs the earlier keys, so each copy holds them all.

## Telling everyone else

A list of revoked nodes would need a root signature for each, and a way to deliver it. But every certificate already carries the root's certification of the key that issued it. We added a *generation* to that, and two rules:

1. A kit remembers the highest generation that it has seen in a node's handshake, and refuses nodes below it.
2. A node treats a certificate of an earlier generation as expired.

So a member with an open connection is refused once, renews as it always could, and has then heard of the new key. No message was added for sites, readers or operators. A node that missed the rotation is refused the log by rule 1, so it asks its peers for the rotation itself.

## What the first version missed

Each was noticed on rereading the design, written as a test, and seen to fail before it was mended.

- **A retired kit could renew.** A node that was removed, or never joined, is not revoked, and the renewal route gave it a certificate from the new key. Nodes always renew their own, so the route now refuses them.
- **A thief could keep a site.** A site polls one node for as long as it answers, so a thief at that address kept it from ever meeting the new key, and the study stood still for the test's 180 s. Sites now connect to all their other nodes about every ten minutes.

The simulator's first run with a rotation stalled too. Its sites had renewed, but its own readers and its lookout had never needed to, and did not. They do now.

A second review then showed that a rotation could be moved to another place in the log. The root now [signs a checkpoint into it](second-review.md#a-rotation-could-be-moved).

## What it costs

We ran `scenarios/steady_load.toml` with 400 sites, 300 invited, a quorum of 200, 90,400 parameters and 2 s of training, on a debug build and a very busy machine. It had four rotations in twelve rounds, and the leader was killed during the last.
All twelve versions were saved, with no aborted round, no voided upload and no election but the one after the kill. Rounds took 3.4 to 3.8 s, with or without a rotation. The audit log gained 1,973 `certificate_expired` lines, about 1.2 for each member and rotation.

## Left open

[The threat model](../docs/threat-model.md#stolen-and-restored-machines) lists what a thief can still do. The largest part is that a thief can send a site false addresses before the site has heard of the new key. Only the hospital's staff can undo that.
Addresses signed by the root would close it, but every move of a node would then need the offline key. The deterministic simulation has no rotations, since it has no TLS and one key for the whole run.
