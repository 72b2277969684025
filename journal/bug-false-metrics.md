# One site's false metrics can end a study

**This bug is open.**

**How it shows.** An independent review recorded it (K26). One site reports a loss of 0 on a million records. The pooled loss then meets the study's target, and the study ends with a model that is not trained.

**The cause.** Metrics travel under the masks, so nobody can check one site's. Reaching a target finishes the study at once, and its agents exit.

**The planned fix.** A target will pause the study, so that an operator can check the model before ending it. The false figure itself cannot be prevented, for the same reason as [poison of an ordinary size](bug-ordinary-poison.md).

**The test.** `test_one_sites_false_loss_does_not_end_the_study` in [`test_open_figures.py`](../python/tests/test_open_figures.py).
