# While the cap on weights may not fall, an idle site can have every round aborted

**This bug went with [the gate](../removing-the-gate.md).** There is no cap that may not fall. [A revision](../revisions.md) signs a lower `max_samples`. The rest of this entry describes release 0.5.0.

**How it shows.** [An attack on the proven uploads](../attacking-the-proven-uploads.md) found it. A hostile site proves an update of zeros, under a weight with which the cohort is just balanced, such as 80 beside six sites of 2.
Each round is aborted, and nobody is named. The reason is `one_site_outweighs`, or `too_few_moved` if under three sites moved.

**The cause.** The nodes learn that one site kept still, but not which. If it was a light one, the sum would be little more than the heavy site's update. A lower cap on weights mends that at the cost of one round.
But the cap may not fall once a sum has been opened on this model, or below the charter's `least_weight_cap`.

**What we considered.** Groups of sites could sit out by turns, as they do for [a fixed bound](fixed-bounds-wait.md).

- After an opened sum, that would expose a site. In the example, a retry with the heavy site and fewer light ones is lopsided. So is the difference from the opened sum, if the heavy site's group sits out. The nodes cannot know that the heavy site is the hostile one, and the retry rule rightly refuses both.
- Under `least_weight_cap` the turns could succeed, but would be needed for every version. They would leave an honest heavy site out for its weight whenever a light one kept still. They would not end the stall either, since a hostile site can also make such a study wait by declaring a lopsided weight.

**What we built and took back.** In commit `f90316c6`, idle sites that had kept a sum closed withdrew from the next rounds, and any site that stayed was taken to have moved. The attack then cost one round in place of ten of ten.
An independent review played five sites of which three were idle, under an honest coordinator. The audit log named each of the three, and so published their whole updates, which breaks the frozen promise B8. A crafted model could turn that into a test for one patient. A wait is the lesser harm.

Since [the gate](../one-gate.md) counts idle sites, a site that moved in a lost sum and is idle in its retries also holds a study that has no sites to spare, whatever the weights.

**The fix under `least_weight_cap`.** The cap used to fall to the third heaviest weight or not at all. If idle sites have kept a sum closed and the root has not signed for that cap, it now falls to the least one that the root has signed for, provided that this balances the sum.
In the example, a least cap of 6 costs one round in place of ten of ten. Weights that are lopsided by themselves still wait for a permit, since `status` can name their heaviest site.

**Why no fix is possible after an opened sum.** The nodes see the same if an honest light site is the idle one, so a retry must be safe in that case. Five light sites move then, and a reader may be one of them. Suppose that the retry counts `k` of the five, and the heavy site for `c`.
The retry hides the heavy site only if `c < 18 (k - 1)`. Its difference from the opened sum has the other `6 - k` light sites, and hides it only if `80 - c < 18 (5 - k)`. Together those need `80 < 72`. So no set and no cap is safe, not even `c = 0`.

**The way on.** The root signs a waiver for every site of the opened sum, or a permit for a lower cap. [The runbook](../../docs/runbook.md#unequalweights) has both. A study that counts only three sites needs a fourth.

**Why a proof by the heavy site would not do (K118).** It could prove that it moved, which would end the attack by that site. But the idle one may as well be a light site. The sum of 80 and five times 2 is then truly lopsided, and must stay closed.
To find that site, every site would have to prove that it moved, which names the idle ones and so publishes their updates. A hostile site could also pass any such proof with a step of next to nothing. So the study can only wait, and [`status` now says why](idle-wait-unexplained.md).

**The tests.** `an_idle_site_cannot_hold_the_retry_of_an_opened_sum` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs) has ten rounds of ten aborted. `an_idle_site_cannot_hold_a_study_that_has_a_least_cap` now passes, and `test_one_sum.py` has that case on real processes.
The two tests after them show that the root can end the wait, and that the heavy site's group may not sit out.
