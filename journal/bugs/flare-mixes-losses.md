# A FLARE site without `val_loss` pooled its `loss` with the others' `val_loss`

**Who found it.** An independent test of the fixes (QK9).

**How it showed.** All sites sent their training's `loss` of 0.10, and those with validation records also a `val_loss` of 0.60. The log had 0.48, from all sites.

**The cause.** Each site takes the first of `val_loss`, `eval_loss` and `loss` that its script sends.

**The fix.** A site that sends both names marks its loss as one of evaluation, and a site with only `loss` as one of training, as [Flower's metrics are marked](flower-training-metric.md). The nodes withhold a mixture.
A site that sends no `loss` sets no mark, because the manual lets sites use different names for the same figure. So a mixture goes unnoticed if no site sends both names.

**The test** is the last in [`test_flare_scoring.py`](../../python/tests/test_flare_scoring.py).

**The cost.** A round with such a mixture has no loss.
