# The true deadline

**The problem.** In `slow_transfers.toml` the thinnest links need longer for their transfers than the whole time box. The round rightly waited for them, but every site stopped training for the box, and 43% of the training was kept.

## The design

Each site reports in its polls what its download and upload take. The leader plays the closing rule on those figures, and logs the result during the round's uploads. The next invitation copies it, so it costs no commit on the critical path, and outlasts the leader.

| Option | Verdict |
|---|---|
| The last round's length | It can only grow, since sites train until it. Not built. |
| A deadline that moves within the round | It would serve the first round too. But it could not be bound into the masks, and trainers would need a second message. Not built. |
| A speed test when the agent starts | Hundreds of agents start together and would measure each other. Not built, so a first round keeps the box. |
| The last round's transfers, as measured | Built. It kept 0.82 in 89.5 s, on a busy machine. The first round fetches the whole model and sends the widest words, so the second lasted 22.9 s where 15 s would do. |
| **The same, but a first round reports a forecast for settled sizes** | Chosen. The second round then lasted 15.0 s. A site also plans with its round's true upload length once it knows that. |

**The slowest site's training.** We meant to give it half a box. By arithmetic that keeps 0.83 in a settled round, and 0.75 over five rounds of which the first keeps 0.43. Two thirds kept 0.790 to 0.795.
We then chose 0.72 for the target of 0.80, so that figure is fitted to this scenario. Training kept for each second of the round is nearly the same for all three.

**What went wrong.** We ran `real_rush.toml` in real time, with the model and every link a twentieth of their size. The set-up's bytes do not shrink, so the satellite sites overran the first round by 65 s, and the second got a deadline of about 865 s. We stopped the run there.
We did not see the reports themselves, and mended two likely causes. Each site's wait had been counted from the last one's *lengthened* deadline, so the waits multiplied. And a failed speed test was reported as it stood: one site stopped for an upload of over 600 s that took 7 s. A real upload now corrects the report.
A seeded test also found that a liar was awaited on the worth of the sites before it. The slowest site is now judged alone.

**Thin regions.** In `thin_minority.toml` a fifth of the sites are barely worth their wait. The deadline came and went, and the whole region was refused in two rounds of five. So three slow sites together are now always awaited, up to twice the quorum's time.
The first round has no deadline, and still loses that region. One liar can be the third of such a group, but the deadline is then no later than an honest member's need.

**No closing rule could go.** The deadline is a forecast of those rules. The first round, trainers that cannot stop, and queues at the nodes still need each of them. Without the estimate for queued uploads, for example, the first round of `slow_transfers.toml` would close at 12 s by arithmetic, four seconds before its last sites.

## Results

`python bench/deadlines.py PROGRAM SCENARIO...` repeats these. The first table is from release builds on a quiet machine, in turn, with two thirds of a box and before the mends above. Uploads are also narrower than in 0.3.0, which accounts for the shorter times.

| Scenario | Runs | 0.3.0: seconds, training kept | Now |
|---|---|---|---|
| `slow_transfers` | 3 | 74.5, 0.43 | 77.0 to 77.5, 0.790 to 0.795 |
| `short_box` | 1 | 67.1, 0.38 | 60.3, 0.76 |
| `one_thin_site` | 1 | 74.8, 0.65 | 69.0, 0.83 |
| `thin_minority`, and the thin region's counted share | 2 | 62.6 to 62.9, 0.66, 0.15 to 0.19 | 56.3 to 57.5, 0.80, 0.76 to 0.86 |
| `big_hospitals`, and the records counted | 3 | 85.3, 0.977 | 84.7 to 85.5, 0.977 |

These are single runs of the final rule, from a test build on a very busy machine.

| Scenario | 0.3.0 | Now |
|---|---|---|
| `slow_transfers` | | 77.6, 0.787 |
| `thin_minority` | | 61.0, 0.83, 0.77 |
| `crowded_links` | 173.5, 0.819 | 172.6, 0.843 |
| `blinking_links` | 163.9, 0.936 | 165.2, 0.935 |
| `scaled_rush`, and the satellite sites' counted share | 207.1, 0.865, 0.93 | 210.2, 0.866, 0.82 |

**A deadline cannot bring `real_rush.toml` to 0.92.** All its transfers fit in the box, so the deadline is the box. By arithmetic, narrower uploads take it from 0.86 to 0.88. The rest is time on the links: all downloads share the nodes' links for 64 s in the first round.
Serving them in turn would add about 0.025, and is not built.

## The stretch

The save names the report of the counted site that trained longest, and the ledger adds up the parts of each round. So every node shows the same figure, and a leader's death is in it. A site that lies can claim at most the time until the seal.
