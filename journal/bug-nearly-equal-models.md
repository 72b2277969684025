# Two studies from nearly the same model show a hospital's update

**This bug is open.** It is what remains of [the two studies from one model](bug-two-studies.md) (K26).

**How it shows.** A model with one value changed, or with one unused tensor added, passes the cluster and the sites. In an independent review, the difference of the two first steps was a missing site's update at a cosine of 1.000000.
Named sums that do not depend on the model can be subtracted between any two studies. And the cluster cannot compare with [an archived or deleted version that has named sums](bug-sums-hide-the-same-model.md).

**The cause.** Both checks compare hashes, which know no distance.

**What was considered, and not built.**

| A rule | Why not |
|---|---|
| Refuse a model that shares most of its values with an earlier one | It refuses every second fine-tuning of a public backbone, although a new head gives other updates. It also passes a model with a little noise on each value |
| Refuse one that is nearer to an earlier version than that version's step was long | It is the right measure, but refuses every second regression, since those all start at zero. It needs the bytes of every version, and a site keeps only hashes |
| Compare sketches, which keep distances | The versions of 0.4.0 have none, and the threshold has the same trouble |

Start each study from new random weights, or from the last version of a finished one.

**The test** is `test_a_second_study_does_not_start_from_the_same_values_but_one` in [`test_same_model.py`](../python/tests/test_same_model.py).
