# A step misses its precision if the mean nearly cancels the server's momentum

**No encoding can end this, so the promise was wrong.** It is now stated as it can be kept, and the limit is about twice as far out as in release 0.5.0.

**How it shows.** The rounding errors of earlier means stay in the optimizer's velocity. If a later mean cancels nearly all of that velocity, they are large beside the step that is left, compared with an optimizer that has had exact means all along. We have seen it only with crafted updates.

## Why no precision removes it

Under FedAvgM the step is `m v + u`, for the velocity `v` and the new mean `u`. An upload has finitely many bits, so two histories with different exact velocities `v` and `v′` leave the same stored state.
Let the next mean be `−m v`. The exact step is then zero after the first history, and `m (v′ − v)` after the second. The nodes see the same in both, so one of the steps has a relative error of at least 1.
Float32 alone does that too. Its rounding of the state is about 3e-8, which reaches the default `precision` at a fall of about 30,000-fold.

## What does hold

1. **Each step is within `precision` of the exact mean's step from the saved state.** The verdict checks that, and repeats a round whose mean cancels the velocity with finer units. The state is a part of the version, as the weights are, and nobody is promised weights without the earlier steps' errors.
2. **The errors in the state are within half of `precision` of the recent velocities.** The verdict lets a mean have an error of at most `p/2 √(1 − m²) ‖v‖`, for the `precision` `p` and the velocity that this mean leads to. The rounding has no bias, so the errors of different versions are uncorrelated.
   The state's error then has a mean square of at most `(p/2)² (1 − m²) Σ m^2k ‖v_(t−k)‖²`. This is derived for plain FedAvgM, and leaves out what the first promise does, and the state's own format.

So a cancelled step errs by less than the steps before it were allowed to, and that error is already in the weights. The words have five more bits than this needs, which is why a real fall must be so steep.

## Measured

Real processes sent four means of 130,000 float32 values, and then one that left a thousandth of the velocity. Each cell is the fall at which the step's error would reach a `precision` of 0.001, worked out from one run's error.

| Optimizer and means | Release 0.5.0 | Four bits for the state | Now |
|---|--:|--:|--:|
| FedAvgM, 3 sites, equal means | 240 | 204 | 406 |
| FedAvgM, 4 sites, unrelated means | 95 | 85 | 170 |
| FedAvgM, 10 sites, unrelated means | 109 | 105 | 210 |
| FedAdam, 3 sites, equal means | 176 | 397 | the same |
| FedAdam, 4 sites, unrelated means | 91 | 338 | the same |
| FedAdam, 10 sites, unrelated means | 109 | 210 | the same |

**We had misread the regression.** We believed that turned pieces had halved the limit, from over 200 to 110. But those two figures came from different updates. On the same ones, FedAvgM had lost at most 15%, and FedAdam had gained.

## The options

| Option | The limit | Its cost | |
|---|---|---|---|
| One more bit under FedAvgM | 170 to 400 | 5% more bytes | **Built.** Words of exactly 24 bits do not take it, since they would lose their ring rows. With a forecast that is from 68 to 268 sites, whose limit stays as in the middle column, or is up to twice that. |
| Nine more bits, for the accuracy of a float32 state | About 30,000 | 40% more bytes, and no ring rows. With three sites and 6M values, an agent took 0.49 CPU seconds a version at 21 bits, 0.55 at 23 and 1.07 at 28, in one run each. | Every such study would pay that for an input that no training has shown. A study that wants it signs a `precision` of 0.00001. |
| Sites carry their rounding errors into the next version | None, while the same sites are counted | A copy of the update at each site | On paper only. One dropout or restart leaves its errors in the state. |

The tests are `test_cancelled_momentum.py`, and the two on a falling velocity in [`turning/optimizers.rs`](../../crates/core/encoding/tests/turning/optimizers.rs). The one of a 300-fold fall failed first.
