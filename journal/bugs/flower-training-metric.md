# A Flower site pooled its training accuracy with the others' validation accuracy

**Who found it.** An independent test of the clients (ZB15).

**How it showed.** Clients returned `accuracy` from evaluation (0.70) and from training (0.95). One site had no records to evaluate, and the log had 0.89.

**The cause.** A metric from training is sent if the evaluation had none of that name, and each site decided that alone.

**The fix.** A client that implements evaluation, but has no records for it, sends no metrics of its training. One without evaluation sends them as before, so a later test (ZC7) got the same mixture with `--no-evaluate`.
Each site now also says, under its mask, from which step a metric came, and the nodes withhold a metric that has both. Dropping all metrics of training at such a site would have lost those of studies in which no site evaluates.

**The tests** are `test_a_metric_of_training_does_not_stand_in_for_an_evaluation`, and the last in [`test_figures.py`](../../python/tests/test_figures.py).

**The cost.** Such a site is also missing from the metrics that only training returns. A client whose `evaluate` is a stub needs `--no-evaluate` to send those.

**Since 0.6.0** the metrics of training have names of their own, with the prefix `train_`. They cannot mix with an evaluation's, so both rules above, and the test in `test_figures.py`, are gone.
