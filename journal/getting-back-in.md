# How a site that has restarted gets back into a round

## The problem

A round with sites to spare goes on without one that has restarted, and so without its team. If that is a large hospital, the version lacks a tenth of the records or more, although the site may be back in seconds.

## The options

- **A new attempt.** The round is aborted, and all sites deal again and [send the updates that they have](sending-again.md). It needs no new cryptography, but every upload that has begun is sent again.
- **A fresh self seed.** The site keeps its mask key, and deals new seeds to the same committee. The seal names one of its two dealings, and the holders keep the other back. Nobody else does anything. [An experiment on real masks](bugs/reboot-costs-the-round.md) showed that this hides the difference of its two uploads.

We built the first. For the second we have only [a model](../bench/getting_back_in.py), which plays 2,000 rounds of each load. In each, one site restarts at a random time before its upload has ended, and is away for 30 s. Sites are drawn by their records, uploads take 23 bits a value, and trainers stop at the deadline.
The model's one measured input is a new attempt's set-up, which took 0.27 s for 30 simulated sites on real nodes. We gave the lone deal a tenth of that. A set-up of 5 s changes no share by more than a point, and no time by more than a second. Links and training times are assumed.

| Load | The site | Records counted | Versions with all records | Seconds a round | Uploads sent again |
|---|---|--:|--:|--:|--:|
| 99 sites, a fifth on 17 Mbit/s; 300M values; 20 minutes of training in a box of 40 | Stays out | 90.7% | 0% | 1,617 | 0% |
| | New attempt | 99.9% | 95% | 1,970 | 6% |
| | Fresh seed | 100.0% | 100% | 2,005 | 0% |
| 300 sites that all fill a box of 10 minutes; 20M values | Stays out | 97.4% | 0% | 632 | 0% |
| | New attempt | 99.7% | 87% | 632 | 0% |
| | Fresh seed | 99.7% | 87% | 632 | 0% |
| The same with a long tail of training times | Stays out | 97.4% | 0% | 601 | 0% |
| | New attempt | 100.0% | 94% | 601 | 35% |
| | Fresh seed | 100.0% | 98% | 601 | 0% |
| 12 sites; 370M values; 2 minutes of training in a box of 4 | Stays out | 58.4% | 0% | 148 | 0% |
| | New attempt | 95.7% | 90% | 203 | 17% |
| | Fresh seed | 95.7% | 90% | 203 | 0% |

## Why the new attempt won

The restarted site must train again either way, and the others' second uploads hide behind that. So a fresh seed gains no time, and at most 0.1% of the records. It saves bytes, up to a third of a round's uploads with a long tail.
That does not pay for a second kind of dealing in the seal, the holders' checks and the evidence. Nor could it serve differential privacy, where a site pledges its noise before the rotation is known.
It would be worth another look if the nodes' links were the limit and sites restarted in most rounds.

## The rule

[The manual](../spec/scheduling.md#when-a-site-restarts) has it. Three parts were not obvious.

- **The site trains while it is withdrawn.** Its report of that work tells the leader that its trainer is up. Without that sign, the new cohort could form without it, since the other sites have trained and are waiting.
- **The new attempt keeps the deadline.** Otherwise each restart would add a time box, and a few hostile sites could hold a version for long.
- **Time up to the deadline counts as free,** as it does for any slow site. Weighed against the round that would have closed early, a return rarely pays at the default `inclusion`. So a round with a loose box becomes longer, as the first and last loads show. `inclusion = 0` lets nobody back in.

On real nodes, 30 simulated sites in teams trained for 10 s in a box of 20 s, and the largest rebooted in mid-upload. That version counted all 30 sites and took 23.0 s, where the one before it and the two after it took 15.7 to 16.0 s.

A site that has lost its state folder is not let back in, and neither is one that was offline throughout the set-up.
