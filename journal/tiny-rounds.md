# Tiny rounds: where the time goes

Two loads have rounds that carry almost nothing. One is the tiny row of [the comparison with FLARE](../bench/flare/compare.py): 9 sites, 1,000 parameters and three nodes on one machine. The other is a platform on which 80 hospitals run 50 studies at once, of which 40 are tiny. **Both missed their goal for the time of a round.**

The times after the changes are from **one run each**, of an optimized build with temporary marks, on a machine of its own with 32 cores and a real disk. Its host took processor time away in some runs. They precede [turned pieces](turning.md), the earlier start of the proof, and the counting of a quick study's own bytes against the paced rate. The times before the changes are those of earlier reviews, and were not taken in turn with ours.

## Nine sites on one machine

A round took about 70 ms, and takes 54 ms now. The goal was 38 ms. The slowest 1% take 87 ms.

These are the milliseconds since the last version was saved, in the quicker third of 150 rounds.

| Step | Half of the sites | The last |
|---|--:|--:|
| The site has checked the invitation, and synced its deal | 4.1 | 6.5 |
| The cohort is committed | | 12.4 |
| The site has checked the cohort | 14.6 | 15.9 |
| It has masked its update, and synced the signature | 16.9 | 20.8 |
| It has proved the upload, and synced it | 23.3 | 27.5 |
| The leader has verified the uploads | | 30.6 |
| The sum is committed | | 34.9 |
| The site has synced its confirmation | 37.3 | 38.0 |
| The confirmations are committed | | 42.4 |
| The shares are committed | | 47.1 |
| The model is unmasked and on two disks | | 50.6 |
| The version is committed | | 54.6 |

Along that path, about 22 ms are computing, 13 are syncs, 10 are messages and the wake-ups behind them, and 8 are the wait for the last site. We added those up from the marks and a profile, so each may be off by a few. We found no timer on the path. The last site falls behind mostly at its syncs, since all nine share one disk.

**The floor** of this protocol is about 35 ms on this machine, which is the computing and the syncs alone. It has five commits of two syncs each, four syncs at a site, and two for the model, all in a row.

| Change | What it gains by itself |
|---|---|
| The leader checks signatures as they arrive, and remembers them | Applying a round's entries takes 2.2 ms, and took 4.3. |
| It unmasks while the last shares are committed | 4 ms, in one pair of runs |
| A site proves while its upload's signature is synced | Up to one sync; not measured |
| The cover of a missing metric is drawn in blocks | 0.4 ms at each site |
| Small jobs reuse their threads | Not measured alone |

## The platform

Every hospital is 60 ms away, so the floor is three round trips, or 0.18 s. The goal is 0.30 s.

The simulator now plays one agent for all of a hospital's studies, as `site --all` does. Before, it played one for each study, and the run was shorter.

| | Goal | Before | After |
|---|--:|--:|--:|
| A tiny round adds, in the median | 0.30 s | 1.10 s | 0.575 s |
| The same, in the slowest 10% | | | 0.86 s |
| The same, in the slowest 1% | 1 s, outside the faults | | 5.1 s with the faults; not measured without |
| A round of all 80 members adds | 0.30 s | 1.25 s | 0.58 s |
| The first version of a tiny study | 11 s | | 2.9 s |
| That of all 80 members | 12 s | | 3.3 s |
| That of 200,000 parameters | 15 s | | 12.4 s |
| That of 6M parameters | 16 s | | 33.3 s |
| Trainings that another hospital's restart cost | 0 | | 0 |

A tiny round mostly waits. The nodes used 298 processor seconds in all. These are the medians of its three exchanges, each of which has a floor of 60 ms.

| Exchange | Four tiny studies | The platform |
|---|--:|--:|
| From the last upload to the call to confirm | 88 ms | 226 ms |
| From the confirmation to the call for shares | 76 ms | 95 ms |
| From the shares to the next invitation | 97 ms | 139 ms |

**Small messages pass large transfers.** While an agent is in a quick study, its other studies' transfers share a rate for each direction. The rate falls while pings come late, as in LEDBAT. With tiny studies and the large one alone, a tiny round adds 0.477 s with pacing and 0.561 s without. A transfer is held back for at most a tenth of its time box.

| Load | A tiny round adds |
|---|--:|
| 4 tiny studies | 0.286 s |
| 40 tiny studies, with the nodes' data in memory | 0.345 s |
| 40 tiny studies, with fast links | 0.370 s |
| 40 tiny studies and the large one | 0.477 s |
| All 50 studies | 0.575 s |

Two smaller changes help as well. A site tested its link in 0.3 of its rounds, and now does so in under 0.1. A poll that comes late now gets the model too, which saves it a round trip.

## What stands in the way

- **A tiny upload is not tiny.** For 500 parameters it has 45 kB: about 25 kB of proof, and 18 kB for the row of metrics, which is sent even if the trainer reports none. Forty studies fill 40% of a 30 Mbit/s link with them. They also fall into step, so a round's upload waits behind the others'. A study that declares that it has no AUROC could drop the row. That would not be enough, since the forty add 0.37 s on fast links too.
- **The large study's first version needs the thin links.** Its first model has 24 MB, which alone take 6.4 s on a thin link that carries nothing else. It shares that link with 49 studies, and pacing makes it give way.
- **On one machine the profile is flat.** A site's proof takes 2.8 ms, of which 1.35 are its check of its own proof. The leader takes 1.1 ms to verify each. To reach 38 ms, a round needs fewer commits or fewer syncs in each, and [we have kept both syncs](commit-path.md).

## What failed, and what we left

- **The first rule of the pacer** cut the rate by a fifth whenever two pings were late. On a link of 0.5 MB/s, a small message still waited 1.07 s in the median. The rate now falls only while the delay grows, and by as much as it grows.
- **Sending one transfer at a time** would not help, since a single one fills a router's queue. The speed tests are too short to give a link's rate.
- **Dealing a round ahead** would take up to 12 ms off the first load. It touches the privacy argument, and any real training hides the deal.
- **The curve library's AVX-512 backend** cut the leader's processor time for a round's proofs from 10.1 to 5.7 ms, and the sites' from 11.8 to 7.2 ms. It needs `--cfg curve25519_dalek_backend="avx512"` for the whole build, and a processor with IFMA, which the quiet machine lacks. It is not switched on.

## Measured again for release 0.6.0

These runs are from 32 quiet cores. [`bench/many_studies.py`](../bench/many_studies.py) makes the figures from the report. Each row is one run of one build with a switch as the only difference. The platform has no faults here, and its large study has two versions. The switches are in the commit "scratch: variants of pacing", on the branch `tiny-variants`.

| Seconds | A tiny round adds | Its slowest 1% | First version of 200,000 parameters | First version of 6M |
|---|--:|--:|--:|--:|
| The goal | 0.30 | 1 | 15 | 16 |
| As before | 0.466 | 1.00 | 12.9 | 32.7 |
| **A study's first version is not paced** | 0.417 | 0.86 | 11.2 | 23.7 |
| And pings that a quick study's own bytes may have delayed cut no rate | 0.425 | 1.01 | 10.9 | 23.4 |
| And an agent has four threads | 0.419 | 1.16 | 11.7 | 23.9 |
| No pacing at all | 0.443 | 1.09 | 11.6 | 23.3 |
| No pacing, and four threads | 0.436 | 0.96 | 10.8 | 22.8 |

**We kept only the first change, which gains 9 s.** That is just the patience of one transfer. The other differences are within the noise, so the slowest 1% is at its goal and not safely below it.
With the scenario's faults, the kept code added 0.459 s in the median and 4.8 s in the slowest 1%, and the large study's first version took 24.7 s. All 29 repeated trainings were the restarted hospital's own. The large study's later versions added 16 to 19 s there, and 9.5 s without faults.

**What stands in the way of 16 s** is no longer the pacer, since the version takes 23 s without one. A thin link needs 6.4 s for the model and about 2 s for the upload if it carries nothing else, the training takes 6 s, and the attempt for samples comes between them. We think that the other 49 studies' use of that link is the rest, and have not measured it.

**Two wrong guesses.** We expected the agent's single thread to queue forty studies, but four threads gained nothing. We also expected pacing to protect the tiny rounds, and these runs cannot show that it does. The simulator's link lets connections take turns every 10 ms, so it has none of the long queues that pacing is for. We kept it for real routers, on the evidence of the pacer's own tests alone.

**We found no cost of the new encoding in the round of nine sites.** It had seemed to go from 54 ms to 67. But one build took 60, 69 and 66 ms in three runs on one quiet machine, with no trend over 90 rounds, and the 54 ms were a single run on another machine. We did not time the two commits in turn.
In two pairs of runs on a busy machine, a site's round took less than in release 0.5.0 by each measure that load does not blur much:

| A site's round | 0.5.0 | Now |
|---|--:|--:|
| Processor time, ms | 22.4, 21.7 | 19.6, 20.1 |
| Of that, proofs | 6.7, 6.7 | 6.0, 6.2 |
| Sent, kB | 66.6 | 58.9 |

**The goal of 41 ms stays missed.** In a profile of 100 rounds, curve arithmetic was 37% of a site's time and under a sixth of the nodes'. The rest of the nodes' time was spread thinly over requests, replication and the kernel. So the AVX-512 backend, which saves about two fifths of the curve's time and only with IFMA, cannot close a gap of 25 ms, and it is still off. The row of metrics is still sent.
