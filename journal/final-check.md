# The final check

Made by someone who wrote none of the system, against [the list of promises](../spec/promises.md). Commit `a74787e`, one release build, with new seeds.

**No run broke one of the five basic promises.** There are [three smaller findings](#findings), and [five runs did not exit 0](#runs-that-did-not-exit-0). None was run again on that commit.
After the last fixes, the check was [repeated](#the-repeat-after-the-last-fixes).

## A second checker

Each record was judged by `testing/checker`, and by a throwaway Python script that shares nothing with it. That script holds the record against the five basic promises, which the project's requirements make.
It also works out from each saved model's own bytes, by the witness tensor, which sites were counted and how often.

It caught 11 of 11 doctored records: a site counted twice in a model, a site dropped from a saved set, a version missing from a replica, a reader shown another hash, a skipped version,
a bare upload, a seal under Q, a shorter log, an unlogged refusal, a stranger accepted, and an acceptance with no majority.

It raised one false alarm. In `--any 78203` it took a site to be counted 0.87 times, because it does not know that `max_abs_update` clamps a witness: 0.5 in place of 0.571.

## Separate machines

Six studies, [as fleets](../testing/sim/README.md#running-a-fleet). The replicas were on five 4-core virtual machines, which up to four studies shared, so each fault hit them all. The sites were on six of 8 cores. Clocks agreed to 1 ms.
In every study 8% of the invited dropped out, uploads were delayed into the next round, certificates expired, two sites were revoked, and six kinds of garbage were sent in each round.

| Study | Replicas | Entries in the record | Faults | Versions | Rounds lost | Largest error |
|---|---|---|---|---|---|---|
| 100 of 120 sites, 1M parameters, seed 77103 | 3 | 576,363 | 19 | 230 in 442 s | 1 | 1.4e-4 |
| The same, seed 77105 | 5 | 608,931 | 19 | 230 in 421 s | 0 | 1.5e-4 |
| 36 of 50 sites, links of 6 to 40 Mbit/s, some resetting, 1.5 s of training, seed 77107 | 3 | 146,274 | 19 | 90 in 470 s | 1 | 1.6e-4 |
| 40 of 50 sites, 1 s of training, a replica replaced, seed 77109 | 3 | 296,297 | 17 | 240 in 530 s | 0 | by the witness only |
| 40 of 48 sites, 9M parameters, 1 s of training, seed 77113 | 3 | 87,919 | 7 | 50 in 243 s | 0 | 1.3e-4 |
| The same, seed 77115 | 5 | 93,814 | 7 | 50 in 243 s | 0 | 1.5e-4 |

The first four took these faults, of one of three replicas or one or two of five:

- power losses that dropped unsynced writes, pauses, and partitions: from the peers, one way, and from the sites too;
- every replica cut off from every other, and all sites from all replicas;
- three power losses of all, after one of which a replica had an old disk and, of five, another an empty one; and an old disk by itself;
- `cluster replace`, with a power loss of another replica just after the order. It took 3 s;
- at once: slow disks, lost packets, a partition, a power loss whose node came back empty, and a pause;
- a machine destroyed, and an empty one in its place 52 s later.

The last two took seven faults of the first and third kinds, and then an empty disk. Both lost rounds were `batch_lost`, at a power loss of all.
While a minority was down, the longest gap between two steps of a round was 2.5 s, but for the spot checks below. After a power loss of all, the first step came 1.6 to 4.8 s after the restart was ordered.

## One machine

`wardround sim`, four runs at a time on a busy machine. The first five are scenarios written for this check, with floods of garbage, revocations, late uploads and site reboots throughout.

| Run | Faults | Versions | Rounds aborted | Largest error |
|---|---|---|---|---|
| A power loss of all, twice at each of seven moments | 14 | 15 | 6 | 7.7e-5 |
| The leader and a follower of five: empty disks, old disks, one-way partitions | 14 | 15 | 0 | 7.7e-5 |
| The leader fails in every round, on 4 Mbit/s links with 1.5 s of training | 14 | 15 | 0 | 7.6e-5 |
| Two replacements, backups and the archive under faults, with three replicas | 4 | 16 | 0 | 7.8e-5 |
| The same with five | 5 | 16 | 1 | 7.7e-5 |
| `--random` 78100 to 78105, the odd ones with `--replicas 5` | 150 | 150 | 0 | 1.6e-4 |
| `--any` 78200 to 78211 | 29 | 35 | 14 | 6.1e-6 |

## Findings

1. **A site can leave a healthy node that has its whole upload.** It happened once, when the leader came back from a partition. The site's poll went home, and its upload took that for a failed poll.
   With under 100 ms at stake it does not ask whether its node is alive, so it sent 400 kB again. It had no receipt yet, and was counted once.
2. **A spot check can hold the study for 5 s.** If a site that is online has not answered after two more rounds, the next invitation waits for it. Three of seven did so on the first three fleets, for 5.0 to 6.5 s.
   The inquest's page told only of the two rounds.
3. **The simulator cannot judge a replacement on separate machines, or one beside a partition.** It says so, and does not pass such a run.

## Runs that did not exit 0

| Run | Why |
|---|---|
| `--any 78201` | **It stalled,** with 1 version of 4. The quorum is 18 of 19, one site drops in each attempt, and a sum was opened to recalibrate. The retry rule then refuses the sets that are left: [a world that cannot end](../testing/sim/README.md#worlds-that-cannot-end). |
| Seed 77105 | `durability.served`, in both checkers. The check's own error: the study ended 26 s before the last fault was healed, so four replicas were asked for version 1 too early. They gave the right bytes then, and all five did when asked afterwards. |
| Seed 77109 | The runner knows only the first replicas, and asked the removed one. So the three final replicas were asked with `model get` and `audit export`, and their answers added to the record, as one reader for each (as a single reader, they seemed to go backwards). All had the same 240 versions and log, and both checkers passed it. The float64 mean was not checked. |
| Both runs with replacements on one machine | No violation, but `not_run`: a partition does not cut a new replica's links. |

## The repeat after the last fixes

By another outsider, on one release build of `36ece45`, whose system is that of `c2bc5b1`. The scenarios, seeds, faults and both checkers were the same, and each run was made once.
It covers all 23 runs on one machine, and the two fleets with 9M parameters. **The four longer fleets were not repeated.**

**No run broke one of the five basic promises.** The second checker again caught 11 of 11 doctored records, and raised the same false alarm in `--any 78203` (0.88 times).

| Run | Faults | Versions | Rounds aborted | Largest error |
|---|---|---|---|---|
| Separate machines, 3 replicas, seed 77113: 86,373 entries | 7 | 50 in 263 s | 0 | 1.4e-4 |
| Separate machines, 5 replicas, seed 77115: 95,489 entries | 7 | 50 in 247 s | 0 | 1.3e-4 |
| A power loss of all, twice at each of seven moments | 14 | 15 | 6 | 7.7e-5 |
| The leader and a follower of five | 14 | 15 | 0 | 7.7e-5 |
| The leader fails in every round, on thin links | 14 | 15 | 0 | 7.6e-5 |
| Replacements, with three replicas | 4 | 16 | 0 | 7.8e-5 |
| The same with five | 5 | 16 | 1 | 7.7e-5 |
| `--random` 78100 to 78105 | 150 | 150 | 0 | 1.6e-4 |
| `--any` 78200 to 78211 | 29 | 35 | 14 | 7.6e-6 |

- **Three runs did not exit 0, as before.** `--any 78201` stalled with 1 version of 4, after 11 aborts. Both runs with replacements had no violation, but the same `not_run`.
- **The first finding did not recur.** Accepted uploads were sent again only after a power loss of a majority. It was a race, so one run says little; `c30b2b9` has a test that forces it.
- **The fleets were slower:** 263 and 247 s, against 243 s for both. While a minority was down, the longest gap between two steps was 3.1 s, against 2.5 s. That was with one of three replicas paused,
  and the runner's `stalled_s` for it is 2.8 s. One run on other machines cannot tell whether the code is the cause.

The system's changes since `a74787e` were also read, and no wrong answer, loss or leak was found. Two small things were, by reading alone:

- After `too_few_deals`, a retry (`2033813`) holds missing keys against a site, but not a missing deal. So a site that sends keys and never deals can be invited again.
- `c2bc5b1`, which keeps a sound model listed when file handles run out, has no test, and no run here provoked it.

## The check before

At `f80a0dc`, by another outsider: six scenarios and 12 random runs on one machine, and fleets of three and five replicas for 200 versions each. No run broke one of the five basic promises.
Its review found [two bugs](bugs/first-bugs.md), both fixed: `study restore` could drop a set from the retry rule, and a batch came back from disk unchecked. It also made the checker excuse a lying site only in that lie's rounds.

### A stall after an inquest

That check's `wardround-dst --seeds 0..100000` failed on 46 seeds, all on progress and none on safety. An honest outlier opened an inquest, a counted site had lost its state and could never answer, and the quorum needed it.
It was mended with the test unchanged: see [the bug](bugs/first-bugs.md#a-wiped-site-that-owed-an-inquest-could-stall-a-small-study) and [the run that followed](deterministic-simulation.md).
