# A site deleted the local tensors of the best version, and of any that the study went back to

**Who found it.** An independent test as a data scientist (U9). The part about going back was known from reading (K9), and a test even pinned it.

**How it showed.** With `local` and `[best]`, the best version was 2, and the site had only `local-5` and `local-6`. The guide's recipe took the highest, which gave a model that nobody had scored. Going back by more than one version reset the tensors to the first model's without a word.

**The cause.** The agent kept two files, whatever the study kept.

**The fix.** A file stays while it serves a version that the study keeps. Without a rule for deleting, that is every version. With one, the kept numbers come beside the invitation. They are not in the invitation itself, because a site stores that one's hash, and a round that is open during the upgrade would then look like a second invitation.

Keeping everything could fill a site's disk. We weighed two answers. Withdrawing until someone moves files away loses nothing, but stalls a study that ran under 0.4.0. So the agent deletes the oldest files, with a warning, once they take more room than is still free. It never deletes those of the best version, or those in use. It also warns when a task starts from other tensors than its version's own.

The same change mended two smaller finds. Local tensors that are all empty made every round fail, since a model may not be empty (W9, an independent test of the round). Storing them held five copies in memory, and now holds three (C14).

**The tests** are `test_a_site_keeps_the_local_tensors_of_the_best_version_and_those_that_a_backup_may_need`, `test_a_restore_undoes_the_local_tensors_too` and `test_a_study_whose_local_tensors_are_all_empty_trains` in `python/tests/test_special_tensors.py`, and `the_files_of_deleted_versions_stay_only_while_they_are_small`.

**The cost** is disk at each site: one copy of the local tensors for each kept version, up to half of the room.
