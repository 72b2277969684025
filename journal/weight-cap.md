# Lowering the cap on weights, so that unequal hospitals are all counted

**The problem.** [No sum is opened](bugs/one-site-sum.md) in which one site has nine tenths of the weight, not counting the second heaviest. Two reviews of 0.3.0 found that ordinary consortia break this rule.
Hospitals of 5,000, 3,000 and 500 records never saved a version, and nor would 32% of three-site consortia. With 18,000, 4,000, 800, 600 and 400, each version cost four aborted rounds and then had 24% of the records.

| Option | Result |
|---|---|
| [Leave the heavy site out](bugs/heavy-site-sits-out.md), as 0.3.0 did | It needs a quorum without that site, and took four reviews to make safe against false weights. An honest site could still miss a version |
| [Say so before anyone trains](bugs/unequal-weights.md) | No training is wasted, but the root must sign a new study |
| Take the highest cap that passes the rule | A review of the design ran it: weights of 4,000, 3, 3 and 3 get a cap of 53, and the step has a cosine of 0.995 with the heavy site's update. Among five sites, 86% of single dropouts break the rule again |
| Choose a cap for each round | In the same review, a false weight that moved the cap between versions gave cosines of 0.92 to 0.996 |
| **Take the third heaviest weight, for good** | There, a cosine of 0.50, and 0.7% of dropouts break the rule |

We built the last. [The protocol](../spec/protocol.md#the-cap-on-weights) has its rules. Both consortia above now count every hospital from their first version, with no round aborted for the weights.
The price is the estimate: the five hospitals count for 800, 800, 800, 600 and 400. One round in which the middle-sized hospitals are away lowers the cap for the rest of the study.

Since release 0.5.0 the cap [may rise again](raising-the-cap.md), and [longer combinations are weighed](one-gate.md).

## Decisions on the way

- **The cap also falls after a lopsided seal.** With cohorts alone, accomplices could balance a false weight in their deals and then send nothing, in every round. The heaviest of lopsided weights is at least nine times the third heaviest, so from 20,000 the cap can fall only four times. That bound replaces the old rule's misses, its longer set-ups and its special invitations.
- **Two promises collide after `study restore`.** The cap should never rise, and never differ between sums on one model. A repeated step keeps the cap of the first time, because only the second promise protects an update.
- **The retry rule now weighs differences.** It took any three sites as enough, and the review got a cosine of 0.9998 from weights of 4,000, 60 and 40 with exact repeats. We weigh the difference from each opened set, but not longer combinations, whose coefficients would need a search of their own. The cost is that a small study can wait for the root after a lost sum, if a heavy site then leaves.
- **`accepted` lines keep the declared weight.** An auditor needs it to judge the cap, and a changed number of records must still outdate the opened sums. The line `cap_lowered` lists the weights that called for it, since a cohort's absent members have no `accepted` line. Those weights are the coordinator's word: the sites' signed dealings are not in the log.
- **The root's permit travels in the context.** A new charter would have a new digest, and so be a new study. Sites of an old study must still see that the root signed the rule.
- **The weights in the polls stay.** A study that may not lower its cap then waits without anyone training, and goes on as soon as other sites come online. If the balancing sites are online but keep dropping out, its rounds are aborted instead.
- **Holders now check the weights.** Before, only the leader did. They cannot see whether a sum is zero, so a lopsided sum of zeros now stays closed too.

## What is left

Sites do not remember the cap. A coordinator that lies can pick any signed cap that passes the rule, or another in each round, just as it can already open two sums on one model. `audit verify` rejects a log that shows either.

**The tests** are the ledger's [`heavy_sites.rs`](../crates/core/ledger/tests/ledger/heavy_sites.rs), the site's [`weight_caps.rs`](../crates/core/site-machine/tests/machine/weight_caps.rs), the verifier's [`weights.rs`](../crates/io/audit/tests/verify/weights.rs), and [`test_unequal_weights.py`](../python/tests/test_unequal_weights.py) on real processes.
