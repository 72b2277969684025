# Tied weights that the first model does not note can drift apart, or use up the clip

**This bug is open** for a transpose or a slice. It is fixed for plain copies.

**How it shows.** It is what remains of [the ties without a note](bug-ties-without-a-note.md). The first model has two tensors that the trainer ties. Each gets rounding or noise of its own, and the next update undoes their difference.
With noise and the hospital as the unit, that part was 21 long in the test, beside a clip of 1 and a real update of 0.03 (K72). Without noise, a high server learning rate magnifies the difference, and only the Python package notices (K21).

**What is fixed.** If a study has such noise or such a rate, signing looks for two equal tensors that are not constant. It then asks for the key `tied`, which notes the ties in the first model, or says that there are none. That holds for a trainer in any language.

We had rejected a refusal of equal tensors, because PyTorch's `TransformerEncoder` starts all its layers as equal copies. A question costs such a study one line, as that about running variances does.

**What else was tried.**

- Trainers refused such ties, as they do without noise. A site may not withdraw from a study with noise, so it [saved only noise](bug-refused-tie-sends-noise.md), which was worse.
- The package could give both copies the smaller of their two steps. But a script that copies one tensor into another on purpose, as for a target network, looks the same.

**What is left.** A note cannot say that one tensor is a transpose or a slice of another, so there is no answer to ask for. Without noise, the Python package refuses a transpose that drifts. Nothing notices a slice, or either in another trainer or with noise.
Put only one of the two tensors into the model.

**The tests.** The expected failures are in [`test_open_steps.py`](../python/tests/test_open_steps.py). The fix has `equal_tensors_need_an_answer_on_their_tie_if_the_study_would_drive_them_apart` in [`first_model.rs`](../crates/core/protocol/tests/first_model.rs), and the last test in [`test_ties.py`](../python/tests/test_ties.py).

**The cost.** Signing such a study reads the tensors that share a shape once more. A study that is signed already is not asked.
