# Named columns were pooled by position

**Who found it.** Independent tests of public bug reports (E2) and of a clinical project (U3).

**How it showed.** One site's frame had two columns swapped. The fit converged, 9.5 standard errors off.

**The cause.** `terms` took only a count, and the trainers dropped a frame's names.

**The fix.** `terms` takes names, and sites pick their columns by them. A table with names is refused if the study signed none, and the message says to sign them, or to agree on an order and pass a plain array. That is also how a running study of 0.4.0 goes on.
The names are in the settings, where a hospital reads them before it approves, and in the model, where `result` and the export to XGBoost find them. Outcomes whose pandas index is a reordering of the inputs' are refused too.

**A second study of one shape** could not start, because its first model was all zeros too. The names in the model mend that, unless the columns are the same.
A random value in each first model would have let those start as well. We did not add one, because two such studies do give the numbers of a hospital that is in only one, so the root should accept `same_model`. The manual's advice to choose small starting values is gone for the same reason.

**The tests** are `test_columns_are_matched_by_their_signed_names`, `test_named_columns_are_refused_if_the_study_signed_no_names`, `test_a_study_of_release_0_4_0_goes_on_with_plain_arrays_unless_its_sums_are_too_coarse` and `test_a_second_study_of_one_shape_starts_if_it_has_other_columns_or_accepts_the_risk`.

**The cost.** Scripts that pass frames need the names in `terms`, or `.to_numpy()`.
