# Tied weights that start as a constant, and have no note, can drift apart, or use up the clip

**This bug is fixed.** Signing now also asks for `tied` if two tensors hold the same constant equally often, unless `save_model` has seen the network that owns both. That exception answers the objection below, since a network's layers of normalization then cost no question.
We did not ask in every study with noise, since a weight and a bias of zeros would then be refused although no note could tie them.

**How it shows.** It is what remains of [the ties without a note](ties-without-a-note.md). The first model has two tensors that the trainer ties. Each gets rounding or noise of its own, and the next update undoes their difference.
With noise and the hospital as the unit, that part was 21 long in the test, beside a clip of 1 and a real update of 0.03 (K72). Without noise, a high server learning rate magnifies the difference, and only the Python package notices (K21).

**What is fixed.** If a study has such noise or such a rate, signing looks for two equal tensors that are not constant. It then asks for the key `tied`, which notes the ties in the first model, or says that there are none. That holds for a trainer in any language.
Signing also [searches all tensors](../../crates/core/model/src/overlaps.rs) for the first eight values of each one's first row and column, which finds a slice or a transpose. An independent test of that (QC4) showed that it missed a convolution's kernel with two axes swapped, so signing also compares a sum over each tensor's values that no order changes. No note can describe those, so it asks to leave one of the two out of the model.

We had rejected a refusal of equal tensors, because PyTorch's `TransformerEncoder` starts all its layers as equal copies. A question costs such a study one line, as that about running variances does.

**What else was tried.**

- Trainers refused such ties, as they do without noise. A site may not withdraw from a study with noise, so it [saved only noise](refused-tie-sends-noise.md), which was worse.
- We had the package give all names that share their memory the smallest of their steps. On real nodes that kept the noise out of the clip. But an independent test (QG1) assigned one tensor to another on purpose, as for a target network, and 99% of the assignment was silently lost. Both scripts hand in the same arrays, and a restarted trainer cannot see whether they began equal. So we undid it.

- We tried the question on constant tensors too, with 14 new networks from PyTorch and Transformers, each copied so that it had no note. It found no further network with a tie: the three that tie a constant (BERT, RoBERTa and ALBERT) also tie an embedding, and are asked already. But it refused six of the nine networks without ties, which were all that have a layer of normalization.

**Why no rule can guess the rest.** Two tensors of zeros are the same bytes whether they are tied or not, so signing cannot tell. Nor can a site, since a tie and a target network hand in the same arrays, and the right update leaves the difference out for one and keeps it for the other. Any rule is thus wrong for one of them, or refuses both.
A slice or a transpose is also missed if its first row or column has under eight values, or hardly varies. So is a slice of which only one side is frozen or local.
Have `wardround.save_model` write the first model from the tied network's own `state_dict`, which notes its plain ties.

**The tests.** The fix has `equal_tensors_need_an_answer_on_their_tie_if_the_study_would_drive_them_apart` and the next test in [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs), and the tests with noise in [`test_ties.py`](../../python/tests/test_ties.py).

**The cost.** Signing such a study reads its trained tensors up to twice more. A study that is signed already is not asked.
