# A model in half precision lost most of its training

**How it showed** (KN1). Each version was rounded to the nearest value of its format, so a mean of under half a step was lost every time. Ten rounds whose means added up to 3 steps of float16 moved the model by 1.01 with five sites, and by 0.23 with twelve. More sites made it worse, since their noise, which had helped some values over the threshold, averaged out.

**The fix.** Each new float16 or bfloat16 value goes to one of its two neighbours at random, with the chances that keep its mean. The seed follows from the parent's number. A piece of a compact step carries it, so a site needs nothing else to get the same bits, and the steps that earlier releases stored still apply as they did.

| Option | Verdict |
|---|---|
| Keep the model in float32 | It doubles the file, and a trainer in half precision rounds the gain away as it loads it. |
| Carry the remainder in the optimizer's state | It is exact, but gives FedAvg a state of twice the model's size, which every replica and backup must store. |
| A seed from the step's own bytes or the parent's hash | It needs no seed in the step. But a value that was rounded back meets the same seed again if the sites repeat their update, and then never moves. |
| Add noise of one step, and round to the nearest | It has a bias at each power of two, where the steps change their size. |
| A seed for each tensor | Two equal tensors with equal steps would drift apart. |
| **One seed for the version, and a draw for each place in a tensor** | Chosen, and the only one built. |

**The cost.** A value's error in one version can be a whole step where it was half of one. The sites' own noise is no longer rounded away where they all agree.
A local tensor is still rounded to the nearest, as the trainer's own library would do, since it is no mean.

**The tests** are [`half_precision.rs`](../../crates/core/model/tests/half_precision.rs) and [`test_half_precision.py`](../../python/tests/test_half_precision.py).
