# The soak test

## The problem

A study must run for weeks without an operator. Each fault had a test of its own, but nothing played them together, hundreds of times, on nodes that serve several studies.
`wardround sim scenarios/soak.toml` does that on real processes, and checks every saved step.

## The design

We extended the simulator, which already ran several studies and checked their steps. It gained a disk that fills, the cost of each kind of fault, and three expectations: no operator, no finished training lost to a node, and no growth.

- **Ten small studies save 1,000 versions each,** with 0.2 s of training. Eight invite 6 of 20 hospitals, and two need all of their five. A study of 20M parameters saves 20 versions beside them. More would take over 10 GB.
- **The leader dies at every tenth upload peak** of the first study, for a second. The other studies are then at any point of their rounds. Nothing waits for the cluster to be healthy again.
- **Between two deaths, one hospital of the 20 loses power** for half a second, with all its agents.
- **One follower has 100 MB free** for 90 s, while leaders go on dying. **One hospital uploads random words** from version 203 on, until it is convicted.

A fault's cost is the most that it delayed a version of any small study, beyond that study's median. The older `stalled_s` ends at the first sign of progress in one study, so it would miss a study that hangs.
The rule for lost trainings blames the nodes for every loss that nothing else explains.

## What it found

**A full follower stopped itself just when it was needed.** A node checked its room before it took an upload or a model, but not before it took a peer's copy of a batch. A full node steps aside, and so usually gets no copies.
With the leader dead, it was the only peer left. The copy filled its disk, the failed write stopped it, and every study lost its majority. One full run broke off at this point without its logs being kept, and a shorter scenario then showed the cause.

One check now comes before every chunk of a model, an upload, a batch or a scratch file, and a disk that is only full no longer stops the node there. A long object must leave 64 MiB free and a short one 32 MiB, so small studies keep some room.
`scenarios/full_follower.toml` failed before that change, and is in `make test`. The soak test itself is not, since even its short form takes over a minute.

**Two of our own measures were wrong at first.** The saboteur's training for a second study, which that study rightly refused, was blamed on a node. And the simulated disk counted a file's holes as used room.

## The figures

This is one run of a release build of `d686108c`, on a quiet machine with 32 cores. It took 12 minutes with its checks, and 8.7 GB of disk.
All 10,020 versions were saved without an operator. The checker found no broken promise, and the largest error of a step was 8.0e-4, against a limit of 1e-3. No accepted upload was sent again, and a fault explained every election.

| Fault | Times | Median cost, s | Worst, s | Finished trainings lost |
|---|--:|--:|--:|--:|
| The leader dies (targets 3 s and 8 s) | 100 | 1.1 | 1.7 | 5, but see below |
| A hospital reboots | 100 | 0.6 | 1.1 | 115 |
| A follower's disk fills | 1 | 0.0 | 0.0 | 0 |
| A hospital spoils a sum | 1 | 0.4 | 0.4 | 5 |

The slowest deaths came while the follower's disk was full. The large study's versions took 26 to 30 s, with a median training of 23 s. It lost one round, and that is not in the times above.
Reboots aborted 25 rounds in all, since [a site that restarts before its upload is on disk must withdraw](missing-sites.md#every-site-is-required).

**That run did not pass,** because it blamed five lost trainings on the nodes. Its record was not kept. What we printed of it showed that every lost round had invited a site that was struck at that time, and that one abort had a reason other than a reboot or the spoiled sum.
We believe that the saboteur's conviction aborted another study's sealed round, as it must, and with it the training of that round's five honest sites. A short scenario showed the measure blaming the last death for exactly such rounds. We could not confirm it for this run itself.

| The largest node, at the first study's version | 17 to 250 | 250 to 500 | 500 to 750 | 750 to 900 |
|---|---|---|---|---|
| Memory, MB | 134 to 283 | 140 to 338 | 155 to 456 | 152 to 357 |
| Open files | 521 to 651 | 489 to 621 | 438 to 642 | 475 to 640 |
| Memory when no node dies, MB | 213 to 348 | 327 to 407 | 375 to 408 | 398 to 401 |
| Open files when no node dies | 596 to 647 | 585 to 640 | 568 to 626 | 522 to 610 |

A node that dies every 15 s cannot show a leak. So the last two rows are from a run of `3f2ed1fa` without the deaths, which passed, in the test build on a busy machine. Its large study saved 12 versions and ended halfway.
Memory rose while that study ran, and then stayed within 10 MB over 5,000 small versions. We have not shown that it levels off over hundreds of large versions, and this is too coarse to show [the 37 bytes that each version adds to the ledger](bugs/memory-grows.md).

An earlier run with the deaths, on a machine with up to 260 runnable processes, also saved all its versions. There a death cost 1.4 s in the median and 14.3 s at worst.

### The final code

One run of a release build of `ef0bbf8e`, which has the changed measure below, **passed.** It shared its 32 cores with the test suite and with sweeps.
All 10,020 versions were saved in 580 s, with no violation and a largest error of 8.0e-4. The largest node went from 181 to 201 MB, and from 583 to 568 open files.

| Fault | Times | Median cost, s | Worst, s | Finished trainings lost |
|---|--:|--:|--:|--:|
| The leader dies | 100 | 1.2 | 2.7 | 0 |
| A hospital reboots | 100 | 0.6 | 1.6 | 109 |
| A follower's disk fills | 1 | 0.0 | 0.0 | 0 |
| A hospital spoils a sum | 1 | 0.5 | 0.5 | 5 |

It aborted 23 rounds, but none as `site_shut_out`. So the changed measure played no part in the pass, and this run neither confirms nor refutes our reading of the five trainings above.

### Release 0.5.0

One run of a test build of `25da8e66` **passed,** with its folders on a file system in memory. It shared its 32 cores with other tests, at a load of up to about 135.
All 10,020 versions were saved in 15 minutes, with no violation and a largest error of 8.1e-4. The largest node went from 216 to 241 MB, and from 600 to 602 open files.

| Fault | Times | Median cost, s | Worst, s | Finished trainings lost |
|---|--:|--:|--:|--:|
| The leader dies | 100 | 1.3 | 3.2 | 0 |
| A hospital reboots | 100 | 0.9 | 2.8 | 170 |
| A follower's disk fills | 1 | 0.9 | 0.9 | 0 |
| A hospital spoils a sum | 1 | 0.1 | 0.1 | 5 |

It aborted 37 rounds. One was the spoiled sum, and the others lacked deals or uploads. None was `site_shut_out`, so the changed measure again played no part.

**The five trainings.** A whole run has only one conviction, so it seldom meets that case. We cut the scenario down to its ten small studies, 16 versions, one death of the leader and the saboteur, and played it three times.
Two runs lost the five trainings of the spoiled sum. In the third, the conviction also aborted a round of another study as `site_shut_out`, which lost exactly five more.
That is what the failed run showed: one further abort, and five further trainings. So we take them as explained, though that run's own record is gone.

## Changed tests

`max_trainings_lost_to_nodes` used to count a round that was aborted because one of its sealed sites had been convicted in another study. Such a round is now charged to that site, if the scenario had struck it. The limit, the seed and the workload are unchanged.
With six studies and five saboteurs, the old measure blamed one death for 14 trainings. The new one blamed it for none, in two runs with 11 such rounds.
A second reader found it as strict for the nodes. It moves only rounds that the log aborts as `site_shut_out`, and that had invited a site which was both struck and convicted.
