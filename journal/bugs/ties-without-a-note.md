# Tied weights drifted apart if the first model had them as separate copies

**How it showed.** It is what remained of [the drift of tied weights](tied-weights.md). The trainer ties two names, but they did not share their memory when the first model was saved. That is so after `load_model`, or after copying each tensor off a GPU.
At a server learning rate of 3.16 their difference doubled with each version, until updates exceeded `max_abs_update`.

**The cause.** The file has no note of the tie, so each copy gets rounding of its own. The next update undoes their difference, and a high learning rate overshoots.

**The fix.** The agent works out from the charter whether the optimizer can overshoot so, with any amendment that is allowed, and tells the trainer. The Python package then refuses weights in which two names came in different and go out equal. The site withdraws, and its log names both tensors and says how to save the first model.
Values are compared and not memory, so it also works if the script copies its tensors. A study whose optimizer is stable goes on as before, since there the difference does not grow.

**The tests.** `test_tied_weights_do_not_drift_apart_if_the_first_model_has_two_copies` in [`test_special_tensors.py`](../../python/tests/test_special_tensors.py) failed before. The two tests after it show what is not refused. The last test in [`study_file.rs`](../../crates/core/protocol/tests/study_file.rs) compares the limits with the optimizers' real steps.

**The cost.** Such a study stops after its first few versions, once rounding has made the copies differ, and must be signed again. That holds even if the high rate is only allowed by `amendable`. The `task` message has one more field, and in such studies the trainer reads its weights once more.
The check needs the trainer's new weights. So a trainer in another language must make it itself, and `submit_gradients` does not make it, since gradients do not undo a difference.

**An independent review** tried five variants on real processes. A trainer that averages the two copies was refused, and so was a tie in float16. In a study with noise the refusal [did harm](refused-tie-sends-noise.md), which is mended.
[Two other variants](transposed-ties.md) drifted and are mended, and [one with noise](ties-unnoticed.md) is open. Without noise, every saved step was within 1e-3 of the mean of the updates times the rate.
