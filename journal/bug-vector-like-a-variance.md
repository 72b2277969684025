# A trained vector that looks like a running variance can miss the optimizer's step

This bug is open. It comes from [the fix for negative variances](bug-negative-variance.md), and is the lesser harm.

**How it shows.** A model's names do not say what its tensors are, as under Flower. One trained vector, such as a layer normalization's scale, begins without a negative value and follows another vector of its shape.
When the server's optimizer would take one of its elements below zero and the sites' mean would not, the element gets the plain mean. In the test, that step is 50% off. In a study with noise, such an element never goes below zero.
Plain FedAvg without noise is not affected.

**The cause.** The first model and the updates can be the very same bytes as those of a pretrained Keras layer's mean and variance, for which the optimizer's step gives a model that predicts only NaN.

**What was tried.** Names, counters, first values and the order of a list settle most vectors. Nothing in the file settles the rest, so the study's author has to: by real names, or by [a note in the first model](../docs/encoding.md#running-statistics).
Refusing to sign without one would turn away most Flower models that have layer normalization, although their scales rarely come near zero.

**The test.** `test_a_numbered_scale_that_looks_like_a_variance_gets_the_optimizers_step`, in `make pytest/batch_norm`, is expected to fail.
