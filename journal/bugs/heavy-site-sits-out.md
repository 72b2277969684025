# An honest heavy site could be left out of a version

**This bug is fixed.** A study now [lowers its cap on weights](../weight-cap.md), and no site is left out for its weight. The rule and the tests that this page describes were deleted by the commit "weights: lower the cap instead of leaving heavy sites out". The bug came with [the fix for a sum that was one site's update](one-site-sum.md), which mended a worse one.

**How it showed.** The fifth check of the promises found it, in the episode `heavy-sites`. Three sites have three records each, and four have about a thousand. While two of the large ones are away, the rounds are rightly aborted as `one_site_outweighs`.
When they returned, the next round might not invite the heaviest site, although it was punctual and the sum with it would have been safe. That one version was the right mean of the other sites, and nothing was revealed.

**The cause.** Any site can claim the greatest weight, so each such abort gives the heaviest site a miss. From the fourth abort on, every other round did not invite it. The leader learns the weights only after it has invited the sites, so it could not know that those which had returned would balance it.

**The first fix.** The ledger now decides once it knows the weights, which the sites give with their deals. The rule is in [`round/cohort.rs`](../../crates/core/ledger/src/round/cohort.rs).

- A site whose only fault is its weight is still invited, unless it would take the place of another online site.
- From the fourth abort on, a cohort is formed without the dealers that outweigh it, if the others are a quorum that the retry rule allows. No sum with one of those dealers could have been opened, whoever else delivered. Nobody has uploaded yet, so no receipt is voided.
- That does not help if the dealers which balance a heavy site do not deliver, or if the retry rule forbids the others. A site that outweighs two such rounds, although the others were enough, is not invited to every other round, as before. So a false weight cannot stop the study in that way either.

We had planned to remember each site's last weight, and to decide at the invitation. That is only a guess: an accomplice can be online and send nothing, and an honest site can return a moment later.

The first form of this fix waited for the uploads, and then voided the heavy site's batch. That broke the promise that an accepted update is sent only once, and [the checker was loosened to allow it](../changed-tests.md#a-heavy-site-voids-no-receipt). Both are undone.

**The tests** are in [the ledger's `heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs). The first is the case above. Others have an accomplice that comes and goes, two false weights, and three that balance each other.
`test_a_site_that_claims_most_of_the_weight_cannot_stop_a_study_that_can_spare_it` in [`test_one_sum.py`](../../python/tests/test_one_sum.py) leaves a site out on real processes. So does `a_study_does_without_a_site_that_outweighs_the_others_and_voids_no_receipt` in [`sim.rs`](../../testing/sim/tests/sim.rs), under the checker.

**An independent review** found that the first form let a false weight stop a study, if the quorum then needed an honest site that took more than ten time boxes. The heavy site's upload made the quorum, so no round was given up for want of uploads, and no wait ever doubled.
On real processes twelve rounds in a row were aborted. Now a round also counts against the heavy site if it ended without a site that had joined it, and the others could have made a quorum. After two such rounds the heavy site is not invited to every other one, and that study saved its version in the eighth round.
A site that is slow only to upload no longer needs that, since the heavy site is then not in the cohort. One that is slow to deal still does.
The test is `a_heavy_site_is_not_invited_if_it_keeps_rounds_from_waiting_for_a_slow_site_that_could_replace_it`. The price is that an honest heavy site can still miss a version, after six aborts of which two also lost a site.
The leader cannot tell that from the attack before it invites, and we know of no rule that serves both. `a_heavy_site_is_invited_once_a_site_that_balances_it_has_stopped_dropping_out` is expected to fail.

**A second independent review** tried accomplices, retries after an opened sum, slow sites, and four killed leaders on real processes. No receipt was voided and no lopsided sum was opened.
But false weights could still stop a study whose quorum needed an honest site that was slow even to send its keys. Their deals made the quorum, the cohort was formed without that site, and the round did not count against them, since it had never joined.
On real processes, with two false weights and a site behind a round trip of 0.7 s, all ten rounds that we watched were aborted. From the fourth abort on, [a set-up whose dealers could only give a lopsided sum](../../crates/core/ledger/src/scheduler/setup.rs) now waits for online sites as one that lacks its quorum does. That study then saved its version in the fifth round.
The test is `a_set_up_waits_for_a_silent_online_site_that_could_replace_a_heavy_one`.

**A third independent review** added a frozen slow site, a killed node and an accomplice that withdraws, and those studies went on. So did studies with differential privacy, in which a trainer's sample count has no weight.
But three false weights could balance each other in their deals, so that the set-up did not wait, and two of them could then withdraw. On real processes all twelve rounds that we watched were aborted.
From the fifth abort on, the set-up now waits for online sites whatever the dealers weigh. The test is `accomplices_that_balance_each_other_and_withdraw_cannot_keep_a_slow_site_out`, which failed before. The study on real processes then saved each version in its sixth round.
A fourth independent review had the three accomplices take turns at delivering, on real processes, which cost one version ten aborted rounds and 112 s but did not stop the study.

**The cost.** A round that would be aborted anyway, or that follows five aborts of which one was for the weights, can wait for a silent online site for half a time box, from 15 s to 5 min. A site that is left out has trained in vain. If the dealers that balance it do not deliver, the round is lost, which each false weight can bring about a few times for each version. The ledger has one more field in format 7. A cluster in format 6 behaves as before.
