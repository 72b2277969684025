# Saved models predicted only NaN, because a running variance was negative

**How it showed** (A1). An independent review trained a PyTorch network of 1.2 million parameters, with batch normalization over 4,000 columns of which most were rare codes.
All 14 saved versions predicted only NaN, with `running_var` as low as −0.0039. The plain mean of the same updates predicted well, and every tensor was within the promised 1e-3.

**The cause.** A large model's tensors are packed into one word for each element. That is accurate for a tensor as a whole, but the error in one element can be far above a small variance and the layer's epsilon.
Nothing kept the result at zero or above. Statistics were also known only by their names. Under Flower, whose tensors have numbers for names, a server optimizer with momentum could therefore carry a variance below zero even in a small model.

**The fix** is in [`statistics.rs`](../../crates/core/model/src/statistics.rs), and [the page on the study file](../../docs/guides/models.md#running-statistics) has the rules.

- When a study is signed, the first model's statistics are found by their names, or by their order, shapes and values. What the names do not say is noted in the file's header, which the charter signs.
- A noted variance keeps two words, and is not rounded for a compact step. No variance is taken below zero.
- Some vectors could be either a variance or a trained scale, as in a pretrained Keras model with numbered tensors. They are treated so that both come out right: only the sites' own mean can take one below zero.

We did not let the name alone decide the packing, as the review's trial patch did. A round that 0.2.0 left half done would then have changed its layout between one site's upload and the next.
With the note in the header, such a study keeps its layout, and no protocol or format changes.

**The tests** are in `cargo test --workspace --test statistics`, above all `small_variances_survive_a_whole_round_of_a_packed_model` and `no_optimizer_and_no_naming_lets_a_variance_go_below_zero`.
`test_a_flower_clients_numbered_variances_are_the_plain_mean` in `python/tests/test_batch_norm.py` has real trainers on a real cluster.

**The cost.**

- A variance that was packed now takes four more bytes for each element of an upload. That is 16 kB of 4.9 MB in the review's model.
- Version 0 of a study with notes differs from the given file in its header. A charter for such a model that 0.2.0 signed, and that was never started, must be signed again.
- A trained vector that is taken for a possible variance crosses zero only when the sites' mean does, and so perhaps later than the optimizer would have it. Real names or a note of one's own avoid that.
- A study that 0.2.0 began has no notes. Its named variances are kept at zero or above, but stay packed, and its numbered ones are not known. Sign a new study from its last version.

**The floor was silent.** A later review had all sites negate their updates of `running_var`. The mean was below zero, zero was saved, and the simulator's checker found a relative error of 0.36. The documents excepted only rounding, and no line told of it.
We kept the floor. Saving the mean would give a model that predicts only NaN, and aborting would let one hostile site, or ordinary noise, stop a study. The `saved` line now has `zeroed_variances`, and the promise names the exception.
We first meant to count only the elements that were below zero by more than rounding explains. But no such bound exists with noise, and a count that leaves some changes out cannot be checked. So it counts them all.
[The checker](../../testing/sim/src/verdict/variances.rs) allows the floor only for as many elements as the line admits, and no count above the zeros in the model. `scenarios/variance_floor.toml` is the review's case.

**The independent attack** ran the review's network again, and numbered layers under FedAvgM and FedAdam against a float64 reference. No variance was negative. It broke the fix twice, and both are mended:

- In a study with noise, a possible variance went to −0.87 in the first version, because the noise was taken for the sites' own mean. There, it is now held at zero or above like any variance.
- A numbered bias that began at 0.01 was taken for a possible variance, and one of its FedAdam steps was 41% off. In a list of tensors, a variance must now follow a vector of its own shape.

The tests are `test_noise_takes_no_numbered_variance_below_zero` and `test_a_numbered_bias_that_starts_above_zero_gets_the_optimizers_step`, in `python/tests/test_batch_norm.py`.
[A trained vector that does follow one](vector-like-a-variance.md) was still held back, until signing began to ask which it is.
