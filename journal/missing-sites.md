# Outages, required sites and busy disks

Three faults cost all sites a round's training although no promise needed that. This entry follows [the one on giving up](giving-up.md).

## A third of the sites vanish

**The problem.** A round with its quorum of uploads is lost if fewer than `t = (h + c) / 2 + 1` of its `h` holders are left. When a third of the sites vanish and a tenth of the rest drop out, 60% are left, and 128 holders with 15 colluders need 56%.

| Option | Verdict |
|---|---|
| A lower threshold | It is what keeps a lying coordinator from having two sets confirmed. No. |
| A second committee in reserve | It could release what the first kept back. No. |
| Wait for the holders | The round already does. It is no help if they stay away. |
| **More holders** | Chosen. The colluders weigh less, and the draw varies less. Sites check the threshold against whatever size they are given, so privacy is unchanged. |

These are exact chances, with the default colluders. A test holds the formula against drawn rounds, and a separate script with integer binomials gave the table.

| Invited | Lost with at most 128 holders | Holders now | Lost now |
|---|---|---|---|
| 12 | 19% | 12 | 19% |
| 30 | 4.3% | 30 | 4.3% |
| 100 | 0.22% | 100 | 0.22% |
| 128 | 0.07% | 128 | 0.07% |
| 200 | 2.8% | 176 | 0.08% |
| 300 | 12% | 232 | 0.08% |
| 500 | 46% | 320 | 0.09% |
| 1,000 | 69% | 416 | under 0.1% |
| 3,000 | 69% | 128 | 69% |

**What prevents it elsewhere.** Below 128 sites everybody is a holder already, and the threshold must be a majority. Such a study then mostly lacks a quorum for a new round too, so the round waits for its holders and is not lost.
A round of 3,000 sites would need 464 holders, and so 223 MB of encrypted shares in every node's memory where it has 61 MB. We stop at 420,000 ciphertexts, which is about what `fanout.toml` has tested. [That limit was later raised](bugs/too-few-holders.md).

**The cost.** At 300 sites the shares grow from 6.1 to 11.1 MB a round, and 124 holders must confirm and release where 72 did.

**Seats by region.** Each region used to get the same number of seats. With regions of 200 and 100 sites, the smaller one's outage then took half the committee and always lost the round. Seats are now in proportion to sites, so no third of the sites has more than about a third of them.
The price is that a region with over 40% of the sites is no longer held to fewer seats, so its outage can lose a round that the old rule saved. The table is for a random third.

On real processes, `scenarios/third_vanishes.toml` saved 12 of 12 such rounds. That shows that the larger committee works, and is too few to measure the chance.

### Small consortia cannot reach one in a thousand

All their sites are holders already, so only a lower threshold could help. But two groups of `t` holders must share an honest one. With one holder less, a lying coordinator could have two sets confirmed that differ by one site, and subtract their sums. The test `the_threshold_is_the_least_at_which_two_quorums_share_an_honest_holder` shows that for every size.

| Sites | Holders needed | Left after a third | Too few, if a tenth of those drop out | The same with no colluder |
|---|---|---|---|---|
| 3 | 3 | 2 | 100% | 19% |
| 4 | 3 | 3 | 27% | 27% |
| 6 | 4 | 4 | 34% | 34% |
| 8 | 5 | 6 | 11% | 11% |
| 12 | 7 | 8 | 19% | 19% |
| 20 | 11 | 14 | 4.4% | 4.4% |
| 50 | 27 | 34 | 1.7% | 0.5% |
| 100 | 53 | 67 | 0.22% | 0.02% |

From four sites on, the third alone never costs a round. The smallest consortium that meets the target has 110 sites. `wardround plan` prints these chances, which we compared for 3, 6, 12 and 30 sites.

A round with too few holders waits for them for a while. `scenarios/third_of_twelve_vanishes.toml` plays both cases on real processes. With seven holders left, the round was saved from 11 sites in 5 s. With six, it waited 50 s for the others, and was saved from 10 sites a second later. No round was aborted.

## Every site is required

**The problem.** While no new round could start, a round's waits already stood still, but only for six boxes. An abort after that gained nothing, because the study then waited for the same site between rounds, without naming it.
The reason for the limit was that a lower quorum takes effect only between rounds. The leader now looks at the pending amendment, so the limit could become the signed `max_wait_s`, with a default of a day.
The promise check then found that this default broke B9: three of six sites vanished under a quorum of four, and the round did not abort. The day is now the default only where every invited site is required.
With five required sites and a box of 2 s, one was offline for 150 s. The same round was saved 2 s after its return.

**A site that restarts before its upload is on disk still costs the round,** though [by now not the training](sending-again.md). It [may not mask with secrets from its disk](bugs/restored-masks.md), so it withdraws when it returns, and the next round starts at once. We considered three ways to let it rejoin, and built none:

- All sites deal again and mask the updates that they still hold. One update then goes under two seals, which is the reuse that we forbid.
- The site replaces its dealing before the cohort is formed. That is safe, but helps only if the cohort stays open during training, and then the first site to finish cannot upload.
- The site keeps its mask key, and deals a fresh self seed and report seed to the same committee. The seal names one dealing, so only one of two uploads could ever lose its self mask. We think that this is sound, but it changes the seal, the holders' checks and the evidence, and needs a review of its own.

In each case the site must still train again, so the gain is the other sites' work and little of the round's time.

We later looked for a way in which a site could rejoin only if no byte has left it. It cannot know that. Its own disk may be an old copy, and the coordinator may lie.
A file's inode and change time would expose a restored backup, but not a virtual machine's snapshot. A promise on disk to send nothing before some time rests on the clock, and fails if a copy of the folder runs beside the first.
Carrying the others' unsent updates into the next round would be safe, but by then they have usually been sent. So this cost stays. In [the soak test](soak.md) it is the cause of nearly every aborted round.

**How soon the study goes on.** We took one of four required sites away for 70 s, in a study with a box of ten minutes and 2 s of training. We did so at seven moments of a round, with 1,000 and with 1.2M parameters, on a very busy machine.

| The site | Runs | From its return to the next saved version | Runs that lost a round |
|---|--:|---|---|
| Was offline | 14 | 0.4 to 12.1 s | None |
| Lost power | 14 | 2.3 to 3.7 s | 7, in which it had joined a round and not finished its upload |
| Lost power and its disk | 14 | 2.2 to 3.1 s | 7 |

## Busy disks

**The problem.** In `larkspur_links.toml`, 300 sites and the nodes share a disk, and rounds were aborted as `too_few_keys` with all sites up. We found two causes by reading, and have tests of each against the scheduler.

- Keys arrive through the log. A leader whose log waited for the disk was still in touch with its peers, so its 15 s for the keys ran on. Now its clocks, and the round's age, stand still once one entry has waited for a second.
- A site syncs its secrets before it sends keys, and keeps polling meanwhile. It got the same 15 s as a site that is gone, although a new round would have asked the same sites. Online sites that nobody can replace now get the time to write a model at 0.5 MB/s as well, which is 160 s there.

We first gave them the thin link's allowance for transfers. That let silent sites hold a round for 271 s where an existing test allows 48 s, and a disk is not a thin link.
We also thought of not looking at all while the log is stalled. But a leader whose every commit takes over a second would then never decide anything.

**On real processes,** we played the scenario twice on a quiet machine of 32 cores without IFMA. Neither run aborted a round in its first three versions, which include the leader's death and the reboots. Our own limit of 420 s then ended each run, so we have no fourth version, no verdict of the checker and no count of the bytes written. The second and third versions took 123 to 139 s each, where release 0.3.0 took about 50 on another machine. The runs kept 17 to 18 cores busy on average, since all 300 sites now prove their uploads.

**The nodes' writes are not cut.** A receipt needs its sum on two disks, and a sum had five or six uploads. That makes about 5.6 GB in a round of 58 MB uploads, by calculation.

| A node's rest after a sum | Sums in versions 1, 2 and 3 | Versions 2 and 3, s |
|---|---|---|
| As long as the sum took | 50, 51, 45 | 139, 131 |
| Six times as long, up to 2 s | 46, 37, 31 | 126, 123 |

The longer rest (commit `8669b372`) saved about a fifth of the sums in one run. We did not adopt it, because it can delay a round's last receipts, and we had not timed that in short rounds. A real cut needs sums of far more uploads than fit in memory, so a node would have to add each to a sum in memory, and write that only now and then.

## Changed tests

`the_long_tail_sets_the_round_unless_training_is_boxed` in `plan` expects 232 holders and a threshold of 124, in place of 128 and 72.

**A second reader** found that as strict. The figures are still exact, and 124 follows from the threshold's formula.
