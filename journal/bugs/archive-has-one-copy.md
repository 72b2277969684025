# Archived versions could be left with one copy, or on one machine

**Who found it.** Independent tests of the operator's tools (O8) and of the whole system (P9), and a review of what the code assumes of its libraries (X10).

**How it showed.** A node whose archive folders were not mounted archived versions to its own disk, and the command succeeded, if the last of them repeated a version that was archived already. A copy that the second store had lost stayed lost when the version was read. A bucket that never answered an upload's last request held archiving for hours.

**The cause.** Peers were asked only for the last hash of each step. A read mended only a store that had failed it, and only if nothing else was being mended. The last request was given the time for writing the whole file, which only a folder needs.

**The fix.** Peers are asked for every hash. Each read queues a check of the other copy. A bucket gets 30 s for the last request, and one more second for each 64 MiB. The weekly check also waits until its node has applied the log, which a second test had noticed by reading.

**The tests.** `test_no_version_leaves_the_nodes_for_folders_that_only_one_machine_has` and `test_reading_a_version_mends_the_copy_that_was_not_read` in [`test_archive.py`](../../python/tests/test_archive.py), and `a_bucket_that_never_answers_the_last_request_is_soon_given_up` beside the store.

**The cost.** Reading an archived version reads it three times in all, where it was two. Archiving makes one more small request to each peer for each version.
