# `task.submit(None)` counted as an update of zeros

**How it showed** (A7). An independent review ran the guide's `task.submit(train(task.weights))` with a `train` that worked in place and returned nothing. The study saved every version and
finished with its first model, and no message named the mistake.

**The cause.** `None` was the default of `weights`, and so meant the same as `task.submit()`, which ends a task of a study that trains nothing.

**The fix.** `None` is no longer the default. A site whose trainer passes it withdraws from the round, and its log says why. So does a site that calls `task.submit()` after it has changed a tensor of `task.weights` that is not frozen.

**The test** is `test_weights_that_were_not_really_passed_are_no_update` in `python/tests/test_mistakes.py`.

**The cost.** A script that wrote `task.submit(None)` on purpose must write `task.submit()`.
