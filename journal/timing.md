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
The leader's tick and the model store's [have since gone](#the-second-pass-eleven-timers-and-a-leader-that-sleeps).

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
The last two matter only with 80 MB uploads and a full disk or link. They need `flat_out.toml` on separate machines. All three [have since been judged](heuristics.md#the-second-experiment).

## The second pass: eleven timers, and a leader that sleeps

A later review found that the first pass had derived the timers, but had hardly made them fewer. Any file could write `round_trips(20)`, and many did.

### The leader

| Option | Why not, or why |
|---|---|
| Each rule also returns its deadline | Every wait would be stated twice, and the two could drift apart |
| Wake at every peer's report, five times a second | That is the tick again, and it grows with the number of nodes |
| **Each rule compares its time through an alarm, which notes the nearest limit that has not been reached** | A rule reads as before, and cannot forget its deadline |

Only the last was built. The rig of the ledger's tests still looks every 100 ms, and fails if a decision comes before the time that the scheduler gave. So every test of a wait also tests its alarm.
Beside the alarm, the leader wakes when the ledger changes, when a site comes online or gets further, when a site's time online runs out, and when the peers' batches change.

**It still looks once a second**, in place of twenty times. Nothing announces that the wall clock has jumped past a signed deadline, and a process can tell that it was frozen only by expecting to wake.
A gap of over two seconds between looks now counts as no time at all, where it used to count as half a second.

### The timers

[`Timing`](../crates/core/protocol/src/timing.rs) has eleven timers, and its way to make another multiple is private. Five waits that must keep a distance from another party's timer are now written as that relation,
such as `suspicion - new_connection`. The agent's own table of ten timers is gone.

| Timer | Round trips | What it replaced |
|---|--:|---|
| `retry_pause` | 1 | Also the pause after a failed proposal, and a trial's looks |
| `report_interval` | 2 | Also the sign of a full link, the wait before a second peer is asked, and two intervals of looks |
| `new_connection` | 3 | The least grace after the box, and the least gaps between two renewals and two requests for the list of nodes |
| `prompt_answer` | 5 | Five multiples, and the refresh of the dashboard and of `status --watch` |
| `suspicion` | 10 | Also a site's allowance, a stalled upload, the first pause after a refusal, and three checks that ran once a second |
| `election` | 15 | Also the dashboard's wait for a node's health |
| `delayed_answer` | 20 | The handover, reconnection, four other multiples, and three timeouts of the dashboard and of `status` |
| `failover` | 30 | A site's move, a lost batch, and the patience with a sick node |
| `silence` | 50 | Also two timeouts of commands and the dashboard |
| `outage` | 100 | Five multiples, the longest backoff, and the dashboard's two times for trouble to last |
| `give_up` | 300 | A dead connection, and a command's timeout |

At the default, nearly all lengths are as before. The dashboard now raises an alarm after 10 s and not 8 s. The merging also mended a fault: the dashboard and `status` gave a node 1.5 or 2 s on any network,
which is less than one new connection takes at 800 ms.

The price is that two waits with one timer can no longer be tuned apart. We kept a constant where its length has nothing to do with the network, as for certificates, trainers, the throttle and the limits against floods.

| `scripts/count.py` | Before (`a00fa4a9`) | After (`3efa9c34`) |
|---|--:|--:|
| Named time constants | 74 | 47 |
| Other literal durations | 23 | 22 |
| Multiples of the round trip | 52 | 22 |
| Sleeps in the coordinator | 37 | 33 |

The script now also counts the replicated log's multiples, which are half of the 22, and no longer takes one module of tests for product code. Without those corrections the first three rows were 74, 25 and 37, and are 47, 24 and 11.

### The sleeps that remain

A pending `cluster move` now waits until the node's reports stop, and a change of nodes until the reports say that the newcomer is ready. A stopping node, the time given to a revoked replica, an aggregator's wish for a vote,
the log of audit lines, the check of the model store and a full pool of connections also wait for the change that concerns them. The count fell little, because most of these still pause after a try that failed.

About half of the coordinator's sleeps are such pauses. The others pace a measurement, such as reports and echoes, or a rest. Two loops still poll:

- A change of nodes asks again for its peers' lists of files, since reports do not carry those. The first look usually settles it.
- A node that rests between batches looks five times a second whether sites are still training. Each look goes through all sites, so waking at each site's progress would cost more.

The replicated log also keeps its two ticks, for the election timer and for the log's size.

### Did anything get worse?

These runs were on 8-core VMs. Seeds 0 to 1999 pass before and after, in 114,211 and 114,653 virtual seconds, with 2,887 and 2,950 aborted rounds. Seeds 2000 to 5999 pass too.

We ran 24 scenarios once before and once after, most of them side by side. The later build also had other changes of that day. All passed, with the same number of aborts, and none took more than 7% longer.

| Scenario | Before | After |
|---|--:|--:|
| `small_rounds` | 11.1 s | 9.5 s |
| `leader_deaths` | 94 s | 85 s |
| `leader_restarts` | 80 s | 77 s |
| `frozen_nodes` | 70 s | 69 s |
| `cold_restarts` | 36 s | 39 s |
| `slow_network` | 90 s | 88 s |

One small difference may be real. In three more pairs of `fanout_tenth.toml`, the study took 2% less time and counted 0.42 to 0.46 of the records, against 0.44 to 0.47. `frozen_nodes` counted 0.89 against 0.92.
The leader used to close a round up to 50 ms after its rule said so, and we suppose that a few uploads arrived in that time.
