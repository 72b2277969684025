# The sites refuse the last version of a study that was stopped in mid-round

**This bug is open.** Its fix revealed updates, and has been undone.

**How it shows.** An independent review found it while attacking [the fix for two studies from one model](bug-two-studies.md), which caused it. `study stop` aborts a round after three of four sites have uploaded. A new study starts from the last version, and the cluster allows that, since no sum was opened on it.
But those three sites withdraw from every round as `same_model`, so the study never saves a version.

**The cause.** A site records a model when it sends an update for it, and does not learn whether a sum with that update was ever opened.

**What was tried.** A site asked the cluster, and struck the model from its record if that knew of no opened sum. A second form believed only a cluster that was older than the study's charter.
Independent reviews [got a site's exact update from both](bug-restored-cluster-frees-a-model.md). A cluster that has lost the end of its log cannot know what it has forgotten, so its word that nothing happened proves nothing.

Run `study pause --at-version N`, and wait for that version before `study stop`. If it is too late for that, sign the next study with `accepted_risks = ["same_model"]`, as `status` advises. That reveals nothing if no sum was opened on the model, in any cluster.

**The test.** `test_a_study_starts_from_the_last_version_of_one_that_was_stopped_in_mid_round` in [`test_same_model.py`](../python/tests/test_same_model.py).
