# Sites are counted in fixed teams

**The problem.** One ordinary dropout gave every hospital that site's update, as the difference of two steps. On three nodes and twelve agents the best placed hospital got it at a cosine of 0.9995. The gate of release 0.5.0 compared only sums on one model, so it never saw this.
[The manual](../docs/teams.md) has the rule that replaced it.

## The candidates

These figures are from simulations that were made before the design. The cosines are for the worst of twelve unequal sites, under small learning rates.

| Rule | Cosine | Why not |
|---|--:|---|
| Count whoever delivers | 1.00 | It is the leak. It stays as `changing_sites`. |
| Pairs | 0.99 | Each partner gets the other's update. |
| Noise of ten updates in each sum | 0.93 | No amount suits every model. It took a logistic regression from an AUROC of 0.814 to 0.634. |
| Secret weights, or secret sitting out | 1.00 | They hide nothing. |
| Teams of three, with all updates scaled to one length | 0.83 | It erased a condition that one hospital alone had, and understated the risk of sepsis by a quarter. |
| **Teams of three, with the true weighted mean** | | It is chosen. It leaves a site that dominates its team visible, and the manual says so. |

[`test_teams.py`](../python/tests/test_teams.py) plays a dropout, an idle site, a revocation and an absence among five on real processes, with similar weights. The best guess stays below 0.9 in each, and is above 0.99 with teams of one.

## Decisions in the building

**The leader names who is there, and each replica cuts the teams itself.** So no leader can choose a site's mates. The invitation carries the invited teams, and its digest is in the masks, so holders need no history. Teams in a site's kit would not survive a new or read-only kit.

**A heavy site joins a team before it grows one.** Cutting strictly in order gives the fourth of four sites of 900 samples, beside 300 sites of one, a team of 103 that is never whole. It now joins its like, and no team has more than four.

**An idle site first sends its zeros.** If it withdrew at once, a warm-up that begins at a rate of zero would never save a step. The cost is one attempt when a site first falls idle. The instruction to withdraw then stays for as long as some site uses it.
Once sites are told to withdraw, the nodes no longer demand that none is idle. A hostile site could otherwise stop a study for good by sending zeros, and nobody could name it.

**One team knows its idle sites by name.** A count would be cheaper by one attempt, but stays the same if one site wakes as another falls idle. Names also let the nodes open a sum that the worst case would keep closed, such as weights of 100, 100, 100, 10 and 1 with the last two idle.

**Named sums wait for every site without a limit.** A site that missed the first round used to be left out for good. Any limit would bring that back, so only the operator ends the wait.

**A site that only scores fills no quorum, with one exception.** Signing cannot know which shown sites will only score, and already demands a quorum of three more than the shown sites. Three trainers and one scorer would thus never have started. The scorer joins the team if the trainers alone are too few.

**A study that continues another refuses terms that its teams do not fit,** such as a lower `max_samples`. A site that the new list drops is no such case. Its team is taken over as it was, and sits out until a revision has the mates' consent.

**A site that left a team that went on forms no new one by itself.** Its update may be known, so its two new mates would be a pair.

**A seal is kept whole by voiding batches.** The leader leaves out all broken teams in one decision, with their sites that have not yet uploaded. Otherwise these would break the new batches while the others send their uploads again.
In a large round nearly every batch holds such a site, so nearly every upload is sent twice. Parking uploads at the nodes until their teams are whole avoids that, and [was built next](parking.md).

**The margin of spare sites is rounded down to whole teams.** Six sites with a quorum of three have a margin of one, so no team could otherwise be benched.

**The limit on the first wait runs from when a quorum is first online.** From the study's start, it would have passed for a study that is started a day before its hospitals, whose teams would then form from the first quorum to arrive.

These were weighed on paper. The one surprise in testing was the simulation's own list of verdicts, which did not expect `left_out` for the mate of a site that had withdrawn.
