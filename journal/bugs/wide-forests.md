# A wide table grew wrong trees

**How it showed.** An independent test of the clients (Z7) grew trees on 1,100 columns with 256 bins. 275 columns had unsorted edges, and predictions were 0.032 from XGBoost's, without a warning. No release had this.

**The cause.** [The fix for the forests' accuracy](forest-accuracy.md) stores each edge as a whole number of 32 bits. Beyond the 1 MiB that is copied exactly, its step travels as a float32, which holds only 24.

**The fix.** Each edge is stored as two halves of 16 bits.

**The test** is `test_edges_that_are_too_many_to_be_copied_come_back_exactly` in [`test_drawn_tables.py`](../../python/tests/test_drawn_tables.py).

**The cost.** An upload has two values for each edge in place of one.
