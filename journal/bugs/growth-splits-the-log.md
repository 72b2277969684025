# Growing from three replicas to five could split the log

## How it showed

An independent review (R2, P2, K14) grew three replicas to five while node 3 was down. Nodes 1 and 2 then came back on old copies of their disks, or on empty folders, and nodes 4 and 5 started late.
Five replicas must survive two lost disks. But nodes 1 to 3 went on from an old version as the cluster of three, in every run. The same happened when node 3 had been replaced before the growth, and was switched on again after it.
The documents had named a part of this as a limit, in place of a fix.

While working out the rule we found two more cases by reading. A revocation leaves two replicas, and if both are later among five, their two old disks are a whole cluster. Three old disks among seven are a majority of an earlier five.

## The cause

The recovery gate hears the voters of the best log that it finds. That is safe while no set of voters that a disk names has lost more than half of its disks. Growth raises the number of disks that may be lost, and the earlier sets are still named on old disks.
No gate can mend this, since the three founders may hold exactly the bytes that they held before. So the growth itself must wait.

## The fix

The ledger keeps each former set of replicas of which more than half are still replicas ([`former_replicas.rs`](../../crates/core/ledger/src/alliance/former_replicas.rs)). A change that lets more disks be lost is compared with each set of which more than half could then be lost.
A replica that restarts in a set of three must hear both others, so such a set cannot come back while one of its nodes knows better or never runs.

| The former set | What happens | Why that is enough |
|---|---|---|
| Three that are all still replicas | The leader commits to the fifth only once every replica has stored the present members. | Only two of the three may be lost. |
| Three, of which one was removed | The order is refused until an operator runs `cluster confirm-destroyed` for that node. | The other two would wait for it in vain. |
| Any other, such as two | The order is refused until enough of them are replaced. | No more than half of the set can then be lost. |

The wait comes before the point of no return. So an operator can cancel the change and replace a dead replica, which answers [the earlier objection](first-bugs.md#two-old-disks-brought-the-cluster-of-four-back) to a wait.
The confirmation is asked for even if the node was running when it was removed. The cluster cannot see whether its kit was marked, nor whether a snapshot of its machine exists.

We did not make the gate hear the voters in the kit as well. A kit may be pinned, or be put back together with the disk.

Format 6 keeps no former sets. There the leader waits for every replica, but refuses nothing. When the format is raised, the ledger assumes every set of three that the cluster may have had, and every set of two if a node was ever revoked.

## The tests

- The simulation's scripts `growth-past-a-laggard` and `growth-after-a-replacement` run both of the review's cases on the real nodes. Each forks the log when its fix is taken out by a planted bug, `growth-not-held` or `former-replicas-forgotten`: `cargo test --workspace --test seeds cluster_of_three` and `cargo test --workspace --test seeds a_growth`.
- `cargo test --workspace --test ledger growth` has the rule, with the sets of two and of five.
- `a_dead_replica_holds_up_the_fifth_until_it_is_replaced_and_confirmed_to_be_destroyed` takes an operator's way out, on real processes.

## The independent attack

The review's cases ran ten times each, and the fifth replica was held or refused every time. The episode `grow-two-old-disks-and-a-restart`, with node 3 started for as long as the growth needed it, kept every promise in ten runs. The attack then changed the order: it grew to five, lost node 3's disk, replaced that node, and put nodes 1 and 2 back to the time of three.
With their present kits they formed nothing, since those no longer list node 3. With their old kits, and node 3 started on an empty folder, the three founders went on from their old log. [That is mended](replaced-founder-comes-back.md), unless [node 3's kit has gone back too](copies-of-removed-nodes.md).

## The cost

- A fifth replica joins only while all four others run. The study goes on meanwhile.
- A cluster that has replaced a replica needs one more command before it grows to five. One that was down to two must replace one of those two.
- Five replicas can grow to seven only after three of them are replaced.
- Format 7 gains a field of the ledger, an operator's act and the audit line `node_destroyed`.
