# A tensor whose step was tiny beside its limit could be more than 1e-3 off

**How it showed.** It is what remained of [the inexact steps](inexact-steps.md). With a `max_abs_update` of 1e4, a tensor whose first step was about 3e-11 in each element was saved more than 1e-3 off. With 1e6, a step of 1e-15 was saved as none at all.
An ordinary limit of 1 showed it too. A bias that starts at zero before a batch normalization moves by about 4e-12, all of it the trainer's rounding. With 300 sites its mean was 12% off in the first round.

**The cause.** Two words have a finest step, which follows from the limit. A smaller step could only be refused or saved inexactly, and a refusal stopped the study. So an error below 1e-9 in each element was accepted.
A tensor whose sum was zero looked like one that nobody moved, and was accepted up to a thousand times that error.

**What failed first.** Three fixes were built in the encoding, each on top of the one before.

| What was built | What it showed |
|---|---|
| A site whose step of over 1e-9 is rounded away sends one finest step, so that the coordinator can believe a sum of zeros | Sites' words can still cancel: under a limit of 1e12, a scalar's step of 2e-5 was saved as none in 39 of 100 rounds |
| The site does so for any step, and no error is negligible but the rounding of the weights | The ordinary bias was refused, at 300 sites for each of three learning rates from 1e-5 to 0.1 |
| A third word for each value that has two | One site that moved an otherwise idle tensor of zeros by 1e-28 had all 20 rounds refused, and nobody could name it. Uploads with two words grew by half |

We concluded that any number of words has a finest step, below which one site could stop a study. But an update is made of float32 numbers, so it has a finest step too, and thirteen words reach that under any limit that can be signed.

**The fix.** [A tensor gets as many words as its step needs](../../crates/core/encoding/src/grid.rs), so a refusal no longer stops a study.

- A sum in which some tensor is too coarse is repeated as `limit_too_wide`, and that tensor has more *limbs* in the repeat. It keeps as many as its step needs, with room for a fall of sixteen times.
- No error is negligible any more, except half a step of the number format in each weight, which saving the model rounds away anyway.
- Each upload has a *move mark* for each tensor, a secret random word that is 0 if the site did not move it. So a step that was rounded away is told from none, and an idle tensor costs nothing. A site cannot cancel the others' marks.
- From a study's second refusal on, every tensor gets enough limbs for any step, and keeps them for longer each time. In a test, a hostile trainer that picked another idle tensor in every attempt cost at most 13 repeats in 200 versions of a small model.
- Many limbs hold more digits than a value has, and the last digits of a sum would be those of the site with the smallest values. So each site fills its unused digits at random.

We did not let a tensor's scale follow its step down instead, which would need no more words. A site could then overflow the finer scale in every other attempt.

**The tests.** [`encoding/tiny_steps.rs`](../../crates/core/encoding/tests/encoder/tiny_steps.rs) has the four former expected failures, both cases that defeated the earlier fixes, and steps from 1e-3 to 1e-36 under the widest limits and weights.
`test_tiny_steps_under_an_ordinary_limit_are_accurate_and_cost_one_repeat` in [`test_accuracy.py`](../../python/tests/test_accuracy.py) runs real processes.

**An independent review** found that a step could still be saved 3.5% off. The negligible error went by the norm of a tensor's weights, so the ones of an identity matrix excused an error in its zeros. The smallest weight now decides.
`test_a_tiny_step_is_accurate_in_the_zeros_of_a_tensor_that_has_large_weights_too` failed before that.
On real processes, a trainer that moved another idle tensor in each version cost two repeats in three versions, and all sites passed the inquests on uploads with many limbs. Reading the code showed no leak through the marks, the limbs or the two opened sums, and no fault after a restore.
The review also confirmed the first cost below. Among five sites with a quorum of four, one trainer caused such a repeat and then failed for good. The study [waited for the root](retry-waits-for-root.md), and `status` named the site.
Such a trainer can also lose the sum that [fixes the bounds](fixed-bounds-wait.md), which took an accident before.

**A second review** ran thirteen studies on real processes, with an inquest in every round: steps down to 1e-50, packed, empty and scalar tensors, steps that cancel, the median's clipping, and limits from 1e-12 to 1e12. None stalled, and none needed more than two repeats.
All were within the promise but [float64 steps that float32 cannot hold](steps-below-float32.md).

**The cost.**

- A study with such a tensor repeats a round whose sum was opened, usually its first, so the retry rule (`docs/protocol.md` at `0ce5907`) applies to the repeat.
- That tensor takes more words: one more for the bias, and about five more for a tensor that holds a zero and whose step was rounded away altogether. A hostile trainer can cause that in any such tensor that is idle. From the second refusal on, every tensor that is not packed and holds a zero takes as many for a while, and most others take one more. A lying coordinator can ask for thirteen words for every value.
- Each upload has one more word for each tensor, and the calibration has a new stored form. Both need format 7. Until `cluster finish-upgrade`, a cluster that was upgraded keeps the old rule.
