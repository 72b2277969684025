# Tied weights drift apart if the first model has them as separate copies

**This bug is open.**

**How it shows.** It is what remains of [the drift of tied weights](bug-tied-weights.md). The trainer ties two names, but they did not share their memory when the first model was saved. That is so after `load_model`, or after copying each tensor off a GPU.
At a server learning rate of 3.16 their difference doubles with each version, until updates exceed `max_abs_update`. Each step is still the mean of the updates.

**The cause.** The file has no note of the tie, so each copy gets rounding of its own.

**The planned fix.** A trainer could refuse weights that share their memory when the file has no such note and the server's learning rate is above 2. It is not told that rate yet. Until then, save the first model from the tied network's own `state_dict`.

**The test.** `test_tied_weights_do_not_drift_apart_if_the_first_model_has_two_copies` in [`test_open_steps.py`](../python/tests/test_open_steps.py).
