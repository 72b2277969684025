# SCAFFOLD asked for a step of zeros for good

**Who found it.** An independent test of the clients (ZB1). It came from [the fix for SCAFFOLD at its optimum](scaffold-stops.md), and was in no release.

**How it showed.** After two aborted rounds, or after going back with `changing_sites`, every later round was aborted.

**The cause.** After two aborts of any kind, the correction cancelled the gradient until a version was saved. But the retry rule refuses zeros after a real step was opened. And with batches, the larger sites still move, so that too few do.

**The fix.** Only every second attempt cancels the gradient, so the kind of step that can be saved soon comes.

**The test** is `test_scaffold_goes_on_if_its_step_of_zeros_is_refused`.

**The cost** is at most one more aborted round for each real attempt.
