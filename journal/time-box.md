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

Only the first and the last were built. The test is accurate enough: at real speed, the 62 rural uploads that started just in time were accepted between 591 and 605 s into a box of 600 s.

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

Two other answers were not built. Keeping the round open for an upload that starts over would add five minutes. Having the site send to two nodes would halve the link that is already too thin.

A leader that freezes costs more than one that dies, because a site waits up to 10 s for a silent node that has its bytes. In the scaled copy, two such runs took 70 s and lost two and three rural sites.
We did not run that at real speed, where the grace after the box is 12 s and not 1.2 s.

## The results

RESULTS

## On real records

`python examples/sepsis/time_box.py FOLDER OUT --slow-links --median-s 15 --seconds 800 --ways boxed --goal 0.83 --seed N` gives 100 hospitals the links of `real_rush.toml`, scaled to a 15 s box and a model that is padded to 1.1M parameters.
Both commits ran side by side on one 7-core VM for each seed.

| Seconds to an AUROC of | `7d6f251`, seeds 1, 2 and 3 | Now |
|---|---|---|
| 0.80 | 280, 284, 294 | 278, 284, 295 |
| 0.82 | 503, 468, 476 | 456, 475, 505 |
| 0.83 | 751, 669, 645 | 657, 653, 633 |

**We expected a clear gain, and there is at most a small one.** The goal of 0.83 came 2 to 13% sooner, but the curve is nearly flat there, and the earlier marks show no difference. Both commits counted every site at some time.
We did not measure the training kept in these runs. A likely reason is that this model's progress follows the number of versions more than the steps in each: [halving the box](../docs/long-tail.md#figures) also made it learn sooner.
So keeping the training pays where local work is what limits a study, and this example is not such a study.

## What is left

At real speed, a site that is cut short loses about a minute to its download in round 1 and half a minute later, because all sites share the nodes' links until all are done. Serving them in turn would halve that wait, which by arithmetic adds 0.02 to 0.03.
We did not build it. A node knows neither its own link's speed nor which sites are thin, so it would need one more control loop, and the spread above would lose its measure.
