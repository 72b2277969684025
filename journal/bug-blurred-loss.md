# Blurred counts made a loss reach its target

**Who found it.** An independent test of the clients (ZB10).

**How it showed.** Four sites with 60 records each had a pooled loss of 0.501. The log had 0.486 to 0.512, with no stated error, and a target of 0.497 paused 6 of 16 alliances.

**The cause.** Each site's loss is weighted by its blurred number of records.

**The fix.** The loss has a stated error too, and reaches a target only beyond it. The true error depends on how much the sites' losses differ, which nobody may learn. So the stated one is 3.5 standard deviations for losses that scatter by as much as their mean. It is too small if one site's loss is many times the pooled one, or if losses of both signs cancel.
Weighting each loss by the true count would give a strict bound. But the total would then show that count to whoever knows the loss, and equal losses would no longer pool exactly.

**The test** is `test_a_loss_reaches_its_target_only_beyond_what_the_blur_of_its_records_may_have_done`.

**The cost.** A target is reached later. The error is 18% of the loss in that study, and 0.7% with 100,000 records at 100 sites. A small study needs `exact_metrics = true` for a close target.
