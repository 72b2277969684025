# `wardround dev` deleted a file that was written during a run under a name like its own

This was what remained of [the deletion of the user's files](dev-deletes-files.md).

**How it showed.** An independent attack wrote `state-2/local-face.safetensors`, `site-0/budget-notes.jsonl` and `operator/root.key` while `dev` ran. The next run deleted them.

**The cause.** When a run ends, `dev` tells its own files by their names. Its patterns took any text for a data set, any hexadecimal letters for a number, and every kit's files for those of each.

**The fix.** Each kind of kit has its own list, no pattern takes free text, and a hash has at least 12 digits. What is left are the very names that wardround itself writes in that folder.

**The test.** `test_dev_deletes_no_file_that_was_put_beside_its_own_while_it_ran`, in `make pytest/trials`, now has those three names too. **The cost** is none.

**An independent review** ran the README's example twice in one folder, and the second run set nothing aside. After a SIGKILL, the next run set the old files aside. It only read the patterns.
