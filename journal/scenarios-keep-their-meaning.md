# Scenarios keep their meaning under teams and signed weights

## The problem

Release 0.5.0 lowered the cap on weights by itself. Now only the root sets weights, and the simulator signed no revision, so a scenario with a giant stalled. The key `unattended` had become an unknown word, so two scenarios of 0.5.0 exited 1.
With `--teams`, five fault scenarios had no verdict.

## The root

| Option | Verdict |
|---|---|
| Accept `dominant_site` in every scenario | It would play another study than the default, and hide the wait. |
| Work the cap out from the drawn samples, and sign it in the first charter | The settings would depend on the world, which no operator knows. |
| Sign the revision that `status` asks for | Chosen. It plays what users do, with real approvals by real agents. |

`unattended` is back, and forbids any revision once the first round has begun. A cap that is named before any training is part of setting the study up.

**The first run found a fault of the product.** In `near_misses` the study named 88,190, the root signed it, and one conviction later the study waited again and named 86,156. The cap only just suited the sites that were online, so any absence made the weights lopsided again.
A study with teams of one now names the highest cap that suits every quorum of its online sites.

## The fault scenarios with `--teams`

Other work kept the machine's load between 130 and 200 on 32 cores throughout.

| Scenario | What happened | Cause | Change |
|---|---|---|---|
| `cold_restarts` | No version in 300 s | Six of 16 sites drop out of every attempt. Three of five teams stay whole in 0.4% of them. Each attempt then waits `max_wait_s` for the silent sites. The restarts play no part. | `--teams` lowers a quorum that most rounds would miss, here to 3. It passes in 165 s, of which one such wait takes 109 s. |
| `every_fault` | One event in `not_run` | `uploads:3` counted parked uploads, and `among = "uploaded"` only receipts, of which there were none yet. | Both count parked uploads. |
| `several_studies` | Passed in 370 s | A conviction took a team out of each study for good. Ten sites were left for a quorum of seven, and each dropout in the team of four cost 109 s. | The root mends the teams. It passes in 150 s. |
| `outsiders` | Stalled at version 6 | Four revocations took four teams out, and nine senders of garbage broke most of the ten others. | The same. The checker then wrongly objected to a batch that was voided for a revoked site's mate: see `changed-tests.md`. |
| `waiting_uploads` | Refused at signing | Its quorum of 30 in 40 is one that signing refuses by design. | The study takes the quorum that the refusal names. |

So none was a fault of the nodes. Two were the price of teams, which we had not expected to be so steep in small worlds: a site that never delivers takes two others with it.

We then played 28 short scenarios with `--teams`, on a build in which sites send their updates again, and 27 passed.

**`two_passes` stalls with `--teams`.** Four of its 24 sites drop out of every attempt, and they break four teams in about half of them, which leaves 12 sites for a quorum of 14. The estimate that lowers a quorum takes dropouts as independent, and put that just under a half.
Each such attempt waits 110 s, since the simulator's dropouts stay silent until it ends. We did not move the threshold to make it pass.

**What remains.** A round that lacks its quorum goes on waiting for an offline site, although an approved revision that would give it the sites is ready.
