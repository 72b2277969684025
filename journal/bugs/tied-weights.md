# Tied weights drifted apart until the study stopped

**How it showed.** An independent review found it (A10). A model has one tensor under two names, as with a tied embedding and head. At a server learning rate of 3.16, the difference between the two copies doubled with each version. From version 20 on, every round aborted on `max_abs_update`.
With the patient as the unit it was worse, as we saw while reading the code. PyTorch gives the gradient under the first name and loads the last, so such a tensor could not learn.

**The cause.** Each copy got its own rounding noise. A trainer loads both into one tensor, so the other's update included their difference, and a learning rate above 2 magnified that.

**The fix.** `save_model` notes in the header which names share their memory, and each step makes the copies from their source ([`ties.rs`](../../crates/core/model/src/ties.rs)). Equal values would not do as a sign, since PyTorch's transformer starts all its layers alike.
A NumPy array of one constant does not count either, because scripts reuse those. Weights whose tied names differ are refused with a reason, so a tie that was not meant cannot pass in silence.

**The tests.** Those on tied weights in [`test_special_tensors.py`](../../python/tests/test_special_tensors.py).

**The cost** is none. Both copies are still uploaded, so the layout is unchanged. A first model that another program wrote has no such note, unless it is added by hand. That case is [refused where it matters](ties-without-a-note.md).

**The attack on the fix.** An independent review reran A10 for 24 versions, and the copies stayed equal. They still drifted after the first model had been through `load_model` and `save_model`, which is that case.
