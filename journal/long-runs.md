# Random worlds and long studies

Most of this ran on one machine of 32 cores that was busy with other work, so times are high and uneven. [bugs.md](bugs/first-bugs.md) has what was found.
The first long runs led to [bounds on a node's memory and open files](node-bounds.md).

## The last sweeps of release 0.4.0

The target was 30,000 fresh seeds and 300 fresh worlds on the final code. **We played the 300 worlds, but only 10,900 seeds.** These were release builds on one machine of 32 cores, mostly under a load of 100 to 400.
The final code is `228019e6`. Its programs were built at `40451e26`, which differs only in one test and in the journal.

| Code | Seeds of `wardround-dst` | Ran | Failed |
|---|---|---|---|
| `5cfb05ca`, with the changes to the intruder and to `forged-shares` below | 500000 to 501999, and 1000500000 to 1000500479 | 2,480 | none |
| `96b5941f` | 510000 to 510749, and 1000510000 to 1000510179 | 930 | none |
| The final code | 600000 to 602499 | 2,500 | 601473 |
| | 700000 to 701249, 800000 to 801499, and 900000 to 900999 | 3,750 | none |
| | 1600000 to 1603749, of which some score their last version | 3,750 | none |
| | 1000600000 to 1000600899, which are long | 900 | none |

**601473 is the checker's mistake, which has been [mended since](operators-in-the-tests.md#the-deterministic-simulation).** A voided upload must be accepted again within 15 s, whatever its size. This one has named sums and 212,484 bytes, which take 14.2 s on its link.
In a build without that limit, which we did not keep, the site began to send after 0.12 s and was accepted after 15.1 s. The study then finished with every other promise kept. A better rule would time the site's silence, and not its transfer.

| Code | `wardround sim --any` | Passed | Did not pass |
|---|---|---|---|
| `5cfb05ca` | 180000 to 180093 | 92 | 180066 and 180076 |
| `96b5941f` | 181000 to 181035 | 36 | none |
| The final code | 182000 to 182299 | 274 | Seven below, and 19 when the machine ran out of threads |

No check found a wrong model. We judge none of these nine to be a fault of the product, and did not play them again.

- **180066, 180076 and 182219** stalled. They move every node's clock past the end of all memberships in every attempt, so the nodes [must abort](../testing/sim/README.md#worlds-that-cannot-end).
- **182048** stalled. It multiplies a tensor by 20, and the sites [withdraw](bugs/few-values.md).
- **182012** waits for a waiver, because one of its two giants was convicted after their sum was opened. We tried all 988 sets that have a quorum, and each is lopsided or differs lopsidedly from that sum.
  The simulator's root did not sign. It knows only the weights in the audit log, which lacks two sites', and it takes a set with unknown weights to be safe.
- **182200** lost a round to a flipped bit, rightly blamed the node, and finished. The flip was recorded by a clock that the world had moved by 13 hours, so the checker found no cause within the round.
- **182213** saved every version, but dated one audit line wrongly. It has two replicas and moves one's clock, so [no majority has the right time](../docs/operations.md#clocks).
- **182164 and 182289** saved every version, but one event of each was never played.

The simulator's root now knows every site's weight, and its record has the true time from every process. That mends 182200, but [182012 still stalls](weak-tests-of-0.4.0.md#random-worlds).

**The 19 were our own mistake.** Near the end we allowed 46 worlds at once, and for a short time no thread or process could be started. They are 182250 to 182253, 182256, 182258, 182260, 182262, 182267, 182269, 182275, 182278, 182282, 182286, 182287, and 182293 to 182296.
Each was played once more, at most twelve at a time, and all passed. Fifteen had logged "Resource temporarily unavailable". In the other four, a node panicked while `Threads::start` built a runtime, and we infer the same cause.
That panic says only "Cannot drop a runtime in a context where blocking is not allowed", which hides the real error from an operator. It is not mended.

## The sweeps of release 0.4.0

The intake, the save, the site's pipeline, the stages, the scheduler and Raft's appends had all been rewritten side by side.
These sweeps used test builds on one machine of 32 cores, under a load of 100 to 560. So they are small: the last sweep of 0.3.0 found one failure in 10,000 seeds, and these would mostly miss one so rare.
All but the second were broken off, and the last ten or so seeds of each did not end.

| Code | Seeds of `wardround-dst` | Ran | Failed |
|---|---|---|---|
| A working tree at `b0282948` | 11000000 to 11000320 | 311 | none |
| A working tree at `bc71a8d4`, with named sums | 11100000 to 11100399 | 400 | none |
| `52f6d1f2`, with long seeds | 1000000000 to 1000000787 | 776 | 1000000068, 1000000109, 1000000237 and 1000000393 |
| The same, with the changes below | 1000001000 to 1000001563 | 552 | none |
| `4d2c83db` | 1000005000 to 1000005894 | 885 | none |

`sim --any` passed 27 worlds of 27 with the first of those builds: 170000 to 170027, without 170002, which was not played.

**Long seeds.** A usual seed saves two or three versions, and a study takes its [shortcuts](few-commits.md) only after the first. So few faults met a quick round.
Seeds from 1,000,000,000 on now save eight versions. The older seeds keep their plans.

**One bug in the product.** In 1000000109 a round was sealed while a node made room for an upload that had come without an offer. The node answered `Wait` where it owed `late`. No data was at stake.
The node now asks the ledger again before it answers, as it does for an offer. The seed failed before that change and passed after it, and it is among the tests. No script pins the path, so a later change may lead the seed elsewhere.

**What the seeds missed.** A quick round that needed a hung trainer was not given up after ten time boxes. The check of the promises found that with real processes, and it was mended after `4d2c83db`.
The intruder's list also lacked eight of the requests between nodes, among them the two by which replicas make a version. It has them now.

The script `forged-shares` was once seen to miss its conviction, on earlier code. With the fourth build, all of its seeds 0 to 159 convicted the holder. A later sweep found the cause in one of 365 seeds, and it is no fault of the product.
Three of the four holders are enough, and shares that come after those are neither used nor checked. The liar's were the last in all four passes of a study of two versions. It was last in the first pass in 109 seeds, and in the first two in 34.
So any change that gave the script's four seeds other runs had a chance of about 1% to fail its test.
In that script, the honest holders' releases now wait until the forger is convicted. Seeds 0 to 399 all convict it, and the test has the same seeds and assertion.
A second reader found it as strict. Confirmations are not held, so a seed that convicts in the first pass is unchanged, and a forger that is not convicted now stalls the study.

### Changed tests

The other three seeds were studies with named sums in which a site was revoked and the root signed a waiver, as [the manual](../docs/sums.md) describes. The checkers were wrong. Somebody who did not write the changes has read them and found them sound.

| Check | Before | Now | Why |
|---|---|---|---|
| `check/sums.rs` | Every version has the first one's sites | Every version has the last one's sites, but for those that a waiver has named since | The old rule forbade the documented waiver. Without a waiver the two are the same |
| `check/retry.rs` | Only the sums on the newest model count as opened | If the study keeps its sites, the last version's set counts too | In 1000000393 the sets were {0, 1, 3} and {0, 1, 2}, with 2 and 3 waived. The checker allows that within one version, but here it saw only the second set, and called 0 and 1 newly isolated |

### Has a wait after a node's death grown?

One run of `failover.toml` took 89 s against 71 s for 0.3.0. We played both again at the same time, once each: the first test build above, and the release build of 0.3.0. Times are in seconds.

| | 0.3.0 | Now |
|---|---|---|
| The whole study | 59.9 | 68.8 |
| Round 1, which has no fault | 7.3 | 9.5 |
| From the leader's death to the save | 6.4 | 6.8 |
| Of that, from the last receipt to the first confirmation | 4.4 | 4.7 |
| From the leader's pause to the save | 2.1 | 1.2 |
| From its partition to the save | 1.2 | 1.3 |
| After a follower's death, from the last receipt to the first confirmation | 4.0 | 3.3 |

None of these waits has grown by more than 0.4 s, so nothing was changed. The extra time is in the deals and uploads of every round, also without a fault. That it comes from the test build is a guess, since no release build was timed. `bench/phases.py` has no row for the last round, in which all nodes lose power.

We also played `far_rounds.toml` once with that build, and with eight outages of 2 s. The target is 3 s beyond the outage.

| Fault | Time from the previous version, with the outage |
|---|---|
| The leader is killed at `invited`, `uploads:6`, `unmasking` and `before_saved` | 2.6, 2.3, 2.8 and 2.0 s |
| A site reboots at `before_keys`, `after_sharing_keys`, `mid_upload` and `after_upload` | 3.2, 3.9, 3.3 and 2.9 s |

The first two reboots each cost an aborted round, as that study needs all its sites.

## The sweeps of release 0.3.0

These ran on one busy machine of 32 cores, with release builds. A failure was run again only to study it.

| Commit | Seeds of `wardround-dst` | Ran | Failed |
|---|---|---|---|
| `6183c050` | 9100000 to 9105999 | 6,000 | 9105206 |
| `c613cdbf` | 9200000 to 9207999 | 8,000 | none |
| `64f3fcc7` | 9300000 to 9329999 | 30,000 | 9303351 and 9320208 |
| `9dd5e728` | 9500000 to 9529999 | 30,000 | [9528729](bugs/sick-leader-holds-a-round.md) |
| `e0ab68b8` | 9610000 to 9619999 | 10,000 | 9612042 |
| `cde4e625`, the last change to the product | 9700000 to 9729999 | 30,000 | 9715698, [9728115](bugs/overtaken-upload-gets-no-refusal.md) and 9728902 |

None lost, miscounted or revealed anything. Seed 9528729 is a round that stood still, which is mended. In 9728115 one request got no verdict. The others are waits for an operator after a replica has lost its disk.
In 9105206 and 9303351, [another replica had crashed](bugs/crashes-beside-a-lost-disk.md), which is now mended. In 9320208 they had [lost power](bugs/power-loss-with-one-gone.md), and the simulated operator vouched for only one of the two that waited.
In 9612042, 9715698 and 9728902, one replica of three lost its disk and at least one other lost power, just after a replica had been replaced. That is the same open bug. A replica then also waits for a removed node, or for a peer that has not heard of it.
The simulated operator does not vouch for such a replica, so the wait counts as a stall. We did not play the runbook's steps in those three seeds.

| Commit | `wardround sim --any` | Passed | Did not pass |
|---|---|---|---|
| `6183c050` | 110000 to 110119 | 113 | Seven, whose rounds were aborted as `one_site_outweighs` |
| `c613cdbf` | 120000 to 120081 | 79 | Three of the same kind |
| `64f3fcc7` | 130000 to 130299 | 289 | The eleven below |

None of them saved a wrong model. Ten of the eleven stalled, and all are of [kinds that cannot end or be played](../testing/sim/README.md#worlds-that-cannot-end).

- **130116, 130183, 130275, 130281, 130291 and 130295** have giants beside too few other sites, so [their sums stay closed](bugs/one-site-sum.md). Release 0.2.0 would have opened them.
- **130112 and 130192** multiply a tensor by 20, which takes most of its values to `max_abs_update`. The sites then [withdraw](bugs/few-values.md), since that leaves few distinct values.
- **130208** moves the clock of its only replica past the end of all memberships in every attempt.
- **130166** has four sites and a quorum of three, and takes sites offline in every round.
- **130054** saved every version, but one of its events was never played.

At `9dd5e728`, 283 of the 300 worlds from 140000 to 140299 passed.

- **140097 and 140122** saved a version with [a hidden boost](bugs/hidden-boost.md), which is an open bug.
- **140184** stalled, with sites that withdrew as `few_values`.
- **Fourteen stalled,** with rounds aborted as `one_site_outweighs`: 140009, 140014, 140040, 140047, 140053, 140058, 140108, 140136, 140150, 140179, 140181, 140195, 140275 and 140289. We played the first six at `597bb0ee` too, before [the last change to heavy sites](bugs/heavy-site-sits-out.md), and they stalled in the same way.

At `cde4e625`, 284 of the 300 worlds from 150000 to 150299 passed.

- **150065** saved two versions with [a hidden boost](bugs/hidden-boost.md), which is an open bug.
- **Ten stalled on the refusals that protect a site's update.** Rounds were aborted as `one_site_outweighs` in 150142, 150150, 150153, 150237, 150244, 150261, 150266 and 150281, and as `too_few_moved` in 150096. In 150097, sites withdrew as `few_values`.
- **150292** wipes 40% of the sites just before an inquest into garbage, and [the quorum needs them](bugs/suspect-without-state.md). **150296** wipes as many in every attempt, which leaves no quorum.
- **150209** holds back the upload of a site with 77% of the records. The round waited for it ten times as long as its quorum had taken, as [the rules say](../spec/scheduling.md), and the world's 150 s ran out first. It does so at `9dd5e728` too.
- **150234** saved every version, but dated 13 audit lines wrongly. It has two replicas, and moves the leader's clock by 13 hours, so [no majority has the right time](../docs/operations.md#clocks).
- **150208** saved its version, but one of its events was never played.

**The scenarios.** At `cde4e625`, `larkspur.toml` saved its four versions with no abort, and a largest error of 9.3e-5. `whole_study.toml` saved its 3,000 with no abort, and a largest error of 8.9e-9.

**The sepsis example** ran on the real records. `experiment.py`, which takes the plain mean, scored an AUROC of 0.8478 at `6183c050` and 0.8468 at `50299ff1`. The second run counted 6,113 updates of 6,400 invited, with 385 sites and the leader killed, and no abort.
`poison.py` clips to the median. At `64f3fcc7` it scored 0.845 with no attacker, and 0.843 to 0.844 under each of its three attacks. At `50299ff1` we repeated only the attack with flipped signs, which gave 0.842.

## The sweeps of release 0.2.0

These ran on 8-core VMs. The seeds ran at the lowest priority beside four random worlds at a time, and took about 1.15 core-seconds each. A world took about 20. A failure was run again only to study it, or to try its fix.

| Commit | Seeds of `wardround-dst` | Ran | Failed | Exposed a site, as the rules allow |
|---|---|---|---|---|
| `5587f9c2`, before the release | the first 2,500 to 5,000 from each of 5000000, 5010000, 5030000, 5040000, 5050000 and 5060000 | 25,500 | [5060326](bugs/first-bugs.md#a-round-whose-shares-were-on-no-disk-went-on-for-the-abort-timeout) | 239 |
| `7dc2ca0e`, the release | 6000000 to 6099999 | 100,000 | [6068168](bugs/first-bugs.md#two-old-disks-brought-the-cluster-of-four-back); [6007392 and 6072483](bugs/first-bugs.md#the-deterministic-simulation-forgot-to-restart-an-agent) | 1,070 |
| `ca712ec3`, with those mended | the first 500 to 2,000 of each 4,000 from 7000000 to 7099999, until the time ran out | 42,750 | [7001195](bugs/first-bugs.md#an-offer-that-was-held-across-an-abort-got-no-verdict) | 463 |
| `ca712ec3`, on one 32-core machine | 7200000 to 7202999 | 3,000 | none | 25 |
| `ca712ec3` with the change of `680d635c`, on that machine | 7300000 to 7301499 | 1,500 | none | 17 |

Each failure is mended. Five of these 172,750 seeds failed, so expect another 100,000 to find something new.

| Commit | `wardround sim --any` | Passed | Did not pass |
|---|---|---|---|
| `5587f9c2` | 90000 to 90099 | 99 | [90075](bugs/first-bugs.md#the-simulators-operator-kept-an-expired-certificate), a mistake in the simulator, which is mended |
| `7dc2ca0e` | 100000 to 100499 | 493 | The seven below |

None of the seven saved a wrong model or broke another promise, and we left them as they are. Each is of [a kind that cannot end or be played](#random-worlds-that-cannot-pass).

- **100016, 100352, 100354 and 100458** draw a `delay_upload` for after 13 to 16 uploads, with a quorum of 9 or 11. It was never played, which is what happens when the round closes first.
- **100020** draws an event for a region in a round of four sites, and it was never played either.
- **100036** ran out of its 450 s with five of six versions saved. In four rounds, 8 to 11 of its 36 sites dropped out with a quorum of 30, and such a round waits 105 s for them.
- **100214** saved one of four versions. In every attempt, the clock of its only replica jumps past the end of all memberships, which aborts the round.

**The scenarios.** At `7dc2ca0e` we played 44 files of `scenarios` once each, beside `whole_study`. All passed but `near_misses`, whose first event is meant to end in `not_run`, as it did.
They include every scenario with faults but six. `larkspur` brought a VM with 32 GB to a standstill in an earlier run. `fifty_rounds`, `real_rush`, `sick_machines`, `ten_thousand` and `twenty_studies` are as large, or need separate machines.

## Random worlds

`wardround sim --any SEED` draws a small world and its events from the whole vocabulary. Most runs kept their folders in memory-backed files, where power loss is still simulated.

| Build | Seeds | Passed | Failed |
|---|---|---|---|
| as found | 0 to 199; some ran twice, and one is in both columns | 162 | 39, of which 22 had `colluders = 0`; most others stalled |
| shorter wait for silent sites, steered retries | 216 from 0 on | 212 | 76, 115, 137, 178 |
| batches on disk after a loss | 7 that had failed, and 172 from 190 on | 176 | 214, 308, 331 |
| those fixes together | 0 to 215, and 308 | 216 | 124 |
| rarer forms drawn too | 10000 to 10299 | 296 | 10111, 10164, 10224, 10237; each passes since its fix |
| no repair before a fair inquest | 1000 to 1199 | 198 | 1033, 1133 |
| the same | 10300 to 10567 | 267 | 10491 |
| `c2bc5b1`, half of them on separate machines | 20000 to 20249, and 20300 to 20525 | 471 | 20110, 20127, 20235, 20375, 20489 |

In the fourth batch five seeds (178, and 187 to 190) were started twice in one folder, which destroyed their disks. They were run again, and passed.

The generator was changed once: seed 214 had two events in one round that each needed both giants, which no simulator could play.

Rarer forms are drawn only from seed 10,000 on, so the seeds below keep their worlds.

**Explained since.**

- **124** ran out of time, because sites whose links broke every two seconds backed off for up to ten. The back-off is now a 32nd of the outage. Seven runs passed, in 60 to 76 s of the 150 allowed,
  and in the five that we measured no upload waited over 50 ms to try again.
- **178** stalled once after version 2, and its record was lost. With `--set spot_check_rate=1` the study stands still at just that point, until an `excused` line: sites that came back on old disks owe an
  answer that they cannot give. So we infer that the lost run drew a spot check in round 1, as one in a hundred does, before such sites were excused. Thirteen more runs passed.
- **331** and **10111**: a [lone outlier](outliers.md) was clipped.
- **1133** saved a step that seemed off by 2.5e-2. Honest values are at 80% of the limit, so in the uncalibrated first round a flipped top bit gives a value that an honest site could have sent.
  The check [left the flip out](bugs/first-bugs.md#the-simulator-left-a-counted-sites-flipped-bit-out-of-the-true-mean).

**Still failing.**

- **1033** waits for the operator. Two of its six sites are convicted, and two more were wiped while an inquest into sabotage asked about them.
- **20110**, **20127**, **20235** and **20489** each set one tensor of a single site to 0.4, far above the others'. That site is [clipped](outliers.md), the version says so, and the tensor misses the plain mean by 0.8 to 0.9.
  With `--set clip_outliers=false` the largest error in any of them is 3.3e-5.
- **20375** has a quorum of 10 among 11 honest sites, one of which drops out of each attempt. After a spoiled round the retry rule stops it.
- **10491** has an event for a region of which no free site was invited, so it is in `not_run`.

Of 25 worlds written by hand, two more cannot end as written: the same clipping, and a replica that restarts while another of three is gone for good. It cannot tell that its disk is not old, so it [waits](recovery-gate.md).
One expected no save while three of five replicas were cut off together, but those are a majority.
About 80 more found several of the faults in [bugs.md](bugs/first-bugs.md), and the [worlds that cannot end](../testing/sim/README.md#worlds-that-cannot-end).

## Random worlds that cannot pass

When dropouts leave no quorum online, a round [waits as for an outage](../testing/sim/README.md#worlds-that-cannot-end), for at least 105 s.
In `--any 50147`, a study of four sites, that happens for both versions, so the run reaches its limit of 210 s and is reported as stalled. So does `--any 83001`.

`--any 10491` ends, but cannot pass: it draws an event for a region none of whose free sites is invited in round 2. Nothing is
injected there, so the event is rightly in `not_run`. The seed is left as it is.

About 2% of the `--any` worlds from seed 10000 to 49999 also end with no violation but exit 1, because a `delay_upload` had no upload to delay and is in `not_run`. These seeds are left as they are too.

| The delay | Examples | From seed 50000 on |
|---|---|---|
| is drawn for `intake_closed` or a later moment, when the round takes no more uploads | 40148, 40152 | It is not drawn. Nor is one at `after_upload`, when the site's upload has arrived. |
| is drawn for an earlier moment, but the round closes before its sites get there | 40160, in some runs | It can still happen. Which sites the close leaves behind is known only in the run. |

## A whole study's length

**At `7dc2ca0e`**, `wardround sim scenarios/whole_study.toml` saved its 3,000 versions in 746 s on one 8-core VM, under 68 coordinator faults, with no violation and no aborted round.

| Versions | Fastest, s | Median, s | Node: most MB | open files | other disk, MB | Site: MB | open files | disk, MB |
|---|---|---|---|---|---|---|---|---|
| 1 to 600 | 0.078 | 0.181 | 56 | 98 | 0.61 | 26 | 22 | 0.7 |
| 601 to 1,200 | 0.075 | 0.124 | 100 | 106 | 0.67 | 41 | 23 | 1.4 |
| 1,201 to 1,800 | 0.084 | 0.167 | 101 | 110 | 0.57 | 43 | 24 | 2.1 |
| 1,801 to 2,400 | 0.076 | 0.146 | 90 | 124 | 0.81 | 43 | 24 | 2.9 |
| 2,401 to 3,000 | 0.079 | 0.188 | 100 | 125 | 0.61 | 43 | 23 | 3.6 |

- **Memory levels off** at about 100 MB, and its peak was 107 MB. Restarts could hide a leak, so we also ran the same study without any event on a busy 32-core machine, and stopped it after 8,443 versions.
  From version 850 to 7,200, each node's anonymous memory rose by 7 to 10 MB, to between 56 and 69 MB. That is under 2 kB a version, and [a later profile](bugs/memory-grows.md) explains part of it. Open files kept within a band of eight.
- **Open files are not flat: the largest node's rose by 27.** We sorted all three nodes' files by their other end every 15 s. Only the sites' connections grew, from 104 to 143, while the sites that call grew from 17 to 21.
  The scenario replaces five revoked sites, and the simulator keeps those calling, which a real agent does not. So each site holds six or seven throughout. A run at `37b43d4d` on the 32-core machine stayed between 112 and 116.
- The nodes wrote 8.5 GB.

**Earlier,** one run of `c2bc5b1`: 3,000 versions in 541 s, under 68 coordinator faults, site reboots and credential turnover, with no operator and no violation.
Two rounds aborted. A replica wiped at version 2,980 served all 3,000 at the end.

| Versions | Fastest, s | Median, s | Node: most MB | open files | other disk, MB | Site: MB | open files | disk, MB |
|---|---|---|---|---|---|---|---|---|
| 1 to 600 | 0.060 | 0.142 | 88 | 97 | 1.12 | 41 | 23 | 0.7 |
| 601 to 1,200 | 0.059 | 0.101 | 98 | 110 | 1.12 | 43 | 23 | 1.3 |
| 1,201 to 1,800 | 0.059 | 0.111 | 103 | 115 | 1.12 | 44 | 24 | 2.0 |
| 1,801 to 2,400 | 0.060 | 0.079 | 91 | 121 | 1.12 | 44 | 24 | 2.7 |
| 2,401 to 3,000 | 0.063 | 0.086 | 101 | 127 | 1.47 | 44 | 23 | 3.4 |

These are from the report's `footprints`: medians of the largest process, unless the heading says otherwise, and a site's disk at the end. Round times follow the machine's load, and not the study's age.

- A site's disk grows by 1.2 kB a version. That is its receipts, which are its part of the audit log.
- **A node's open files are not flat:** they rose by 30. The simulator's revoked sites never stop calling, and [hold about three each](node-bounds.md#open-files), which explains only half of that.
  No sample was over 141. In the first run the wiped replica's catching up took 537.
- The nodes wrote 21 GB in all, 2.4 MB each for a version of 4 kB.

## Fifty rounds at full size

`wardround sim scenarios/fifty_rounds.toml`: 50 versions of 20 million parameters from 300 invited sites, under 19 coordinator faults, with site reboots and expired certificates.
No run had a violation or sent an accepted upload again, and the largest error was 3.7e-4. Each aborted one round, when all nodes lost power after the seal. The machine was less busy with each run.

| | Before the memory budget | `a74787e` | `c2bc5b1` |
|---|---|---|---|
| all 50, s (ideal about 736) | 1,083 | 983 | 911 |
| median version in the first ten, and the last, s | 22.3, 18.5 | 22.0, 17.5 | 19.5, 16.9 |
| stall after the leader is killed, s | 1.0 to 1.2 | 1.0 to 1.3 | 1.1 to 1.4 |
| paused | 3.2 to 4.7 | 2.0 to 3.8 | 2.0 to 2.4 |
| cut off | 2.9 to 4.6 | 2.3 to 2.9 | 2.2 to 2.6 |
| a node's peak memory, GB | **3.0** | 1.63 | 1.60 |
| its memory as every fifth version is saved, GB | 0.9 to 1.8 | 0.5 to 0.8 | 0.5 to 0.8 |
| its open files | 528 to 979 | 432 to 834 | 593 to 847 |

Memory, open files and other disk (9 to 18 MB) show no trend. A site's memory stayed near 200 MB.
