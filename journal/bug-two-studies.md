# Two studies from one model give a hospital's exact update

**This bug is open.**

**How it shows.** Independent reviews found it (K2, V9). A pilot and a main study start from the same model, and one hospital is in only one of them. Any other hospital subtracts the two first steps, and gets that update with a cosine of 1.000000. Nobody cheats. The runs of a series can do the same, and so can a finished study that is extended after another has started from its last version.

**The cause.** The retry rule sees only one study. `study start` only warns, and only if a file in the same cluster has the same hash.

**The planned fix.** Refuse the start, the reopening and the series, unless both studies have noise or the root has signed for it. Compare the tensors' values, and not the file's bytes. A site will refuse it too, which covers other clusters. Models that are only nearly equal [remain](bug-sums-subtract.md).

**The tests.** The four tests in [`test_open_studies.py`](../python/tests/test_open_studies.py).
