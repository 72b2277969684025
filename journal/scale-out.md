# More nodes, more bytes a second

**The problem.** Twelve nodes carried only 1.9 times the bytes a second of three. The target is three times.

All figures are from a fleet ([how, and on what](../testing/sim/README.md#running-a-fleet)): `flat_out.toml` for five rounds on twelve 4-core nodes, with whole models and not compact steps. Each row adds to the one above,
and is one run. Rounds of one run differ by up to 3 s, and other changes landed between rows, so the smaller steps are suggestive and no more.

| Change | Commit | A round | Shares in to saved | Uploads at the emptiest and fullest node |
|---|---|---|---|---|
| The leader pulls every batch and strips alone; nodes pull the model from it | `d659ea2` | 19.7 s | 3.4 to 4.0 s | 14, 32 |
| Every node strips a range; the model goes down a chain | `65a164b` | 15.5 s | 1.7 to 1.9 s | 13, 34 |
| A site tries the next node when one is full | `e4a67c8` | 14.7 s | 1.4 to 2.3 s | 14, 31 |
| 30 hosts for the sites, not 16 | | 13.9 s | 1.5 to 1.9 s | 15, 33 |
| A node rests between batches | `45589a9` | 12.0 s | 1.0 to 1.1 s | 15, 33 |

Six nodes took 19.3 s at the fourth row. Three went from 37.5 s to 35.5 s between the first row and the last.

**Stripping by range.** The leader took in 80 MB for each node and expanded every mask. Now each node fetches a twelfth of every batch and expands a twelfth of every mask, so it moves 80 MB however many
nodes there are. The leader does a helper's part itself when the helper fails, is quiet or takes three times as long as it did, so nothing new can stall a round. Small jobs are not handed out.
Helpers learn nothing new, since the shares are in every node's log. The loser is the first row's commit. The two changes of that row were measured only together; the median download ended at 3.0 s, against 4.5.

**The chain.** The model is relayed before it is saved, while the majority writes it. That is safe because clients reach a file only through the ledger. A tree would have fewer hops, but each
node forwards bytes as they come, so hops cost little, and in a chain no node sends more than one copy. It was not tried.

**Resting.** Counters on the nodes showed copies of batches flowing at about 75 MB/s throughout, into links that take 330. A node now waits as long as its last batch took, provided that most of its
uploads are still coming. So an idle node adds no delay.

**Wrong guesses.**

- That the leader's work was the whole gap. It was 4 s of the 7 to be found.
- That the sites' machines were not a limit. Sixteen hosts each moved nearly as many bytes as a node.
- That moving on from a full node would even out the counts. It hardly did. Nodes differ in speed, and a site moves only after a hold of 2 s.

**Not tried.** Serving downloads a few at a time, so that the first sites upload while the last download. It would also keep thousands of downloads from delaying Raft's heartbeats, and is the next thing to do.

**The fleet.** We first meant each machine to play alone and the records to be merged. But dropouts are exact fractions of each round's invited sites, and the runner already decides them over a pipe.
So a host on another machine speaks the same lines over TCP, and there is one record from the start.

**Since release 0.3.0** only replicas take uploads and strip ranges, because [nothing can check an aggregator's sums](bugs/spoiled-sum.md).

**Since release 0.4.0** [aggregators take uploads again](aggregators-take-uploads.md), because commitments check their sums.
