# Spending the time box on training

## The problem

A round's *time box* must hold a site's download, its training and its upload. The agent used to take its upload time from its last upload, which had queued at the nodes with everyone else's.
So all sites stopped early together, queued again, and stopped earlier still. An independent review of `7d6f251` ran `real_rush.toml` (300 sites, 20M parameters, a ten-minute box, nodes on 1 Gbit/s), and its three rounds kept
27%, 76% and 53% of the training that the sites could have done. The worst region was counted 0.40 times as often as the best. `crowded_links.toml` kept 47%.

A run at real speed takes half an hour, so we worked with `scenarios/scaled_rush.toml`, in which each transfer takes the same share of a one-minute box. It forecast the training kept to within 0.01.
It does not forecast a round's length, because elections and other fixed timers weigh ten times as much in it.

## Knowing one's own link

| Option | Why it was or was not chosen |
|---|---|
| The last upload's time, as before | It measures the queue. Round 1 has no last upload. |
| The download's time | It queues too, and a hospital's downlink is often five to ten times its uplink. It remains as the fallback when a speed test fails. |
| The fastest upload so far | It is right once a site has happened to upload alone, which a site that is always cut short never does. We use it only to correct a test upwards. |
| A speed that the hospital declares | One more setting that can be wrong. |
| **A speed test during the download** | Chosen. The nodes' inbound links are idle then. It sends 1/32 of a model in every fourth round, and again after a missed round. |

Only the first and the last were built. The test is accurate enough: in a first run at real speed, the 62 rural uploads that started just in time were accepted between 591 and 605 s into a box of 600 s.
In the scaled copy a test lasts only 0.4 s, and on a busy machine it twice made a link look twice as fast, which cost that site its round.

## Spreading the fast uploads

Sites on fast links would all start in the box's last seconds. So each starts at a random moment of a span that is twice its download's time, and at most a tenth of the box.
The nodes have just served everyone, so the download says how busy they are, and no message or setting is needed. The round then waits for whatever queue remains, by [the closing rule](closing-rule.md).

## When a node dies in the rush

An upload over a satellite link takes over five minutes. If its node died, it started over and missed the round. Now a node passes a slow upload on to a peer while it arrives, as a *standby copy*,
and the site goes on from where that copy ends. We compared one round of the scaled copy, with the leader killed in the rush, on a busy machine:

| | Sites counted, of 82 that did not drop | Training kept | The nodes' disk writes |
|---|---|---|---|
| Without standby copies | 79, 77, 78 | 0.80, 0.80, 0.80 | 235 MB |
| **With them** | 81, 82, 81 | 0.83, 0.85, 0.82 | 630 to 760 MB |

The sites that were still lost showed a bug. A node sent a site on to its copy only once, and the copy's node stopped reporting the copy as soon as the site's offer arrived. So one reset connection made the upload start over,
in three of eight further runs. A node now sends a site on for 10 s, to whichever peer has more bytes than itself. In twelve runs after that, no slow upload started over. Four of them still lost one to three sites, which were seconds late for a grace of 1.2 s.

Two other answers were not built. Keeping the round open for an upload that starts over would add five minutes. Having the site send to two nodes would halve the link that is already too thin.

A leader that freezes costs more than one that dies, because a site waits up to 10 s for a silent node that has its bytes. In the scaled copy, two such runs took 70 s and lost two and three rural sites.
We did not run that at real speed, where the grace after the box is 12 s and not 1.2 s.

## The results

Three runs of `real_rush.toml` at real speed, on the code of `e67cded`, near enough. Each had three 3-core VMs as nodes, limited to 1 Gbit/s, and three 6-core VMs for the sites ([how](../testing/sim/README.md#running-a-fleet)).
The first is the scenario as it is. The others have other seeds and links. None had a violation or an aborted round.

| | Target | Seed 4127 | Seed 5 | Seed 77 |
|---|---|---|---|---|
| Sites, and their uplinks in Mbit/s | | 160 at 200, 150 at 30, 70 at 5, 20 at 2 | 120 at 100, 170 at 20, 85 at 6, 25 at 3 | 200 at 500, 120 at 50, 60 at 4, 20 at 2 |
| Their downlinks | | 500, 100, 25, 20 | 300, 80, 30, 25 | 1000, 150, 20, 15 |
| Training kept | 0.85 | 0.862 | 0.867 | 0.858 |
| The same in round 1 | 0.75 | 0.835 | 0.843 | 0.839 |
| Each version, s. The leader dies in the third | 630 | 609, 619, 620 | 610, 610, 629 | 608, 610, 622 |
| The worst region's counted share over the best's | 0.9 | 0.95 | 0.93 | 0.97 |
| Sites counted, of 273 that did not drop | all | 273, 273, **272** | all | all |

**The leader's death still costs something.** It made the round 10 to 20 s longer than a round without a fault usually is, because uploads that have no standby copy start over at the two other nodes.
In the first run it also cost one site, whose upload of 21 s was too short for a copy and came 2 s too late. That run had a second election 6 s after the first, which we have not explained.
In the third run a node stepped aside once during the downloads, because its calls to a peer waited 3 s on the full link. That cost no site.

These runs were made before the mend to standby copies above. With it, one round of `real_rush.toml` on one 32-core machine, with the leader killed in that round, counted all 273 sites, kept 0.837 and took 619 s.

`crowded_links.toml` kept 0.82 at 28.6 s a version, against targets of 0.8 and 30 s, and its worst region was counted at 0.97 of the best. Another seed gave 0.82, 29.0 s and 0.93. Both ran on one 8-core VM.

## On real records

`python examples/sepsis/time_box.py FOLDER OUT --slow-links --median-s 15 --seconds 800 --ways boxed --goal 0.83 --seed N` gives 100 hospitals the links of `real_rush.toml`, scaled to a 15 s box and a model that is padded to 1.1M parameters.
Both commits ran side by side on one 7-core VM for each seed.

| Seconds to an AUROC of | `7d6f251`, seeds 1, 2 and 3 | Now |
|---|---|---|
| 0.80 | 280, 284, 294 | 278, 284, 295 |
| 0.82 | 503, 468, 476 | 456, 475, 505 |
| 0.83 | 751, 669, 645 | 657, 653, 633 |

**We expected a clear gain, and there is at most a small one.** The goal of 0.83 came 2 to 13% sooner, but the curve is nearly flat there, and the earlier marks show no difference. Both commits counted every site at some time.
We did not measure the training kept in these runs. A likely reason is that this model's progress follows the number of versions more than the steps in each: [halving the box](#how-short-a-box-should-be) also made it learn sooner.
So keeping the training pays where local work is what limits a study, and this example is not such a study.

## How short a box should be

`python examples/sepsis/time_box.py FOLDER OUT --seed N` trains on real records at 100 hospitals. Training takes 3 s at the median, and twenty times as long at the 99th percentile. Each study ran for 200 s, with seeds 1, 2 and 3.
Commit `c2bc5b1`, with an 8-core virtual machine for each study.

| Training | Seconds to an AUROC of 0.80 | AUROC at the end | Sites counted |
|---|---|---|---|
| Whole, closing at the quorum | 49, 57, 58 | 0.834, 0.839, 0.836 | 93, 94, 93 |
| Boxed to the median | 50, 42, 41 | 0.838, 0.841, 0.838 | 100 |
| The same, normalized as in FedNova | 48, 45, 41 | 0.838, 0.839, 0.837 | 100 |
| Boxed to half the median (`--box 0.5`) | 28, 27, 27 | 0.842, 0.845, 0.839 | 100 |

**With seed 1, a box of the median reached 0.80 no sooner.** A busy 32-core machine gave the same: 46 s whole and 47 s boxed, and for seed 2, 55 and 40 s. An earlier commit gave 57, 59 and 66 s against 40, 42 and 39.
A shorter box pays for as long as the transfers are small beside it.

## What is left

At real speed, a site that is cut short loses about a minute to its download in round 1 and half a minute later, because all sites share the nodes' links until all are done. Serving them in turn would halve that wait, which by arithmetic adds 0.02 to 0.03.
We did not build it. A node knows neither its own link's speed nor which sites are thin, so it would need one more control loop, and the spread above would lose its measure.
