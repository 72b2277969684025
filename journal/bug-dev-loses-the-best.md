# `dev` overwrote the last run's history and best model

**Who found it.** An independent test of what the commands say and overwrite (T9).

**How it showed.** After a user had moved `NAME.safetensors` out of the folder, the next run overwrote `NAME.history.jsonl` and `NAME.best.safetensors`, and did not rename them to `NAME.earlier.*`.

**The cause.** `dev` took the presence of the last model as the sign that the last run had finished.

**The fix.** `made-by-dev.json` records which studies' last runs finished. In a folder of an earlier release, any result other than the history counts as that sign.

**The tests.** `test_dev_keeps_the_rest_of_the_last_runs_results_after_its_model_was_moved_away`, in `make pytest/trials`.

**The cost.** None.
