# The benchmark, run by run

[The page on targets](targets.md) has the verdicts. This entry has the single runs of the release, and then two older series.

## Release 0.2.0

These are all the runs that we made of commit `7dc2ca0` for its targets, in their order. Each is `wardround sim scenarios/NAME.toml --report r.json`, with a release build of the commit that the column names.
No run broke a promise.

### On 32 idle cores

The three commits took turns, with no warm-up, on a virtual machine that ran nothing else. Its memory was touched beforehand. The host kept the cores waiting for 6 to 31 s in each series of scenarios, which is little.

| `flat_out` | `7dc2ca0` | `875819e` | `dfb7a2d` |
|---|---|---|---|
| Time, s | 43.5, 39.4, 38.8 | 32.3, 33.0, 33.1 | 34.9, 33.0, 35.2 |
| From the last upload to the saved version, mean in s | 1.70, 1.50, 1.44 | 0.88, 0.86, 0.92 | 1.63, 1.53, 1.59 |
| The nodes' CPU time, s | 310, 282, 279 | 315, 324, 326 | 281, 273, 296 |
| Of which unmasking, s | 35, 34, 34 | 31, 33, 32 | 37, 37, 38 |
| The nodes' disk writes, MB | 2,581; 2,426; 2,410 | 1,089; 1,070; 1,048 | 1,295; 1,257; 1,193 |
| A node's peak memory, MB | 1,286; 1,275; 1,275 | 1,463; 1,440; 1,484 | 2,070; 2,118; 2,092 |
| A site's CPU time a round, s | 0.81, 0.74, 0.75 | 0.65, 0.68, 0.67 | 0.82, 0.78, 0.82 |
| A site's peak memory, MB | 203, 202, 203 | 196, 196, 196 | 188, 189, 187 |
| A site's upload, MB | 80.04, 80.04, 80.04 | 80.03, 80.03, 80.03 | 80.03, 80.03, 80.03 |
| Aborted rounds | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Unexplained elections | 0, 0, 0 | not reported | not reported |

| `larkspur` | `7dc2ca0` | `875819e` | `dfb7a2d` |
|---|---|---|---|
| Time, s | 72.2, 72.9, 73.9 | 65.9, 65.2, 66.1 | 72.5, 71.1, 72.2 |
| Time over the ideal | 1.392, 1.407, 1.350 | 1.304, 1.230, 1.258 | 1.383, 1.359, 1.364 |
| From the last upload to the saved version, mean in s | 2.41, 2.41, 2.48 | 1.49, 1.48, 1.49 | 2.06, 1.94, 1.97 |
| Updates counted in all | 815, 810, 801 | 800, 802, 800 | 800, 800, 800 |
| Share of the records counted | 0.592, 0.641, 0.559 | not reported | not reported |
| The nodes' CPU time, s | 462, 475, 455 | 476, 456, 458 | 489, 469, 474 |
| A node's peak memory, MB | 1,346; 1,349; 1,342 | 1,459; 1,446; 1,435 | 2,213; 2,087; 2,125 |
| A site's CPU time a round, s | 0.78, 0.79, 0.75 | 0.68, 0.64, 0.64 | 0.78, 0.71, 0.73 |
| A site's upload, MB | 81.18, 81.27, 81.05 | 80.13, 80.08, 80.13 | 80.14, 80.24, 80.22 |
| Aborted rounds | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Unexplained elections | 0, 0, 0 | not reported | not reported |

With `--set inclusion=0`, which closes each round at its quorum, `7dc2ca0` took 1.395, 1.353, 1.349 times the ideal, and counted 0.59, 0.60, 0.54 of the records.

| `fanout` | `7dc2ca0` | `875819e` | `dfb7a2d` |
|---|---|---|---|
| Time, s | 31.8, 30.8, 32.4 | 36.9, 34.3, 33.0 | 37.9, 34.8, 35.0 |
| Time over the ideal | 1.211, 1.153, 1.212 | 1.370, 1.294, 1.242 | 1.432, 1.298, 1.320 |
| Updates counted in all | 6,116; 6,034; 6,134 | 6,231; 6,074; 6,018 | 6,335; 6,197; 6,227 |
| The nodes' CPU time, s | 112, 103, 109 | 140, 125, 117 | 82, 73, 68 |
| The nodes' disk writes, MB | 672, 675, 678 | 819, 823, 818 | 1,169; 1,383; 1,693 |
| A node's peak memory, MB | 1,286; 1,272; 1,320 | 1,459; 1,280; 1,201 | 1,581; 1,582; 1,419 |
| Aborted rounds | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Unexplained elections | 0, 0, 1 | not reported | not reported |

| `small_rounds` | `7dc2ca0` | `875819e` | `dfb7a2d` |
|---|---|---|---|
| Versions a second | 7.8, 10.2, 10.0 | 9.6, 8.6, 10.2 | 9.5, 10.6, 10.7 |
| Updates counted in all | 1,440; 1,440; 1,440 | 1,440; 1,440; 1,440 | 1,397; 1,387; 1,355 |
| The nodes' CPU time, s | 22, 20, 19 | 21, 21, 20 | 18, 16, 16 |
| The nodes' disk writes, MB | 136, 132, 131 | 263, 273, 266 | 269, 247, 232 |
| Aborted rounds | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

Nearly half of the runs of `small_rounds` draw a spot check, which [costs about a second](small-rounds.md#the-figures).

### Slow sites

`time_boxed` ran on another 32-core machine, in turn with both older commits. **Other work loaded that machine heavily during the first run of each commit,** so the verdicts leave those out. Some of it lasted into the second run of `7dc2ca0`.

| `time_boxed` | `7dc2ca0` | `7d6f251` | `875819e` |
|---|---|---|---|
| Time, s | 125.6, 93.3, 100.1 | 96.6, 77.0, 77.1 | 77.2, 73.7, 77.8 |
| Versions an hour | 573, 772, 719 | 745, 934, 933 | 933, 977, 925 |
| Updates counted in all | 5,460; 5,445; 5,428 | 4,600; 5,416; 5,408 | 5,166; 5,466; 5,353 |
| Share of the records counted | 0.993, 0.990, 0.988 | not reported | not reported |
| Training kept | 0.79, 0.79, 0.79 | not reported | not reported |
| The nodes' CPU time, s | 114, 140, 167 | 80, 128, 129 | 93, 102, 118 |
| The nodes' disk writes, MB | 673, 699, 711 | 1,870; 6,318; 6,543 | 2,408; 2,193; 2,128 |
| Share of the invitations counted: city, rural | 0.915, 0.895; 0.916, 0.883; 0.917, 0.867 | 0.913, 0.330; 0.915, 0.865; 0.916, 0.857 | 0.917, 0.694; 0.913, 0.904; 0.914, 0.826 |

`long_tail` ran in turn with `7d6f251` on one 8-core VM.

| `long_tail` | `7dc2ca0` | `7d6f251` |
|---|---|---|
| Time, s | 182.0, 196.2, 183.8 | 168.1, 168.2, 164.5 |
| Versions an hour | 396, 367, 392 | 428, 428, 438 |
| Updates counted in all | 4,095; 4,109; 4,098 | 4,005; 4,001; 4,003 |
| Share of the records counted | 0.489, 0.524, 0.505 | not reported |
| The nodes' CPU time, s | 164, 157, 168 | 139, 146, 144 |
| The nodes' disk writes, MB | 683, 664, 685 | 1,895; 1,832; 1,856 |
| Share of the invitations counted: city, rural | 0.699, 0.633; 0.703, 0.630; 0.699, 0.636 | 0.674, 0.648; 0.677, 0.636; 0.675, 0.642 |

### Small scenarios

No older commit ran beside these. The first two had an 8-core VM to themselves. The others shared a 6-core VM, up to four at a time, which may have lengthened them a little.

| Scenario | Time, s | Over the ideal | Aborted rounds | Records counted | Notes |
|---|---|---|---|---|---|
| `failover` | 36.3, 35.1, 31.9 | 2.20, 2.07, 1.90 | 0, 0, 0 | 0.961, 0.947, 0.935 | The leader's death stalled a round for 1.0 to 1.1 s, and the power loss of all nodes for 4.7 to 4.8 s |
| `hostile` | 28.0, 27.0, 26.7 | 2.98, 3.04, 3.01 | 2, 2, 2 | 0.914, 0.876, 0.926 | Four sites were convicted in each run |
| `small_consortium`, seeds 41 to 45 | 380.6, 280.0, 298.0, 319.0, 403.1 | 3.91, 2.58, 2.39, 2.19, 3.78 | 2, 1, 1, 1, 2 | 0.925, 0.909, 0.920, 0.918, 0.881 | Every abort was for too few uploads |
| `unusual_sites`, seeds 64 to 68 | 23.8, 24.2, 25.0, 24.2, 23.9 | 1.34, 1.34, 1.38, 1.35, 1.32 | 0, 0, 0, 0, 0 | 0.991, 0.987, 0.990, 0.996, 0.993 | Nobody was clipped |
| `big_hospitals` | 85.2, 85.6, 84.7 | 1.46, 1.46, 1.45 | 0, 0, 0 | 0.977, 0.977, 0.977 | The three largest were counted in 1, 1 and 0.92 of the rounds |
| `crowded_links` | 173.6, 174.3, 172.9 | 0.73, 0.73, 0.73 | 0, 0, 0 | 1.000, 1.000, 1.000 | 0.820, 0.819, 0.818 of the training was kept |
| `short_outages` | 127.8, 125.8, 126.3 | 1.83, 1.80, 1.81 | 0, 0, 0 | 0.978, 0.983, 0.983 | No training was lost |
| `blinking_links` | 163.7, 164.1, 163.9 | 0.81, 0.81, 0.81 | 0, 0, 0 | 1.000, 1.000, 1.000 | All 50 sites were in every round |
| The same without its outages | 164.0, 163.7, 163.7 | 0.81, 0.81, 0.81 | 0, 0, 0 | 1.000, 1.000, 1.000 |  |
| `brief_dropouts` | 171.4, 171.7, 165.4 | 1.72, 1.73, 1.66 | 0, 0, 0 | 0.920, 0.926, 0.919 |  |

### At real speed

This is one run of `real_rush.toml` with its own seed, [played with `bench/leader_dies.py`](../testing/sim/README.md#running-a-fleet). The nodes were three 3-core VMs limited to 1 Gbit/s, and the sites were on three 7-core VMs.
The leader was killed in round 3, with 160 uploads in, and the next one led 1.2 s later. No round was aborted.

| | Version 1 | Version 2 | Version 3 |
|---|---|---|---|
| Time, s | 608.5 | 609.8 | 618.9 |
| Sites counted, of 273 that did not drop | 273 | 273 | 273 |
| Training kept | 0.841 | 0.873 | 0.864 |
| From the last upload to the saved version, s | 6.7 | 8.1 | 5.0 |

The whole run kept 0.860 of the training. Of their invitations, urban sites were counted in 0.923, towns in 0.898, rural sites in 0.924 and sites on satellite links in 0.851.
A round cost the nodes 247 CPU-seconds and 18 GB of disk writes, and no node took more than 1.4 GB of memory.

**The leader also changed three times with no fault,** once in the first minute of each round. The report names six times that a node stepped aside, because calls between nodes had waited 1.1 to 4.9 s. Those in the nodes' logs were also in a round's first minute.
That is when the downloads fill the nodes' links, as in [the runs with 3,000 sites](large-uploads.md#three-thousand-sites). It cost no site and no round. [The three runs of `e67cded`](time-box.md#the-results) had one such election between them, so this may have got worse. It is not mended.

## An older run of `make bench`

This is the last run of the whole of `make bench`, at commit `c2bc5b1`, which "now" means below.

Quorum, colluders, accuracy and fsync are the same in every figure here.
They are of commit `c2bc5b1`, on 32 virtual AMD EPYC cores that ran nothing else: three runs, alternated with [the first version](first-version.md).
**The host was busy during the first two pairs,** and kept the cores waiting for 6 to 25 times as long as in the third. All three are given, in order.
The next change of the encoding made full-size runs [4 to 8% slower](votes-first.md#on-an-idle-machine), and [later runs](#later-runs) followed.

### Targets

A run's *ideal* is [a yardstick](../testing/sim/README.md#the-report) worked out from the scenario, and not a lower bound. The system can beat it, so "wall over ideal" understates the time that is lost.

| What | Target | Now | First version | Ratio of medians | |
|---|---|---|---|---|---|
| A round of `flat_out`, s | twice that run's floor: 11.8, 13.6, 12.2 | 12.0, 14.5, 10.5 | 15.1, 12.6, 11.8 | 0.95 | met in the quiet run only |
| Last upload to saved, s | 2.3 | 1.00, 1.36, 0.88 | 2.97, 1.94, 1.63 | 0.52 | met |
| its CPU time, s | Flower: 232 to 343 | 11.2, 13.0, 10.6 | 36.1, 17.4, 12.7 | 0.64 | |
| Nodes' CPU time a round, s | | 111, 116, 103 | 126, 100, 93 | 1.10 | |
| `larkspur`, wall over ideal | 1.25 | 1.285, 1.332, 1.259 | 1.481, 1.440, 1.388 | 0.89 | **missed** |
| its worst round over ideal, s | 5 | 4.5, 5.1, 3.7 | 6.6, 6.1, 5.7 | 0.73 | met in two runs |
| A node's memory in those two, MB | 2,000 | 1,459, 1,446, 1,479 | 2,136, 2,190, 2,142 | 0.68 | met |
| with 250 slow uploads | 2,000; bounded scratch | 1,087, 1,123, 1,098; at most 6.2 GB | | | met |
| Disk writes over bytes uploaded, before [storing the last batches](storing-before-the-seal.md) added 0.022 | 0.1 | 0.016, 0.016, 0.017 | 0.019, 0.018, 0.016 | 0.88 | met |
| with 250 slow uploads | 0.1 | 0.99, 0.99, 1.00 | | | **missed** |
| A site's CPU time a round, s | 0.6 | 0.70, 0.71, 0.65 | 0.90, 0.87, 0.85 | 0.80 | **missed** |
| A site's memory, MB | 300 | 196 in each | 188 or 189 | 1.04 | met |
| A site's upload, MB | 80.8 | 80.03 | 80.03 | 1.00 | met |
| Stripping with 300 and 1,000 of 3,000 absent, s | linear | 7.0, 6.9, 6.8 and 16.3, 15.0, 15.5 | | | met |
| `fanout`, CPU over a tenth's | 15 | 5.6, 5.5, 6.1 | | | met |
| `small_rounds`, versions a second | 10 | 7.8, 7.7, 8.6 | 9.5, 7.1, 9.7 | 0.82 | **missed** |

The first version had no inquest, so it did not project every upload, and it did not attribute bad shares. It was not run where its column is empty.

On a quiet host, `388f3b0` gave rounds of 10.7, 9.9 and 10.2 s in `flat_out`; 1.263, 1.252 and 1.274 in `larkspur`, whose worst round was 4.1 s over; and 8.8, 9.4 and 10.3 small versions a second.
Only four small fixes follow that commit. Under [fifty full-size rounds of faults](long-runs.md) a node's memory stays under 2 GB too.

### The misses

The nodes' CPU time was to fall to 0.7 of commit `875819e` at full speed, and to 0.4 at real speed. It is at 1.0 and 0.9, and [the journal](real-speed-cost.md) says where it goes.

The rule that [closes a round](../spec/scheduling.md) has changed since these runs, and now counts more records for more time. [The journal](closing-rule.md#the-targets) compares it with `7d6f251` in seven scenarios.
It misses its targets for time in `larkspur`, `brief_dropouts`, `time_boxed` and, narrowly, `long_tail`. The figures for `larkspur` on this page are of rounds that closed at about their quorum.

- **`larkspur`** loses about 3.4 s a round: 1.5 s while 300 sites download on the same 32 cores (2.4 s in the first round, which fetches whole models), 0.5 s to mask and send the last update, and 1.4 s from there to the save.
  `bench/phases.py` shows this for any kept run. Its training is sped up 100 times, and these costs are not.
  The leader's death stalls it for 1.0 to 1.4 s.
- **Slow uploads** cannot meet both limits. 250 unfinished uploads are 20 GB that must be somewhere, since none may enter a sum before its hash checks. We keep to the memory limit, and write each once to a scratch file, never synced.
  Scratch space is at most one upload for each site in the cohort. That round took 1.20 times its ideal.
- **A site's CPU time** here includes the simulator's share, such as making the update, on cores that are all busy. [The agent alone](site-agent.md) is measured separately.
- **Small rounds** have no fixed sleep, but each is about ten steps in a row through the log, with signatures and fsyncs. They made 9.0 to 10.6 versions a second until the inquest, the attribution of bad shares and stripping on every node
  were added. We have not yet found which of these costs the difference, or what slowed the worst run.

### Worse runs

- On two occasions, the first full-size round on a freshly started virtual machine was far slower: 25.5 s, and 46.4 s with an abort. We suspect that the host had not yet backed its memory. For the table, memory was touched beforehand.
- Beside other work, at a load of about 200, a round of `flat_out` took 30 to 68 s.

## Later runs

These are single scenarios on the 32-core machine, after the encoding and the closing rule had changed. Commit `363f769` mended [a slowdown of downloads](closing-rule.md#the-targets).

| | `flat_out`, three rounds | `larkspur`, over its ideal |
|---|---|---|
| An older commit, alternating with the next row | 31 to 44 s at `875819e` | 1.28 to 1.31 at `7d6f251` |
| Before that mend | [49 to 50 s](real-speed-cost.md#the-results) | [1.63 to 1.72](closing-rule.md#the-targets) |
| After it, at `9112b16`, on a busy host | 47 s | 1.66 and 1.38 |
| After it, at `3916070` | not run | 1.37, 1.32 and 1.32 |

The runs of `9112b16` could not confirm the mend. The host kept the cores waiting for 151 and 353 s in two of them, where 5 s is usual, and `7d6f251` did not run beside them.

We therefore alternated `7d6f251` and `3916070` on an otherwise idle 32-core machine, with no warm-up. These are all six runs of `wardround sim scenarios/larkspur.toml --report r.json`, in their order.
None broke a promise or aborted a round.

| | 1: `7d6f251` | 2: `3916070` | 3: `7d6f251` | 4: `3916070` | 5: `7d6f251` | 6: `3916070` |
|---|---|---|---|---|---|---|
| Time taken, s | 76.0 | 75.1 | 66.1 | 69.4 | 67.7 | 69.6 |
| Ideal, s | 56.0 | 54.9 | 51.9 | 52.5 | 52.9 | 52.7 |
| **Time over ideal** | **1.357** | **1.370** | **1.274** | **1.321** | **1.281** | **1.320** |
| Each version, s | 21.4, 19.0, 17.7, 17.8 | 20.3, 19.6, 17.2, 18.1 | 16.2, 17.5, 15.8, 16.6 | 17.5, 18.8, 16.4, 16.6 | 16.1, 19.2, 15.9, 16.6 | 17.4, 18.8, 16.2, 17.1 |
| Last upload to saved, s | 1.9, 2.2, 2.1, 2.3 | 2.3, 2.3, 2.1, 2.7 | 1.6, 1.7, 1.6, 1.6 | 2.1, 1.8, 2.0, 2.1 | 1.7, 1.7, 1.7, 1.8 | 2.1, 2.0, 2.0, 2.1 |
| Sites counted | 200, 200, 200, 201 | 204, 201, 201, 205 | 200, 200, 200, 200 | 207, 201, 200, 200 | 200, 200, 200, 200 | 201, 201, 201, 201 |
| Share of the records counted | not reported | 0.48, 0.49, 0.72, 0.49 | not reported | 0.49, 0.67, 0.75, 0.47 | not reported | 0.63, 0.52, 0.74, 0.49 |
| The nodes' CPU time, s | 514 | 510 | 465 | 463 | 480 | 465 |
| A node's peak memory, MB | 1,378 | 1,414 | 1,380 | 1,403 | 1,363 | 1,424 |
| A site's CPU time a round, s | 0.89 | 0.85 | 0.66 | 0.77 | 0.68 | 0.76 |
| A site's upload a round, MB | 80.21 | 80.93 | 80.20 | 81.12 | 80.18 | 81.29 |
| Time that the host kept the cores waiting, s | 31 | 39 | 5 | 6 | 50 | 9 |

**Most of the slowdown is gone, but all three runs still miss the target of 1.3.** The median is 1.32 against 1.28. That lies within the range of `7d6f251`, but the newer commit's ratio is 1 to 4% higher in each pair.
Much of the difference comes after the last upload, where it takes about 0.3 s longer a round. Other commits lie between `73e8a37` and `3916070`, so these runs do not isolate the mend.

They do not show that more records are counted, either. The means of the four versions are 0.54, 0.59 and 0.59, and `7d6f251` counted [0.56 to 0.58](closing-rule.md#the-targets) in earlier runs.
A site's upload is above the 80.8 MB that we allow in `flat_out`. The figure is all the bytes sent for each time a site was counted, and we have not looked into why it grew.
We did not time `flat_out` again, nor `larkspur` with rounds that close at the quorum.
