# `wardround dev` deleted the user's own folders

**How it showed** (findings A21 and O5). A second `wardround dev` in a folder deleted `site-7/records.csv` and `studies/next.toml`, which the user had made after the first run. A run that failed also left the last run's model beside its own history.
While mending this we found that `dev --dir .` overwrote a user's `NAME.safetensors`, which may be the study's first model.

**The cause.** `dev` deleted everything whose name looked like one of its own, once it had found its mark in `root`.

**The fix.** `dev` keeps a record, `made-by-dev.json`. Before a run it writes down the paths that it will use, and refuses to start if one of them exists and is not in the last record. After the run it lists each file that it left in those places, with the time of its last change.
The next run deletes only those files. Whatever else lies in those places is moved to `set-aside-N`. The last model and its history are renamed together, to `NAME.earlier.*`.

**The tests.** `test_dev_deletes_no_file_that_it_did_not_record_whatever_its_name` and `test_dev_overwrites_no_model_of_the_users_and_a_failed_run_keeps_the_last_runs_results`, in `make pytest/trials`.

**The cost.** A run that is killed lists no files, so the next sets its whole cluster aside, and the user must delete that. A trial folder of release 0.2.0 has no record, and is refused.
A file that someone writes *while* `dev` runs under one of wardround's own names, such as `site-0/identity.key`, is taken for the run's.

**The independent attack** lost two kinds of file, and both are now set aside. A `site-0/records.csv` that was made while `dev` ran was recorded as its own, so in kits and state folders it now records only [the names that wardround uses](../../crates/apps/wardround/src/commands/dev/own_files.rs).
And a user's model at `NAME.safetensors` or `NAME.earlier.safetensors` was overwritten once any run had claimed that name, so results are now recorded with their times too.
The tests are `test_dev_deletes_no_file_that_was_put_beside_its_own_while_it_ran` and `test_dev_deletes_no_model_that_the_user_has_put_where_its_results_go`.

**A second attack** lost every file that was put into a node's data folder during a run, and files whose names merely began like wardround's, such as `approved-by-the-board.pdf` and `local-best.safetensors`.
Data folders now have a list of names too, and the rest of a name must be a number, a hash or one of the run's studies. The first of those tests now has such files, and requires that nothing else is set aside.
