# A replica that crashed beside a lost disk could wait for peers that needed it

It came with [the fix for an empty folder beside an old disk](empty-folder-beside-old-disk.md), which mended a loss of versions.

**How it showed.** Sweeps of the deterministic simulation found it, in seeds 9105206 and 9303351. The cluster had four replicas, and one lost its disk while others crashed. All four ran again, but they elected no leader. Nothing was lost.

**The cause.** We first blamed repeated crashes, and planned to have the witness keep a recovering replica's floor. A trace of every start showed that this would not have helped. In both seeds:

1. One replica lost its disk, and a second lost power. Both passed the recovery gate, with the best log of the other two as their floor. They could reach that floor only through a leader.
2. A third replica had only crashed, and had a valid witness. But a witness counted only together with a majority that had caught up, or with a log from every replica. So it waited for the first two.
3. It alone held the newest entry, or the only other replica that held it waited in the same way. So no leader could be elected.

The model checker finds the same wait with three replicas, if the one that lost power has passed the gate before the disk is lost.

**The fix.** A witness also counts once every voter has answered, if most of them have a log ([`survey.rs`](../../crates/io/replica/src/recovery/survey.rs)).
The only doubt about a witness is whether a later process of that node has run elsewhere. Such a start was told to a majority, which keeps it on disk. To mislead this rule, that whole majority must lose data, the node itself included.
The answers of just any majority would not do. The model checker loses an entry with that rule, which is now a planted bug.

Nothing changes for a replica without a proof. [It still waits](power-loss-with-one-gone.md) if it cannot hear enough others that have lost nothing.

**The tests.**

- `a_crashed_voter_does_not_wait_for_peers_that_cannot_catch_up_without_it` in [the replica's `proofs.rs`](../../crates/io/replica/tests/cluster/proofs.rs), on real Raft. It fails without the fix.
- [The model checker](../../crates/io/replica/src/recovery/model/README.md) now has four voters, and searches with fixed kinds of restart. It finds the wait with the old rule, and no lost entry with the new one. Those searches also found [a loss that was possible before](unconfirmed-witness.md).
- Both seeds pass, in `seeds_that_once_stalled_beside_a_lost_disk_keep_every_promise`. A change to the nodes may move them off this path, so the first two tests are the ones that count.
- With the fix, seeds 9400000 to 9403399 gave one failure, which is [an older bug](replica-without-addresses.md). The wait had shown in only two seeds of 44,000, so this sweep says more about safety than about the wait.

**The cost.** None is known.

**An independent review** played 56 random mishaps on real clusters of three, four and five replicas. In each, one replica missed a write, and another came back with an empty disk, an old one, or an old one with its void witness. The rest ran on, crashed or lost power.
No confirmed write was lost. The cluster waited five times, each time for a lost disk beside losses of power that [the runbook](../../docs/runbook.md#when-restarted-replicas-wait-for-an-operator) lists. It did not try two lost disks at once on real processes.
