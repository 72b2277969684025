# Two studies from nearly the same model show a hospital's update

**This bug is open.** It is what remains of [the two studies from one model](two-studies.md) (K26).

**How it shows.** A model with one value changed, or with one unused tensor added, passes the cluster and the sites. In an independent review, the difference of the two first steps was a missing site's update at a cosine of 1.000000.
Named sums that do not depend on the model can be subtracted between any two studies. And the cluster cannot compare with [an archived or deleted version that has named sums](sums-hide-the-same-model.md).

A version that a restore has lost is unknown to the cluster, so a study that starts from a copy of it forms teams of its own too.

**The cause.** Both checks compare hashes, which know no distance.

**What was considered, and not built.**

| A rule | Why not |
|---|---|
| Refuse a model that shares most of its values with an earlier one | It refuses every second fine-tuning of a public backbone, although a new head gives other updates. It also passes a model with a little noise on each value |
| Refuse one that is nearer to an earlier version than that version's step was long | It is the right measure, but refuses every second regression, since those all start at zero. It needs the bytes of every version, and a site keeps only hashes |
| Compare sketches, which keep distances | The versions of 0.4.0 have none, and the threshold has the same trouble |

**No distance would do.** We tried the second rule in NumPy, with five sites of 200 records, a network with 64 hidden units, and ten local steps. The second sum lacked one site, and was taken on a model at some distance from the first. These are the cosines between the difference of the sums and that site's update, over three seeds.

| The second model | Cosine |
|---|---|
| Moved at random, by a hundredth of a step's length | 1.0000 |
| By a tenth | 0.9999 |
| By a whole step's length | 0.993 to 0.995 |
| By ten | 0.69 to 0.81 |
| The study's own next version | 0.64 to 0.97 |
| New random weights, 70 steps away | 0.06 to 0.64 |

A rule must allow a distance of one step, or no study could go on from another's last version. At that distance the update is still nearly exact. So a threshold would refuse the test's case, and close no leak. This is [the leak between different versions](sums-subtract.md), which only noise or a fixed set of sites ends.

Start each study from new random weights, or from the last version of a finished one.

**The test** is `test_a_second_study_does_not_start_from_the_same_values_but_one` in [`test_same_model.py`](../../python/tests/test_same_model.py).
