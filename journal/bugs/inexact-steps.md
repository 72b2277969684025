# In some studies a saved step was further than 1e-3 from the true mean

**How it showed.** Independent reviews found these cases. In each, the step was saved and nothing warned of it.

| Finding | The case, and its error | The cause | The fix |
|---|---|---|---|
| A9 | A `max_abs_update` of 1e15 gave an error of over 20 times the step | The scale follows from the limit, and two words were never judged too coarse | Limits above 1e6, or 1e12 by name, are not signed. A sum that is too coarse in two words is refused as `limit_too_wide` |
| K11 | A site with a huge weight dropped out of round 1: 2.8% | The same, since the scale also follows from the cohort's weight | The same refusal, which names `max_samples` too |
| A17 | Whole numbers in a float32 tensor: 3% | They look like bfloat16, and get that format's noise | The site withdraws, and asks for an integer tensor. Without the noise, the sum would show its counts |
| K11 | A float32 trainer had a bfloat16 file: the noise was 28 times the update | The noise follows the coarser format | The site withdraws if the noise would be larger than the update, and asks for a float32 file |
| A18 | A float64 model near convergence: up to 26% | Updates were rounded to float32 | The trainer also sends its agent what that rounding took off, and the agent adds it back |
| A19 | FedAdam with a `tau` of 1e-9 on a packed model: 1.6% | The optimizer magnifies the rounding of small elements | A `tau` below 1e-6 is not signed. Above that, the leader estimates the error of the optimizer's step, and repeats the round with two words |
| K11 | Only an outlier moved a packed tensor: 0.28% | Outliers send no report on a tensor, so their rounding was not counted | It is counted, and the round is repeated with two words |
| A23 | A tensor that nobody moved had its −0.0 changed to 0.0 | The compact step added zero to it | A weight that does not move keeps its bits |

The plan for A19 was to stop packing below some `tau`. But what matters is `tau` beside the rounding, so the error is estimated in each round.
That alone was not enough. With two words and a `tau` of 1e-9, the review's case was still 0.17% off by version 8, since the optimizer magnifies the noise in the last digits too. With 1e-6 it stayed below 0.015% for 20 versions.

**What was not refused.** Two words could be off by up to 1e-9 in each element, however small the step. Many networks have a tensor whose gradient is zero but for rounding, such as the bias of an attention layer's keys, and it must not stop a study.
[Such a tensor now gets more words](tiny-steps.md), and so does one that was refused as `limit_too_wide`.

**The tests.** [`test_accuracy.py`](../../python/tests/test_accuracy.py) has A9, A17, A18 and A19, with real trainers and a float64 reference. The others are in `encoding/extremes.rs` (since deleted with that encoding), [`encoding/digits.rs`](../../crates/core/encoding/tests/encoder/digits.rs) and [`compact.rs`](../../crates/core/model/tests/compact.rs).

**The cost.** A study that is refused must be signed again with other settings. A small `tau` costs a large model a round now and then, and doubles most of its uploads. A float64 tensor takes twice the bytes between the trainer and its agent, in a new kind of message. Uploads are as long as before.

## The attack on the fix

An independent review reran the cases A9, A17, A18, A19 and A23 on real processes, and each was accurate or refused. It also trained a PyTorch transformer with batch normalization and tied weights, in ten combinations of number format, size, optimizer and limit. It found three bugs, which are mended. Each has a test in `test_accuracy.py` that failed before.

| What it found | The mend |
|---|---|
| The fix stopped an ordinary study. With the limits that `init` writes, five sites and `clip_norm = "none"`, a running variance settled, and every round was then refused as `limit_too_wide` | An error below the rounding of the tensor's own float32 weights is accepted |
| With a limit of 1e12 by name, a step that was rounded away altogether was saved as no step | A sum of zeros is refused if a step of about 1e-6 could have vanished, or of 1e-4 of the weights if that is more. [Move marks](tiny-steps.md) have since replaced that rule |
| One value of 0.5 in another tensor let counts get bfloat16's noise again, and the step was 0.8% off | The fractions must show a coarser format by themselves |

A float32 trainer with a bfloat16 file is refused only if its whole update would drown. With AdamW at 2e-5 it was not, and the scales of its layer normalizations moved by 20 times their mean update. That is within the rounding of the file's format, which the promise excepts. With the refusal of two words, the count of outliers or the check of half-precision files switched off, the test of each failed.
