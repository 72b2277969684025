# A FLARE site without `val_loss` pools its `loss` with the others' `val_loss`

**This bug is open.** No fix has been built yet.

**Who found it.** An independent test of the fixes (QK9).

**How it shows.** All sites send their training's `loss` of 0.10, and those with validation records also a `val_loss` of 0.60. The log has 0.48, from all sites.

**The cause.** Each site takes the first of `val_loss`, `eval_loss` and `loss` that its script sends.

**What a fix would take.** A site that sends both names would mark its loss as one of evaluation, and a site with only `loss` as one of training, as [Flower's metrics are marked](bug-flower-training-metric.md). The nodes would then withhold a mixture.

**The test** is the last in [`test_flare_scoring.py`](../python/tests/test_flare_scoring.py).
