# Runs on separate machines, one by one

[The page on separate machines](../testing/sim/README.md#running-a-fleet) has the newest figures, and says how to repeat these runs.

All on AMD EPYC virtual machines with 4 GiB a core, 2 ms apart. Their traffic goes through tunnels that use their own cores, so a 4-core node takes in only about 330 MB/s
and sends 700 to 1,000. Speeds differ by up to a factor of two between machines. [Another entry](scale-out.md) has the runs between the first design and this one.

## Random faults, each run on one machine

`wardround sim --random SEED --replicas 3` or `5`: 25 faults under load in each run, one or two runs at a time on 4 or 8 cores. Nearly half have five replicas.
A stall is `stalled_s` after a fault of the leader alone, in a cluster that was healthy. The target is 3 s.

| Commit | Faults | Violations | Death: median, longest | Pause | Partition | Accepted uploads resent after one node's fault |
|---|---|---|---|---|---|---|
| `5bac8e3` | 1,400 | 0 | 1.1, 1.7 s | 1.1, **3.4 s** | 1.1, 2.9 s | **22** |
| `3738adb` | 825 | 1 run, the recorder's error | 1.1, 1.6 s | 1.2, **3.0 s** | 1.1, 1.8 s | **1** |
| `aada75d` | 650 | 0 | 1.1, 1.6 s | 1.1, 2.5 s | 1.1, 2.1 s | 0 |
| `abc3e19` | 1,050 | 0 | 1.1, 2.4 s | 1.1, 2.6 s | 1.1, 1.8 s | 0 |
| `9d02fbd`, near enough | 375 | 0 | 1.0, 1.6 s; once 4.9 s, when the next fault froze both survivors | 1.1, 2.5 s | 1.0, 2.1 s | 0 |
| `c2bc5b1` | 1,000 | 0 | 1.1, **3.6 s** | 1.1, 1.9 s | 1.1, 2.3 s | 0 |

**In the last row, 3 of 125 deaths missed the target,** at 3.1, 3.3 and 3.6 s: seeds 30005 (five replicas, version 17), 30004 (three, 11) and 30038 (five, 5). Each time the leader was restarted
within 0.6 s. [The cause](bugs/first-bugs.md#a-leader-that-restarted-at-once-stalled-a-round-for-over-3-s) has since been mended. That row is seeds 30000 to 30039, two at a time on 4 cores.

Six runs of the second row had 9M parameters, so that every node stripped masks. [The bugs](bugs/first-bugs.md) that these found are fixed, the race behind the one resend too.
Three runs missed one site event each, and said so in `not_run`. One cause is fixed; a `delay_upload` whose sites never begin to upload is still missed.

`failover.toml` (400 sites on 8 cores) passed 15 runs of 15. The leader's death with 250 updates in stalled the round for 0.9 to 1.2 s, with no accepted upload resent. Its pause while unmasking
stalled it for 1.1 to 2.1 s, and **once for 4.0 s**, which we have not explained. Each run aborted one round, at the power loss of all nodes after the seal; batches have since been [stored before the seal](storing-before-the-seal.md).

## Real faults

`steady_load.toml`: 100 sites on two 8-core hosts, 1M parameters, three readers, 2-core nodes. Power losses dropped unsynced writes. Both runs had **no violation and no aborted round**.
The figure is the longest gap between two steps of a round while the fault lasted; a round takes about 2 s. Faults went to each node in turn, so some hit the leader.

| Fault | 3 replicas, 300 versions | 5 replicas, 180 versions |
|---|---|---|
| Power loss of one node | 1.6, 1.7, 1.0, 1.4 s | 1.0 s |
| Power loss of two of five | | 1.1, 1.1 s |
| Power loss of all | the outage, and 2.5 or 2.8 s; two uploads were voided | the outage, and 5.0 s |
| One-way partition of a minority from its peers | 1.3, 1.0 s | **3.7**, 0.9 s |
| The same, from the sites too | 2.8 s | 1.0 s |
| A machine destroyed, and replaced by an empty one 55 s later | 2.2 s | **3.9 s** |
| A disk filled | | 0.5 s; the node stopped with "the disk is full", and came back whole |
| One disk at 20 operations a second; all at 50; 40 ms of delay with 0.5% loss | passed, gap not measured | the same |

## More nodes

`flat_out.toml` (300 sites, 20M parameters, no training) for five rounds without a fault (four on three nodes at `c2bc5b1`), with three replicas and the rest aggregators. Nodes have 4 cores; the sites are on thirty 8-core hosts.
Bytes are the sites' downloads and uploads. Twelve nodes should carry three times the bytes a second of three.

| Seconds a round: mean (range), and GB/s | 3 nodes | 6 | 12 | 12 against 3 |
|---|---|---|---|---|
| First design, on 16 hosts, with clocks not yet set | 37.5 (34.9-40.6), 1.2 | | 19.7 (16.9-21.8), 2.2 | 1.9 |
| Whole models, `--set compact_steps=false` (`45589a9`) | 35.5 (33.4-36.8), 1.2 | | 12.0 (11.5-12.4), 3.6 | 2.96 |
| Defaults, where most downloads are half the size (near `9d02fbd`) | 33.7 (31.1-36.8), 1.1 | 20.0 (17.8-23.1), 1.9 at `abc3e19` | 13.2 (12.3-14.4), 2.8 | 2.5 |
| The same with 1,200 sites, for two rounds | 137 and 135, 1.2 | | 53 and 40, 3.5 | 2.9 (2.6 and 3.3) |
| **Defaults, with the memory budget and the throttle (`c2bc5b1`)** | 36.1 (33.5-40.2), 1.05 | | 13.7 (12.9-14.5), 2.8 | 2.6 |

**The target is missed:** narrowly with whole models or 1,200 sites, and by more with the defaults. About 4 to 6 s of a round do not shrink with more nodes: forming the cohort, the first downloads,
the last batch and the save. With 3,000 sites a round took about 100 s on twelve nodes and 347 s on three, but at different commits and settings.

Each figure is one run, and the last row had other machines, so its 4 to 7% longer rounds may be theirs. The throttle never slowed twelve nodes, and three saw late answers five times,
for a quarter of a second each. No node took more than 1.53 GB.

**A node killed at peak upload,** with 104 to 115 of 270 uploads in, and restarted 8 s later. These were further rounds of the last row's runs. Stalls count from the kill. There was no violation, and no accepted upload was resent.

| Killed | Stall | That version took |
|---|---|---|
| The leader of three nodes | 1.5 s | 42.6 s |
| The leader of twelve | 1.1 s | 12.8 s |
| An aggregator of twelve | 0.3 s | **39.1 s, with an aborted round** |

That round was lost before the kill. One site's request with its keys took 5.1 s, though the same node answered its polls promptly, so the cohort formed without it.
`flat_out` has no site to spare, and 269 uploads were one too few. [The list of bugs](bugs/first-bugs.md#one-request-for-keys-took-5-s) has a later look at that delay.

## Twenty studies

`twenty_studies.toml`: twenty studies of 100 sites, 1M parameters and a 30 s median save eight versions each, beside one of 300 sites and 20M parameters with a 120 s median. Three 8-core nodes serve five 8-core hosts, whose links are not shaped.
The leader was killed for 20 s, the next leader was paused for 10 s, and a follower was killed for 20 s. The target is 1.25 times the ideal for each small study.

| Run | Small studies: time over ideal | The large study | A node's peak memory |
|---|---|---|---|
| Small models upload one word for each parameter | 1.00 to 1.06 | 1.01 | 2.6 GB |
| They upload two, as they do now | 0.99 to 1.05 | 1.07 | 3.2 GB |

Neither run had a violation, an aborted round, a resent upload or an unexplained election. The ideal leaves out sites that drop after uploading, so a study can beat it.

## Ten thousand sites

`ten_thousand.toml`: 10,000 invited sites with 100,000 parameters and a 30 s median, on eight 8-core hosts that are 80 ms from three 8-core nodes. The leader was killed in round 2 with 2,500 uploads in, and restarted 10 s later.
This is one run of three versions, at `bd2f33c`.

| | Measured | Target |
|---|---|---|
| Time over the ideal | 1.16 (238 s against 204) | 1.25 |
| Stall at the leader's death | 1.8 s, and no accepted upload was resent | |
| Other elections | **2** | 0 |
| From the close to the saved version | 6.6 to 7.4 s | |
| A node's peak memory | 4.2 GB | |

There was no violation and no aborted round. Both further elections came early in round 3, when a leader that was only busy [stepped aside](../spec/architecture.md#a-node-that-half-works) after waits of 1.8 and 2.5 s. That round took no longer than the first.
Each node held about 12,900 connections, which is all that a limit of 20,000 open files allows it. So raise that limit for a study of this size.

## Headroom, and real speed

| Scenario | Nodes | A round | Last byte to saved | A node's peak memory |
|---|---|---|---|---|
| `many_sites.toml`: 3,000 sites, 20M | 12 | 96 and 104 s; 4.5 GB/s | 4.9 s | 2.9 GB |
| `large_model.toml`: 300 sites, 200M | 12 | 200 and 200 s; 2.2 GB/s | 15 and 16 s from the seal | 7.4 GB |
| `real_speed.toml`: ten-minute median, 10 to 200 Mbit/s, 80 ms | 3 | 1,222 s; the ideal is 1,235 | 6.3 s, or 0.5% | 1.2 GB |

None had a violation or an aborted round, and the largest relative error was 1.9e-4. The first two ran with `--set compact_steps=false --set spot_check_rate=0`, and the last with the first design.
It beats its ideal because the ideal leaves out sites that drop after uploading, which are counted all the same.

- At 200M only two uploads fit a node's staging memory, so a batch is copied for every one or two, and copies take much of the link.
- **Three such nodes finish a round of 3,000 sites, but the leader still changes.** At `c2bc5b1`, one round of `many_sites.toml` with the defaults took 347 s, with no violation, abort or voided upload.
  The cohort formed in 5.8 s. The leader changed twice in the first 90 s, and a node's memory peaked at **2.2 GB**. Before nodes [slowed their downloads](node-bounds.md#heartbeats),
  there were 18 elections and the cohort took 124 s; we stopped that run, in which an earlier run's sites were also still calling.
- A batch is kept on as many nodes as there are replicas that may fail, plus one, however many aggregators there are. Losing two neighbours of twelve at once makes their sites send again.
