# The sites refused the last version of a study that was stopped in mid-round

**How it showed.** An independent review found it while attacking [the fix for two studies from one model](bug-two-studies.md), which caused it. `study stop` aborted a round after three of four sites had uploaded. A new study started from the last version, as the guide advises, and the cluster allowed that, since no sum had been opened on it.
But those three sites withdrew from every round as `same_model`, so the study never saved a version.

**The cause.** A site records a model when it sends an update for it, and did not learn whether a sum with that update was ever opened.

**The fix.** The news that a study has ended names its last version if no sum was opened on that. A site whose record forbids a model asks for this news of the earlier study, and strikes the line if it names that model.
It asks when the question arises, so its agent need not have been running when the study was stopped. Without an answer it withdraws, and asks again in the next round.
Another cluster knows nothing of the earlier study, so there the site still refuses.

**The tests.** `test_a_study_starts_from_the_last_version_of_one_that_was_stopped_in_mid_round` in [`test_same_model.py`](../python/tests/test_same_model.py). The test after it shows that a model on which a sum was opened is still refused.

**The cost.** One field in the answer to a poll. The site takes the coordinator's word, so one that lies can get past this check. It could already [get any update from two rounds of one study](../docs/threat-model.md#what-sums-reveal).

**An independent review** attacked the fix on real processes, and got a site's update with it [after a restore, and in a new cluster](bug-restored-cluster-frees-a-model.md). That is mended.
It read the cases of a study that is reopened or has gone back, and found that the sites still refuse there. The fix's test is the old expected failure with a plain assertion, and is as strict.
