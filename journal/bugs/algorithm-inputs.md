# Named columns broke an exported forest, and Table 1 refused a structured array

**How it showed.** An independent test of the clients found three small faults (Z10, Z11).

- A forest with a column named `lactate [mmol/L]` could not predict. XGBoost takes no table whose names have `[`, `]` or `<`, and no plain array for a model that has names. Such a forest is now exported without names.
- `table_one.contribute` raised `TypeError` for a structured array, in which `in` looks at the values and not at the names. It now finds the names as the other algorithms do.
- Going back uses up a study's rounds, so a finished study could have 2 of its 5 trees. Those trees are right, and an unfinished version may be exported on purpose. The export now says how many it lacks.

**The tests** are `test_a_forest_whose_names_xgboost_forbids_takes_plain_arrays_and_says_if_it_is_unfinished` and the next in [`test_algorithm_inputs.py`](../../python/tests/test_algorithm_inputs.py).
