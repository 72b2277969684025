# A node that half works steps aside

## The problem

We survived nodes that die, but a node counted as healthy for as long as its heartbeats arrived. An independent review found four faults of one node that each stopped or crippled the study
while a healthy majority ran, and every `/readyz` said ready:

| Fault | What it did |
|---|---|
| Nobody can connect to the leader | No version for two minutes, and seven aborted rounds. Heartbeats travel on the leader's connections, and proposals on the followers' |
| The leader's disk hangs | The round stood still for the whole 80 s |
| A follower of five reaches only the leader | It took its sites' uploads and could not copy them, so no round had its quorum |
| A follower's disk hangs | Rounds of 0.7 s took 11 s |

Our simulated nodes had been either well or dead. So the simulator first learned these faults and their relatives, and then we looked for one rule.

## The options

Only the last was built. The others were judged by reasoning.

| Option | Why not, or why |
|---|---|
| A check for each fault, as the review proposed them | Three mechanisms, and none for the next fault |
| A fixed limit on how long a write or a call may take, as CockroachDB has for disks | It must be long enough for the busiest healthy cluster, so it misses a node that is a hundred times slower. When all nodes are overloaded, all would stop |
| Let the peers vote a node out | The node must still act, since its sites talk only to it. And a node with bad links would accuse healthy peers |
| Stop the process | That takes its vote and its copies too, so a wrong verdict could cost the majority |
| **Each node compares its own waits with a majority's, and steps aside but goes on voting** | It asks only how late the work is and not why. Only a minority can be ten times later than a majority, and a wrong verdict costs a little time |

[The architecture](../spec/architecture.md#a-node-that-half-works) states the rule and its allowances. Three things had to change before a node with a hung disk could act on it:
audit lines are written outside the ledger's lock, reports no longer ask the file system for its free space, and the leader's permission to lead runs out unless it is renewed.

## What it costs, fault by fault

`bench/sick_nodes.py`: 36 sites with a quorum of 32, rounds of 0.9 to 1.8 s, default settings, and each fault for 120 s. The targets are no gap of over 10 s between versions, no aborted round, and 80% of the usual rate.
Each cell is one run's longest gap and its rate. The runs were at "cluster: stop hearing a revoked replica that is not voted out in time", three at a time on 8-core VMs.
Those machines were about 80% busy, and the usual rate comes from only 20 versions, so a rate is uncertain by some 20 points. That is why many are above 100%.

| Fault | Leader of 3 | Follower of 3 | Leader of 5 | Follower of 5 |
|---|---|---|---|---|
| `refuse_connections` | 4.8 s, 107% | 2.7 s, 124% | 4.6 s, 110% | 5.5 s, 102% |
| `drop_new_connections` | 2.4 s, 97% | 3.5 s, 104% | 2.8 s, 96% | 3.0 s, 96% |
| `block_outgoing` | 5.1 s, 109% | 4.6 s, 90% | 4.4 s, 99% | 4.7 s, 108% |
| `partition_from_followers` | 3.1 s, 101% | 6.6 s, 105% | 4.2 s, 127% | 4.2 s, 104% |
| `partition_from_sites` | 3.4 s, 114% | 3.7 s, 96% | 3.2 s, 82% | 3.5 s, 83% |
| `partition_one_way` | 1.9 s, 102% | 2.9 s, 139% | 2.8 s, 116% | 2.9 s, 99% |
| `hang_disk` | 4.4 s, 90% | 3.9 s, 98% | 4.1 s, 100% | 4.0 s, 115% |
| `hang_log` | 3.5 s, 107% | 3.7 s, 97% | 7.3 s, 107% | 3.2 s, 103% |
| `hang_audit` | 3.8 s, 135% | 4.0 s, 90% | 4.8 s, 110% | 3.8 s, 118% |
| `hang_models` | 5.9 s, 88% | **11.0 s**, 80% | 4.4 s, 108% | 4.5 s, 125% |
| `hang_batches` | 4.2 s, 101% | 3.1 s, 83% | 4.0 s, 121% | 8.6 s, 102% |
| `hang_shares` | 5.0 s, 115% | 3.9 s, 104% | 3.7 s, 91% | 4.0 s, **77%** |
| `slow_100` | 4.3 s, 99% | 6.6 s, 89% | 4.0 s, 97% | 3.5 s, 101% |
| `slow_30` | 2.8 s, **61%** | 4.8 s, 85% | 3.6 s, 105% | 4.8 s, 102% |
| `slow_10` | 4.4 s, **68%** | 4.6 s, **60%** | 4.2 s, **71%** | 4.2 s, **75%** |
| `slow_3` | 2.7 s, 98% | 4.0 s, 92% | 3.7 s, 81% | 2.9 s, 120% |

No run had an aborted round, a broken promise or an election that its fault did not explain. No node that was three or ten times slower stepped aside, and none when all were slow.
Two of five with hung disks gave 7.2 s and 100%. The misses are in bold:

- **Between three and a hundred times slower, a node can cost up to 40% of the rate.** Its syncs take tens of milliseconds, which is about the allowance of a cluster that declares round trips of 100 ms, so it stays or steps aside late.
  We suppose that each of a round's ten or so steps through the log then waits for the sites that poll the slow node. We left this: a smaller allowance would put ordinary disks aside, and in rounds of minutes the cost is a second.
- **The gap of 11 s** came three versions after the node had stepped aside. Two rounds in a row had been drawn for spot checks, and the next round waited 9 s for 72 proofs on a busy machine.
  For a while the benchmark turned spot checks off. That made it less strict, so they are on again.
- **The 77%** is within the noise above. We did not look into it.

We repeated the main cases in the same way at `6c7a44e`, after the new encoding and [the change to heartbeats](#the-healthy-case). All 18 met every target.

| Fault | Leader of 3 | Follower of 3 | Leader of 5 | Follower of 5 |
|---|---|---|---|---|
| `refuse_connections` | 4.8 s, 118% | 5.0 s, 98% | 4.7 s, 91% | 3.0 s, 113% |
| `partition_from_followers` | | 3.2 s, 92% | | 3.4 s, 89% |
| `hang_disk` | 4.2 s, 107% | 3.9 s, 112% | 4.7 s, 102% | 3.7 s, 95% |
| `slow_100` | 4.4 s, 86% | 6.6 s, 106% | 4.5 s, 93% | 4.4 s, 100% |
| `slow_3` | 2.3 s, 89% | 4.9 s, 80% | 4.1 s, 107% | 4.0 s, 88% |

## On separate machines

`bench/sick_machines.py` with `scenarios/sick_machines.toml`: one 2-core VM for each node, and the sites on another. The faults are real routing rules and real clocks. Rounds take 1.1 to 1.4 s.

| Fault, for 120 s | 3 replicas: longest gap, rate | 5 replicas |
|---|---|---|
| The leader takes no connections | 6.6 s, 92% | 4.7 s, 85% |
| A follower takes no connections | 2.4 s, 92% | 4.5 s, 98% |
| A follower reaches only the leader | 3.0 s, 98% | 4.4 s, 97% |
| The leader cannot connect | 4.3 s, 99% | 4.5 s, 114% |
| The leader's clock is 24 hours ahead | 5.9 s, 93% | 2.5 s, 100% |
| A follower's clock is 25 hours behind | 5.3 s, 86% | 2.6 s, 98% |
| All clocks are 25 hours ahead, for 10 s | the next version 2.3 s after they were put right | 2.4 s |

Each run saved 1,000 versions with no aborted round and no unexplained election. In each network fault the node's `/readyz` named it and the late calls, except for the follower of three that reaches only the leader,
which can still do its work and stayed. No wrong clock made a node step aside.

The promise checker first failed both runs, for two reasons:

- `one_log.dated` named the lines that were written while all clocks were wrong. The checker allows for that if the record says by how much, and `wardround fleet fault` had no way to say it. It now has `--hours`.
  With the hours added to the same records, the run of three keeps every promise.
- The run of five still breaks `versions.saved_first` 24 times, from the first version with the leader's clock wrong. That rule compares a line's date with a reader's clock, and the differences that we looked at were 3 ms or less.
  We had not set these machines' clocks to within a millisecond, as [the guide](../testing/sim/README.md#running-a-fleet) demands, and an overruled node goes by its peers' clocks. We did not repeat the run.

## The healthy case

A node that is only busy must keep its place. In none of the runs below did a node step aside, but the first `fanout.toml` had an election that no fault explains.

On one 8-core VM, that scenario's 3,000 sites keep up to 1,000 threads waiting for a core. We timed the waits. A thread that only slept was hardly ever 0.3 s late. But readers of the ledger waited up to 2.7 s for its lock,
whose holders had lost their core, and the node's main runtime was as late. (The longest of those waits came with two such runs on one VM.) A heartbeat needed both: the lock to be admitted, and that runtime to drive its connection.
Connections between nodes now have threads of their own. Only Raft's requests are handled there, and they are admitted without the ledger.

| Scenario | Where | Runs with an unexplained election |
|---|---|---|
| `fanout.toml`, before that change | All on one 8-core VM | 2 of 3 |
| `fanout.toml`, after it | The same | **1 of 3** |
| `fanout.toml`, after it | Three nodes and three hosts for the sites, on 8 cores each | 0 of 1 |
| `larkspur.toml` without its fault, which a fleet cannot play | The same | 0 of 1 |

**So the target is missed when the nodes share eight cores with 3,000 sites.** Three runs are too few to show that the change helped, and we have not found the remaining cause. Each such election came about 11 to 23 s into the first round, and none cost a round.
One suspect is that a leader sends no heartbeat until the one before is answered, and that the answer waits behind the follower's other work.

Both runs on separate machines also failed a rule of the checker that compares times from different hosts: `holders.confirmed_first` by about 10 ms, and `versions.node_goes_forward` by 14 ms. We then measured those hosts' clocks to be 79 ms apart.

## A path that drops large packets

[A review](sick-nodes-review.md#what-is-not-mended) found that such a path between the sites and one node held the study for 30 s. The poll is a site's failure detector, and polls are small, so they went on working.

| Option | Why not, or why |
|---|---|
| `TCP_USER_TIMEOUT` | It sees only what the site sends, so a download would still hang |
| A large probe on a new connection, when a request has been quiet for long | Thousands of sites would shake hands with a node just when it is overloaded |
| **Pad a poll every 2 s, and every probe, to a full packet in both directions** | The poll then fails as on a dead node, and all that follows was there already. Routers pad their hello packets for this reason |

Only the last was built. It costs a site at most 6 kbit/s each way, and a tenth of that when polls are held for 20 s. With such holds a site needs up to 40 s to notice, but it usually does so while it is still training.

We could not at first repeat the fault: with rounds of a second, five runs of the old code all met the targets. We suppose that a poll then soon meets a large answer or a new connection by chance.
With 3 s of training it came every time. These are four runs each of `bench/sick_processes.py 3:leader:small_packets_sites` and `3:follower:small_packets_sites`, with `--training 3` and a model of 250,000 values. A usual round took 4.2 s.

| | Longest gap | Rate |
|---|---|---|
| Before | 37, 60, 63 and 63 s | 49%, 0%, 0% and 0% |
| With padding | 4.3, 4.8, 5.7 and 5.9 s | 105% to 111% |

## A keener rule, which we did not take

A node that is ten times slower still costs too much. We tried a rule with a quarter of each allowance, and a margin of four in place of ten. These are single runs of `bench/sick_nodes.py --seconds 60`, three at a time on an 8-core VM.

| Case | The present rule | The keener rule |
|---|---|---|
| `3:leader:slow_10` | 55% of the rate | 87%, and it steps aside for its disk |
| `3:follower:slow_10` | 68% | 113%, likewise |
| `slow_3` in three places, `3:all:slow_30`, and two healthy studies that filled the VM | | Nobody steps aside |

So it meets the target. But it would put a node aside for good whose disk takes 13 ms to sync while its peers' take 3 ms, and ordinary cloud disks differ that much. That node would raise alerts and serve no site, to save a second in rounds of ten minutes.
An allowance that shrinks only while rounds are short might get both. We did not build it.
