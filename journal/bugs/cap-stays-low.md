# Some caps on weights never rise again

**This bug went with [the gate](../removing-the-gate.md).** The cap on weights no longer moves. The rest of this entry describes release 0.5.0.

**How it showed.** One site of 80 samples and six of 2 are just balanced. One round without some light sites lowered the cap to 2, and it stayed there when they returned. In a study with named sums no cap rose.

**The cause.** [The cap rises](../raising-the-cap.md) only if the same sites' sums under the two caps show nobody. But here keeping the cap is what makes such a pair, since all seven were counted under the high cap before.

**The fix.** The cap returns to that of an earlier version at the first sum that allows it again. That sum has other moving sites than the last anyway. This also holds with named sums.

**The tests** are `one_passing_absence_does_not_lower_the_cap_of_a_lone_heavy_site_for_good` and those after it in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs).

## Four gaps in that fix

Independent tests found them. In all but the second, two versions of the same seven sites gave one site's update, at a cosine of 0.9992 or more.

| How it showed | The cause | The fix |
|---|---|---|
| At a heavy site's fifth absence, the cap did not return (QE4). | Returns were limited to about `log2(n) + 1` in `n` versions, and one that is missed can never be made up. | The limit is gone. |
| A heavy site failed in the first round and was never counted, but its cap stayed (QE5). | A fall was taken back only to the cap of an earlier step. | The first model counts as a version without a cap. |
| The same happened in a scoring round, and the study was then extended (YC5). | The scoring round's set was taken for a sum of updates under the low cap. So was a sum of zeros. | A sum without updates binds no cap. |
| Light sites missed one version, and the heavy site missed the next (QJ1). | The cap returned only right after a sum that had needed the low one. | It returns unless it was already due for the last sum that moved. |

A later change took the third fix back for a study's first step, because `audit verify` could not tell that its sum was zero. An independent test (QM2) then had every later step 89% off the weighted mean.
The `opened` line now says so whenever the cap fell for such a sum, and the verifier follows the ledger's rule. The test is `nor_does_one_for_a_first_step_of_zeros`.

We found a fifth on the way. A light site that failed and delivered twice within one version had all sites saved under the low cap. It now sits that version out, as a heavy one already did.

Without the limit, a site that is away every other version would have cost a round at each return. So the cap now returns when the cohort forms, which costs nothing. If that was in vain, it waits for the sites that deliver, until it has next changed.
A study with named sums always waits for those, since it may not count its whole cohort, and cannot lower the cap again without a waiver. We did not invite the heavy site less often, as the tester proposed, because that leaves out a hospital that works.

**The cost.** A site that deals and never delivers costs two rounds in all. One that is idle at every other step can cost a round in each version, where the limit used to end that.

## What is left

A cap stays low if it was needed when the present sites were first counted, and only one or two of them weigh more than it. That happens to a study of 0.4.0 whose cap fell before the upgrade, or whose first version lacked some light sites.

**No fix is possible.** These sites have been saved under the low cap `c`. A version of the same sites under a higher cap `d` differs from that one by each site's update times `min(w, d) - min(w, c)`, which is zero for all but those one or two.
So every higher cap gives their updates to all readers, as QE4 measured. The protection of updates comes first, and each `saved` line states the cap.
`a_cap_that_was_needed_from_the_first_version_on_rises_once_all_sites_are_there` is the expected failure, and `the_cap_does_not_rise_if_that_would_show_a_heavy_site` asserts the opposite promise.
