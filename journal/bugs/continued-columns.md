# A study that continued a forest could give its columns another order

**Who found it.** An independent test of the clients (ZD10).

**How it showed.** The second study's `terms` had the same names, sorted. Its risks were off by up to 0.34, and nothing warned.

**The cause.** Sites picked their columns by the names in the settings, and the result by those in the model.

**The fix.** A site refuses a study in which the two differ. That covers the regressions too.

**The test** is `test_a_study_that_continues_a_model_must_keep_the_order_of_its_columns`, in [`test_algorithm_inputs.py`](../../python/tests/test_algorithm_inputs.py).

**The cost.** None.
