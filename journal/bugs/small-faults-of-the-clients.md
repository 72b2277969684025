# A target takes no notice of a scoring round or of going back, and settings lose their order

**The two faults of the target are fixed** in release 0.6.0, and four others were earlier. The order of the settings is no bug.

**Who found them.** An independent test of the clients (ZC11). None of the fixes costs anything.

| How it showed | The fix | The test |
|---|---|---|
| `newton` mirrored the upper half of an unsymmetric matrix, so standard errors were 51% off | `result` [refuses such a matrix](finite-differences.md) | `test_a_matrix_that_is_not_symmetric_is_no_hessian` |
| A metric `age/mean` replaced the mean of the feature `age` in an export | The export refuses, and names the column | `test_no_figure_is_exported_under_the_name_of_another` |
| A tensor `wardround.sumsx` was taken for a named sum, and dropped | Signing refuses the name | `test_a_tensor_with_a_name_like_those_of_the_sums_is_not_dropped` |
| Without an agent, a series' model was not found | It takes the first run's | `test_a_series_trains_alone_on_its_first_run` |

The keys of `[settings]` arrive sorted, which the manual says, since a TOML table has no order.

A scoring round is now compared with the target too, unless an earlier version has already reached it. Going back over the version that reached the target makes the study forget that, so it no longer waits there. The tests are the last two in [`test_choosing.py`](../../python/tests/test_choosing.py).
