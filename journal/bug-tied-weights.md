# Tied weights drift apart until the study stops

**This bug is open.**

**How it shows.** An independent review found it (A10). A model has one tensor under two names, as with a tied embedding and head. At a server learning rate of 3.16, the difference between the two copies doubled with each version. From version 20 on, every round aborted on `max_abs_update`.

**The cause.** Each copy gets its own rounding noise. A trainer loads both into one tensor, so the other's update includes their difference, and a learning rate above 2 magnifies that.

**The planned fix.** Record in the first model which names share a tensor, and upload one copy.

**The test.** `test_tied_weights_stay_equal` in [`test_open_steps.py`](../python/tests/test_open_steps.py).
