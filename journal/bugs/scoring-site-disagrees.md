# A site that only scores had every round with named sums aborted

**How it showed.** An independent test of the fixes (QC6) had four sites submit the same state, beside a shown site that only scores. Every round was aborted as `sites_disagree`.

**The cause.** That site may not move the model, so its [copy](../../docs/sums.md) of the state had the old values.

**The fix.** A site without weight sends zeros in place of its copies. The sum is then that of the sites which train, of which there are at least three.

**The test** is `test_a_shown_site_that_only_scores_has_no_say_in_the_state_on_which_the_others_agree` in [`test_one_sum.py`](../../python/tests/test_one_sum.py). The fix costs nothing.
