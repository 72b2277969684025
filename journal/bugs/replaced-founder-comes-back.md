# A founder that was replaced after a growth could bring the cluster of three back

## How it showed

An independent attack on [the fix for growth](growth-splits-the-log.md) (R2, P2, K14, K22) grew three replicas to five. Node 3 then lost its data folder and was replaced, so it never heard of its removal.
Nodes 1 and 2 went back to copies from the time of three, kits included, and node 3 was started on an empty folder. The three went on from the old log, and saved versions were withdrawn. Only two disks of the five had been lost.

## The cause

No log among the three knew of the growth. Node 3's kit did, but the recovery gate goes by logs alone.

## The fix

Whenever a node applies an entry that leaves a new set of more than three replicas, it writes a *milestone* into its kit: the cluster id, the entry's index and the replicas ([`milestone.rs`](../../crates/apps/coordinator/src/startup/milestone/mod.rs)).
It sends that with every answer to another node, even while its folder is empty. A node does not start while the best log that its gate has found ends before a milestone of its cluster.
Nodes 1 and 2 must both hear node 3, so they wait, and `wardround status` names the replicas that they wait for.

The review advised that the gate hear the voters in the kit. But a kit from before a cluster shrank lists nodes that are gone, and a list does not show whether it is older or newer than a log. An index does.
A milestone names a committed entry, and the best log of a sound cluster has every committed entry. So no milestone holds up a sound cluster, however old the kit is. A restored cluster has a new id, and ignores earlier milestones.

An empty folder [now stops them by itself](empty-folder-beside-old-disk.md). If node 3 is on an old folder and its kit has no milestone either, [the bug remains](copies-of-removed-nodes.md).

## The tests

`a_replaced_founder_that_kept_its_kit_makes_copies_of_two_others_wait_for_the_grown_cluster`, in `cargo test --workspace --test alliance former_nodes`, runs the attack on real processes, with node 3 on an old folder.
`cargo test --workspace --lib milestone` has the rule, with a cluster that shrinks and one that is restored.

The milestones also stop the simulation's script `growth-after-a-replacement` from forking the log when its own fix is taken out. So the two bugs that are planted in the rule for growth now switch the milestones off too.

## The independent attack

On real processes, milestones held up no sound cluster of five: not after two lost disks, nor after four, nor after a restore with the same kits.
A milestone is compared by its index alone, so the attack also gave an old copy entries that were never committed, by sending 60 orders to a leader that was cut off. The copy ended far short of the milestone, and waited.

One more hole was found by reading. The milestones were checked only when a node started. A node that is still behind goes on probing, and lowered its floor after a round that only old logs had answered, without that check.
`Gate::keep_watch` now ignores such a round. `the_floor_does_not_fall_to_logs_that_the_machine_would_not_start_from`, in `cargo test --workspace --test cluster recovery`, shows it on real Raft.

## The cost

- A node's kit gains the file `milestone.json`, and answers between nodes gain a header of about 120 bytes. A cluster that never has more than three replicas has neither.
- The two old copies do not know the later replicas, so they rejoin only once their kits have been given the present `cluster.toml`. The runbook has that step, and the test takes it.
- If every log is from before the last change of replicas, the cluster now waits, even with `--trust-disk`. The operator must restore a backup, or delete the milestones.
