# A trained vector that looked like a running variance could miss the optimizer's step

It came from [the fix for negative variances](negative-variance.md).

**How it showed.** A model's names do not say what its tensors are, as under Flower. One trained vector, such as a layer normalization's scale, begins without a negative value and follows another vector of its shape.
When the server's optimizer would take one of its elements below zero and the sites' mean would not, the element got the plain mean. In the test, that step was 50% off. In a study with noise, such an element never went below zero.

**The cause.** The first model and the updates can be the very same bytes as those of a pretrained Keras layer's mean and variance, for which the optimizer's step gives a model that predicts only NaN.

**The fix.** Nothing in the file settles it, so the study's author has to. If the first model has such a vector, and the study has noise or any optimizer but plain FedAvg, it is not signed until [`running_variances`](../../docs/guides/models.md#running-statistics) names the variances.
The message lists the vectors in doubt. The answer goes into the notes in the first model's header, so the charter's format is the same.

**The test.** `test_a_numbered_scale_that_looks_like_a_variance_gets_the_optimizers_step`, in `make pytest/batch_norm`.

**The cost.** Most Flower models with layer normalization need the line `running_variances = []` in such a study.

**The attack on the fix.** An independent review ran the test, and only read the rule, also with an amendable learning rate and with noise. It found no fault.
