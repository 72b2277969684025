# An optimizer among a study's common keys spoiled a forest

**Who found it.** An independent test of the clients (ZD7).

**How it showed.** `study | trees.terms(...)` kept a schedule of learning rates from `study`. Single risks were off by 0.11, and nothing warned.

**The cause.** The leaves passed through the server's optimizer, because `terms` did not set that key.

**The fix.** The `terms` of the trees, the regressions and Table 1 set the default optimizer. Like their other keys, that holds only if they come last.

**The test** is `test_an_optimizer_among_the_common_keys_does_not_reach_a_forest`, in [`test_algorithm_studies.py`](../../python/tests/test_algorithm_studies.py).

**The cost.** None.
