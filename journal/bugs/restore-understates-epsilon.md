# After a restore, a private study understates its epsilon, and the audit log never verifies again

**How it shows.** An independent review found it (C6). If a backup is taken while a round of a study with `[privacy]` has accepted uploads, the restored cluster counts one upload too few for those sites. `audit verify` then fails at the next `saved` line, for every study. Each hospital's own budget is kept at the site, and is not affected.

**The cause.** `resume_from_backup` aborts the open round without counting its uploads, which the end of any other round does.

**The fix.** It counts them now, by the same function as the end of any other round. That works for existing backups too.

**The test.** `test_the_log_of_a_private_study_verifies_after_a_backup_from_the_middle_of_a_round_is_restored` in [`test_restores.py`](../../python/tests/test_restores.py).

**The cost.** None. The log cannot know of uploads that came after the backup, so for those only each hospital's own budget is exact.

**An independent review** ran the first case nine times on real processes, with `--validate` on the restored nodes too, and the log verified each time. The test fails with the fix switched off.

**The uploads after the backup.** The list of known bugs had what was left (K23): `status` and the `saved` lines went on counting from the backup, and so stated less than the sites had spent. The log cannot know that number. Each site keeps to the signed epsilon by its own record, so a restored study now states that bound, and `status` says why. `audit verify` expects the same. The test above checks it.
The cost is that a restored study's figure says nothing about how much is left.
