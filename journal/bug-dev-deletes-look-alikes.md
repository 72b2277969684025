# `wardround dev` deletes a file that was written during a run under a name like its own

**This bug is open.** It is what remains of [the deletion of the user's files](bug-dev-deletes-files.md).

**How it shows.** An independent attack wrote `state-2/local-face.safetensors`, `site-0/budget-notes.jsonl` and `operator/root.key` while `dev` ran. The next run deleted them.

**The cause.** When a run ends, `dev` tells its own files in a kit, a state folder or a data folder by their names.

**The planned fix.** Match the names more narrowly, or set the last run's folders aside and delete nothing. No fix has been tried yet.

**The test.** `test_dev_deletes_no_file_of_the_users_whose_name_looks_like_its_own`, in `make pytest/open_remainders`.
