# With noise, tied weights that the first model does not note use up the clip

**This bug is open.**

**How it shows.** It is what remains of [the ties without a note](bug-ties-without-a-note.md). The first model has two copies of a tensor that the trainer ties, and the study has differential privacy with the hospital as its unit.
Each copy gets noise of its own, and the next update undoes their difference. In the test, that part was 21 long, beside a clip of 1 and a real update of 0.03. So clipping left a twentieth of what the site had learned.
It happens at any learning rate. Each step is still the noised mean of the clipped updates, and nothing is revealed.

**The cause.** The file has no note of the tie, and a study with noise makes no check for one.

**What was tried.** Trainers refused such ties, as they do without noise. A site may not withdraw from such a study, so it [saved only noise](bug-refused-tie-sends-noise.md), which was worse.

**What was considered, and not built.**

- `study sign` could refuse a first model with two equal tensors. But PyTorch's `TransformerEncoder` starts all its layers as equal copies, and does not tie them.
- The package could give both copies the smaller of their two steps. But a script that copies one tensor into another on purpose, as for a target network, looks the same. Its update would be changed without a word.

Have `wardround.save_model` write the first model from the tied network's own `state_dict`, or put only one of the two tensors into the model.

**The test.** `test_the_noise_between_two_copies_of_a_tied_weight_does_not_use_up_the_clip` in [`test_open_steps.py`](../python/tests/test_open_steps.py).
