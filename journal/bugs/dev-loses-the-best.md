# `dev` overwrote the last run's history and best model

**Who found it.** An independent test of what the commands say and overwrite (T9).

**How it showed.** After a user had moved `NAME.safetensors` out of the folder, the next run overwrote `NAME.history.jsonl` and `NAME.best.safetensors`, and did not rename them to `NAME.earlier.*`.

**The cause.** `dev` took the presence of the last model as the sign that the last run had finished.

**The fix.** `made-by-dev.json` records which studies' last runs finished. In a folder of an earlier release, any result other than the history counts as that sign.

**The tests.** `test_dev_keeps_the_rest_of_the_last_runs_results_after_its_model_was_moved_away`, in `make pytest/trials`.

**The cost.** None.

**A second test of the operator's tools** found two more (J5, J6). A file that the user put into `NAME.earlier.pretrained` during a run was deleted by the next, because a run recorded as its own whatever lay in the results' places when it ended. Each result is now recorded when it is written, and its record follows it when it is renamed.
And a run from `trial/NAME.pretrained` renamed that folder, trained, and then failed for lack of it. Such a run is now refused before it starts.
The tests are `test_dev_deletes_no_earlier_result_that_the_user_has_changed_while_it_ran` and `test_dev_refuses_at_once_to_start_from_a_folder_that_it_would_replace`.
