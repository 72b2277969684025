# The running means of named variances were stepped by the server's optimizer

**Who found it.** An independent test of the clients (ZC14).

**How it showed.** With FedAdam and Flax's names, a running mean was 0.18 after ten versions, where every site had 80.

**The cause.** Signing found the mean that belongs to a name in `running_variances` only by its number.

**The fix.** If it then knows fewer means than variances, and the study blurs (QK11) or does not step by the plain mean, it asks for `running_means`. Guessing the names would have changed the first model of study files that are signed already.

**The test** is the last in [`test_batch_norm.py`](../../python/tests/test_batch_norm.py).

**The cost.** Such a study needs one more line. One that is running must be signed again from its newest version.
