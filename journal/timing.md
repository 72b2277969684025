# One setting for a slow network, and fewer timers in the node

## The problem

An independent review counted about 140 time constants. Several were tuned to the election timeout by hand, and only comments said so.
Nothing could be changed for a slow network without a new build. The coordinator also polled its own state in sleep loops.

## Where the setting lives

The setting is the longest round trip that the alliance expects. An operator can measure that with `ping`, which is not true of an election timeout.

| Option | Why, or why not |
|---|---|
| A flag on each node and agent | Four hundred hospitals would each have to be told, and a forgotten flag would go unnoticed. |
| The replicated log, or the charter | The nodes need their timers to elect the leader that writes the log. A charter belongs to one study. |
| Timers that follow measured round trips | It needs no setting, but the parties would disagree just when the network is in trouble. It was not tried. |
| **`cluster.toml` in every kit, filled in by the root** | Every party has it before its first connection. A change needs an edit in each kit, so a node warns when a peer's value differs. |

[`Timing`](../crates/core/protocol/src/timing.rs) derives the timers that parties must agree on, and its tests state how they relate.
The replicated log does not depend on the messages, so it derives [its own](../crates/io/replica/src/timers.rs) from the same value, and a test of the coordinator compares the two.
The default of 100 ms gives the earlier values. It is also the least, because the timers allow for busy cores too.
The most is 1 s, so that a handover still fits in the 30 s that container platforms give a process to stop.

## A slow network

`scenarios/slow_network.toml` has round trips of 800 ms between all parties, 12 sites and two rounds. The leader is killed in the second.

| | First run | Second run, once the leader's waits followed the setting too |
|---|---|---|
| The default | No version in 7 minutes. Three rounds were aborted. | The cluster did not start in 2 minutes. |
| `round_trip_ms = 800` | Both versions in 88 s, with no abort. The leader's death stalled it for 12 s. | Both versions in 103 s, with no abort. The stall was 30 s, and we did not find out why it was longer. |

In both runs with the setting, the second version counted 10 of the 12 sites. The agent's own timers did not yet follow the setting.

## Events in place of polling

The coordinator had 42 named durations and has 17. The replicated log had 20 and has 5. Most of the rest became multiples of the round trip.
Tasks now wait on watch channels for the peers' reports, the round's batches, the list of nodes and the replica's status.
So storing and copying batches, waiting out an election, taking over a peer's share of the unmasking, and following a change of nodes have no interval of their own.

Four fixed ticks stay. The leader asks for a decision every 50 ms, because the deadlines are inside the conductor. The replica looks at its election timer every 20 ms.
The model store is compared with the log every second, and the log's size is checked four times a second. To turn the first two into deadlines, each would have to report its next one.

## Each heuristic, removed in turn

These were debug builds on 32 cores with a load of 150 to 190. Counts and virtual time can be trusted there, but small differences in seconds cannot.

| Heuristic | Judged by | With it | Without it | Decision |
|---|---|---|---|---|
| After a start, the leader waits for its sites before it judges keys and shares | `cold_restarts.toml`, two runs each | no abort, 47 s | one abort in each, 60 s | Kept |
| After a start, the leader takes all sites to be online | `cold_restarts.toml`, two runs each | no abort | no abort | **Removed** |
| | `power_cuts.toml`, two runs each | no abort; 138 and 136 updates counted | no abort; 138 and 134 | |
| | `cold_restarts.toml` with the kill at the quorum and 2 s of training, three runs each | all 96 counted | all 96 counted | |
| The throttle undoes a fall if the next answer is prompt | A test in virtual time, with one late answer every 3 s on a link with room | 35.0 s | 37.8 s | Kept |
| The leader rests after a costly look at the ledger | `fanout_tenth.toml` (300 sites), two runs each | 15.4 and 17.6 s of the nodes' CPU | 18.2 and 17.9 s | Not decided, so kept |
| Scratch files are given in waves | Not judged | | | Kept |
| A node rests between batches | Not judged | | | Kept |

Without both rules for a start, one run of `cold_restarts.toml` had four aborts. They were two mends of the same bug, and the later one is enough.
The leader's rest is meant for thousands of sites, so `fanout.toml` on a quiet machine should decide it.
The last two matter only with 80 MB uploads and a full disk or link. They need `flat_out.toml` on separate machines.
