# A dictionary's columns were matched by position, though their indexes differed

**Who found it.** An independent test of the clients (ZD6).

**How it showed.** One site passed a dictionary of pandas columns that had the same patients in two orders. A coefficient was 7.8 standard errors off.

**The cause.** Only the outcomes' index was checked, and only against that of a data frame.

**The fix.** The same check covers a dictionary's columns, the outcomes beside them, and the times and events of `cox`.

**The tests** are the shuffled cases of `test_a_mistake_in_the_records_is_named`, and `test_times_and_events_in_different_orders_are_refused`, in [`test_algorithm_inputs.py`](../../python/tests/test_algorithm_inputs.py).

**The cost.** None.
