# The benchmark, run by run

This is the last run of the whole of `make bench`, at commit `c2bc5b1`, which "now" means below. [The page on performance](../docs/performance.md) has the newest figures, and the yardsticks.

Quorum, colluders, accuracy and fsync are the same in every figure here.
They are of commit `c2bc5b1`, on 32 virtual AMD EPYC cores that ran nothing else: three runs, alternated with [the first version](first-version.md).
**The host was busy during the first two pairs,** and kept the cores waiting for 6 to 25 times as long as in the third. All three are given, in order.
The next change of the encoding made full-size runs [4 to 8% slower](votes-first.md#on-an-idle-machine), and [later runs](#later-runs) have the newest figures.

## Targets

A run's *ideal* is [a yardstick](../docs/simulator.md#the-report) worked out from the scenario, and not a lower bound. The system can beat it, so "wall over ideal" understates the time that is lost.

![The median of each figure as a share of its target, for the first version and now](../docs/performance/targets.png)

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

## The misses

The nodes' CPU time was to fall to 0.7 of commit `875819e` at full speed, and to 0.4 at real speed. It is at 1.0 and 0.9, and [the journal](real-speed-cost.md) says where it goes.

The rule that [closes a round](../docs/closing.md) has changed since these runs, and now counts more records for more time. [The journal](closing-rule.md#the-targets) compares it with `7d6f251` in seven scenarios.
It misses its targets for time in `larkspur`, `brief_dropouts`, `time_boxed` and, narrowly, `long_tail`. The figures for `larkspur` on this page are of rounds that closed at about their quorum.

- **`larkspur`** loses about 3.4 s a round: 1.5 s while 300 sites download on the same 32 cores (2.4 s in the first round, which fetches whole models), 0.5 s to mask and send the last update, and 1.4 s from there to the save.
  `bench/phases.py` shows this for any kept run. Its training is sped up 100 times, and these costs are not.
  The leader's death stalls it for 1.0 to 1.4 s.
- **Slow uploads** cannot meet both limits. 250 unfinished uploads are 20 GB that must be somewhere, since none may enter a sum before its hash checks. We keep to the memory limit, and write each once to a scratch file, never synced.
  Scratch space is at most one upload for each site in the cohort. That round took 1.20 times its ideal.
- **A site's CPU time** here includes the simulator's share, such as making the update, on cores that are all busy. [The agent alone](site-agent.md) is measured separately.
- **Small rounds** have no fixed sleep, but each is about ten steps in a row through the log, with signatures and fsyncs. They made 9.0 to 10.6 versions a second until the inquest, the attribution of bad shares and stripping on every node
  were added. We have not yet found which of these costs the difference, or what slowed the worst run.

## Worse runs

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
