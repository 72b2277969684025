# A FLARE script's training loss counts as the model's loss until its first validation

**Who found it.** An independent test of the fixes (QM6).

**How it showed.** A script always sent its training's `loss`, and a `val_loss` in every second round. The history mixed the two, and the best version had a validation loss of 0.91, where another had 0.61.

**The cause.** The adapter fell back to `loss` in each round that had no other.

**The first fix.** Once a script had sent `val_loss` or `eval_loss`, its `loss` was no longer sent. Rounds without a validation then had no loss.

That left the rounds before the first validation, and those after each restart: a history of 1.0, 0.8, 0.1, 0.6 and 0.4 made the training's 0.1 the best.

**The fix** in 0.6.0 is a declaration. Only `val_loss`, `eval_loss` or the name that `--loss` gives is the loss, and the site's log names the metrics that it has instead. The adapter's memory of earlier rounds is gone, and so is its mark on a loss of training.

**The tests** are in [`test_flare_scoring.py`](../../python/tests/test_flare_scoring.py).
