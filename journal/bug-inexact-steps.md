# In some studies a saved step is further than 1e-3 from the true mean

**This bug is open.**

**How it shows.** Independent reviews found these cases. In each, the step is saved and nothing warns of it.

| Finding | The case, and its error | The cause | The planned fix |
|---|---|---|---|
| A9 | A `max_abs_update` of 1e15 gives an error of over 20 times the step | The scale follows from the limit, and two words are never judged too coarse | Refuse limits above about 1e6 at signing |
| K11 | A site with a huge weight drops out of round 1: 2.8% | The same, since the scale also follows from the cohort's weight | Cap `max_samples` at signing, or abort such a round |
| A17 | Whole numbers in a float32 tensor: 3% | They look like bfloat16, and get that format's noise | Let the trainer state its format |
| K11 | A float32 trainer has a bfloat16 file: the noise is 28 times the update | The noise follows the coarser format | Refuse that pairing |
| A18 | A float64 model near convergence: up to 26% | Updates are sent as float32 | Send float64 |
| A19 | FedAdam with a `tau` of 1e-9 on a packed model: 1.6% | The optimizer magnifies the rounding of small elements | Do not pack when `tau` is below about 1e-5 |
| K11 | Only an outlier moves a packed tensor: 0.28% | Outliers have no say in the packing | Repeat the round with two words |
| A23 | A tensor that nobody moved has its −0.0 changed to 0.0, which is harmless | The compact step adds zero to it | Copy what did not move |

**The aim.** In each case we will meet the promise, or refuse the study or the round with a reason that names the setting. The tests accept either.

**The tests.** Four tests in [`test_open_steps.py`](../python/tests/test_open_steps.py), two in [`encoding/extremes.rs`](../crates/core/secagg/tests/encoding/extremes.rs), one in [`encoding/digits.rs`](../crates/core/secagg/tests/encoding/digits.rs) and one in [`compact.rs`](../crates/core/model/tests/compact.rs).
