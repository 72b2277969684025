# Two studies that started at once passed the rule on one model

**How it showed.** An independent test of the core (F2) ran two `study start` commands side by side, on one model file of which one study froze a tensor. Both started, in three of four tries.

**The cause.** The node that takes a request compares the values, and then stores the model and proposes the entry. Neither comparison saw the other study. The ledger compares only the files' hashes, and freezing rearranges the file. An amendment that reopens a study, and a restore, had the same gap.

**The fix.** The ledger counts how often any study has taken up a model. After its comparison, the node logs the count that it saw. If that has changed when the request's own entry is applied, the entry has no effect, and the command sends its request again.

A lock in the node would not do, since two nodes can take the requests. A field in the entry would have been simpler, but the entries of 0.4.0 must keep their bytes.

**The tests** are `a_study_does_not_start_on_a_comparison_that_has_missed_another_start` in [the ledger's `same_model.rs`](../../crates/core/ledger/tests/ledger/same_model.rs), and `test_of_two_studies_that_start_at_once_from_the_same_values_one_is_refused` in [`test_same_model.py`](../../python/tests/test_same_model.py).

**The cost.** Each start, reopening and restore takes one more log entry. Of studies that start at the same moment, all but one send their first model again.
