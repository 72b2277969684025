# A study that ends at its target can deliver a model that misses it

**This bug is open.**

**How it shows.** An independent review found it (A11). A study with a target loss of 0.1 delivered a version whose loss was 0.25.

**The cause.** A round's figures measure the version that the round started from. The study ends once it has saved the next one, which nobody has measured.

**The planned fix.** `dev` and `status` will name the version that reached the target, and `dev` will deliver it. Until then, fetch the version before the last.

**The test.** `test_a_study_that_ends_at_its_target_delivers_a_model_that_meets_it` in [`test_open_figures.py`](../python/tests/test_open_figures.py).
