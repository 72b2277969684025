# A FLARE script's training loss counts as the model's loss until its first validation

**This bug is open** for the rounds before a script's first validation, also after a restart of its trainer. It is fixed for later ones.

**Who found it.** An independent test of the fixes (QM6).

**How it showed.** A script always sent its training's `loss`, and a `val_loss` in every second round. The history mixed the two, and the best version had a validation loss of 0.91, where another had 0.61.

**The cause.** The adapter fell back to `loss` in each round that had no other.

**The fix.** Once a script has sent `val_loss` or `eval_loss`, its `loss` is no longer sent. Rounds without a validation then have no loss.

**What is left.** Until then, the script looks like one whose `loss` is that of the received model, which the manual allows. A cure needs the nodes to keep each figure's kind and rank only like ones, which changes what they store. We have not tried that. Give the training's loss another name, such as `train_loss`.

**The tests** are `test_a_training_loss_does_not_stand_in_between_two_validations` and the next, which is expected to fail, in [`test_flare_scoring.py`](../python/tests/test_flare_scoring.py).
