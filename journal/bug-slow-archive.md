# An archive that hangs stops all studies, and a slow one cannot be restored from

**This bug is open.**

**How it shows.** An independent review found both. While the archive's storage hangs, readers that keep asking for an archived version stop every round, even after they have gone (C7). `study restore` fails if its version takes more than 10 s to fetch, whatever `--timeout` says, and nothing that takes more than 30 s can be archived to S3 (O9).

**The cause.** Each request to the archive takes one of the 512 threads that a node has for all its files, until the storage answers. The two limits cover a whole transfer.

**The planned fix.** Allow only a few requests to the archive at once, each keeping its place until it really ends. Limit the time without progress, and not the whole transfer.

**The test.** `test_a_study_goes_on_while_readers_keep_asking_an_archive_that_hangs` and `test_a_study_can_go_back_to_a_version_that_the_archive_is_slow_to_give` in [`test_open_archive.py`](../python/tests/test_open_archive.py). The limit of 30 s has no test. They pass with a trial of the fixes.
