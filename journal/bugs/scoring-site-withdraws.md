# A shown site that only scores withdrew from every round

**Who found it.** The test suite, and an independent test of the core (Y5). No release had it.

**How it showed.** The site withdrew as `trainer_failed`, saying that its samples had changed. A study that needed it saved no version.

**The cause.** Two fixes met. Such a site declares one sample and [deals a weight of 0](idle-sites-flatten-weights.md). The [check for a stale weight](stale-weight.md) then expected 0 samples.

**The fix.** That check takes a weight of 0 for one sample. It costs nothing.

**The tests** are the two of a shown site in [`test_one_sum.py`](../../python/tests/test_one_sum.py).
