# Some tied weights that the first model does not note still drift apart

**This bug is open.**

**How it shows.** An independent review found what remains of [the ties without a note](bug-ties-without-a-note.md). At a server learning rate of 3.16, the difference between two copies doubled with each version, from 5e-8 to 2e-4 in twelve.
That happened where one copy was the other's transpose, and where the file had them in two number formats. A study with noise [makes no check](bug-refused-tie-sends-noise.md) at all. Each step is still the mean of the updates.

**The cause.** The trainer's check looks only for two tensors with the same shape and the same values. The note in the file cannot describe a transpose either.

**The planned fix.** `doctor` and `study sign` could ask about tensors that are equal in the first model, in any shape or format, when the optimizer can overshoot. Nothing has been tried.
Until then, keep the learning rate within [the limits](../docs/guides/data-scientist.md#tied-weights), or put only one of the two tensors into the model.

**The test.** `test_a_weight_and_its_transpose_do_not_drift_apart` in [`test_open_steps.py`](../python/tests/test_open_steps.py).
