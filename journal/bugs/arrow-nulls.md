# An Arrow table's missing values were counted as a category

**Who found it.** An independent test of the clients (ZB7).

**How it showed.** Table 1 of a categorical coma score had no missing values and a median of 12. The truth was 358 missing and a median of 9.

**The cause.** NumPy gets one of the categories for each null of such a column from pyarrow 27.

**The fix.** The one function that reads records asks an Arrow array or table itself for its nulls. A later test (QG7) got -9.2e18 for a categorical's gaps in a pandas frame of whole numbers, so it also asks each column of a frame or of a list. A third (ZC13) called `to_numpy` first, as the manual advised, so the least int64 and int32 (QK8) now count as missing too. A frame of int16 gives 0 for a gap, which nothing can detect, so the manual now says to convert to floats first.

**The test** is `test_the_nulls_of_arrow_are_missing_even_if_numpy_gets_a_category_for_them`.

**The cost.** None. The test has a stand-in for pyarrow, and we ran the original case with the real one.
