# A small constant column made Table 1 refuse its result

**Who found it.** An independent test of the clients (ZB12).

**How it showed.** Every value of one column was 5e-6, and `result` said that they differ too little.

**The cause.** The squares are taken about a centre that lacks its last digit. They were thus above zero, and too small for the sums.

**The fix.** A column is accepted if its values are within 1e-13 of their own size from the centre, even allowing for the rounding.

**The test** is `test_table_one_has_a_small_column_that_never_varies`.

**The cost.** None.
