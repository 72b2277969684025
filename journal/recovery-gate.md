# The recovery gate

**The problem.** Raft assumes that a disk never forgets. Commit on A and B, wipe B, cut A off, and B and C elect a
leader without the entry. A node cannot tell that its disk was wiped, rolled back or restored, so every start must be
safe as if it had been. `openraft`'s `allow_log_reversion` only keeps the leader from panicking; it adds no safety.

**The assumption.** At any moment, only a minority of voters has lost data and not yet caught up. Any number may crash.

## The rules

1. **Raft does not run until the probe is done**, so no flag can be forgotten on some path: there is nothing there to
   vote or acknowledge. Probes are answered from the store alone, so a full restart cannot deadlock, nor can a slow restore.
2. **Whom to hear.** Every majority that this node was in must have another member that answers and remembers. With 3
   voters that is both others. With 5 it is any three that have caught up, or else all four: two wiped nodes must not
   vouch for each other.
3. **The term.** The node durably enters the highest term heard, with its vote given to nobody. Ordinary Raft then
   refuses older leaders and any second vote in that term.
4. **The floor** is the best last entry heard. Below it the node does not stand, and votes only for candidates at or above it.
5. **Answers wait for the writer.** A leader sends entries before its own fsync, so its durable log alone would
   understate what the prober may have acknowledged.
6. **Earlier lives.** With 5 voters the leader may be the one that is not heard. B acknowledges an entry, is wiped, and
   hears C, D and E, which lack it. Then it reaches C, and the leader counts itself, C and B's ghost (Michael et al.,
   "Recovering shared objects without stable storage"). So each start takes a greater *life* number, every message
   carries the lives that its sender knows, and C's reply gives B away. If B's old vote or acknowledgement still matters
   (the election is open, or the entry uncommitted), the node gives up its term. A round of probes counts only if
   nobody in it knew of a life that the prober did not. The lives are [kept on disk too](bugs/forgotten-process.md).
7. **The floor can fall.** It may be an entry that was never committed, and whose only holder is then wiped. A node that
   is behind keeps probing, and since every round gives a safe floor, it keeps the lowest.

Two later rules amend rule 2. A node that [proves its disk](bugs/restart-with-one-gone.md) needs only a majority that has caught up, [or an answer from everyone](bugs/crashes-beside-a-lost-disk.md), and has no floor. And [an empty log counts as silence](bugs/empty-folder-beside-old-disk.md).

`trust_disk` lowers rule 2 to a bare majority. A node refuses it if its log is empty, or [was lost and has not caught up](bugs/missing-logs-follow-a-laggard.md).
If damage leaves a majority without logs, the assumption is plainly broken, and [those nodes stop](bugs/runbook-loses-versions.md).

## What else was weighed

These were argued, not built.

| Option | Why not |
|---|---|
| Rejoin under a fresh id, as `openraft` advises | It covers wiping but not rollback, where the old id comes back with the old files. |
| Hear all voters, always | It needs no lives, but one dead node of five would block every restart. |
| Wait out a timeout before voting | Safe only if clocks and pauses are bounded. |
| Have the leader forget one acknowledgement | `openraft` has no call for it. Giving up the term costs an election, and only when an entry stayed uncommitted for a whole restart. |
| Pass floors on in answers | This was the first plan. A floor that nobody holds would then circulate for ever, so answers give real logs, and say whether they have caught up. |

## Does each rule have a test?

Ten bugs were planted, one at a time, and `cargo test -p wardround-replica --test cluster` was run on each.

| Planted bug | Caught by |
|---|---|
| One silent voter is always tolerated | 8 tests, among them the three `..._does_not_help_to_forget_a_command` |
| Recovering peers count in full | `two_wiped_voters_of_five_do_not_vouch_for_each_other` |
| Votes ignore the floor | `a_voter_that_has_heard_of_a_better_log_elects_no_worse_one` |
| Stands below the floor | **nothing**, until `a_voter_that_has_heard_of_a_better_log_does_not_stand` was added |
| The term heard is not entered | **nothing**, until `a_wiped_voter_does_not_go_back_to_a_deposed_leader` was added |
| Earlier lives are counted | `a_leader_does_not_count_an_acknowledgement_from_an_earlier_life` |
| The floor never falls | `a_floor_that_nobody_holds_any_more_does_not_stall_the_cluster` |
| No fsync under `redb` | the power-loss test and both random tests |
| No check of the quorum | `a_leader_that_can_send_but_not_hear_is_replaced` |
| Answers before applying locally | 12 tests |

The random tests caught only three of the ten, so the scripted ones matter. Rule 5, the last sentence of rule 6, and
a ghost's *vote* (beyond a unit test) rested on the argument alone.
A [model checker](model-checking.md) has since covered the vote.

## Limits

- A new cluster needs all its voters. So does one that loses power as a whole, unless it is given `trust_disk`.
- A majority on intact disks can therefore be without a leader: [the runbook](../docs/runbook.md#when-restarted-replicas-wait-for-an-operator) lists the cases, and `wardround status` reports them.
  A node that waits at the gate serves no status, so the command asks each node's `/v1/recovery` whenever it finds no leader.
- A single voter has nobody to ask. It refuses to start on a damaged file, but cannot notice a wiped or old one.
- `changing-nodes.md` says how the gate finds the voters when they have changed.
