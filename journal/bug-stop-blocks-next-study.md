# A site that missed the end of a stopped study refuses its last version

**This bug is open** for the sites that are listed under "What is left". It is fixed for the others.

**How it showed.** An independent review found it while attacking [the fix for two studies from one model](bug-two-studies.md), which caused it (K64). `study stop` aborts a round after three of four sites have uploaded. A new study starts from the last version, and the cluster allows that, since no sum was opened on it.
But those three sites withdrew from every round as `same_model`, so the study never saved a version.

**The cause.** A site records a model when it sends an update for it, and did not learn whether a sum with that update was ever opened.

**What failed.** A site asked the cluster, and struck the model from its record if that knew of no opened sum. A second form believed only a cluster that was older than the study's charter.
Independent reviews [got a site's exact update from both](bug-restored-cluster-frees-a-model.md). A cluster that has lost the end of its log cannot know what it has forgotten.

**The fix** adds the site's own knowledge. No sum opens unless `t` holders release shares for it. So [an agent](../crates/apps/site/src/agent/training/unopened.rs) frees the model at the study's end only if the cluster knows of no sum on it, the site was a holder in every round on it, and it was never asked for those shares.

Suppose that the cluster has forgotten a sum. Of its sites, at most the `h - t` spare holders and those without a seat can be unaware of it. All others go on refusing, and so are in the difference with any later sum. The agent checks in each round that they would be at least three, or that at most one site can be unaware.
This does not bind a coordinator that lies, which [has easier ways](../docs/threat-model.md) to two sums on one model.

**What is left.** A site keeps the model on its record in these cases, in which it cannot know enough:

- Its agent was restarted after its first upload for that model, or never heard of the study's end. A note on the disk would cover a restart, but an old copy of that disk would deny a release that has happened.
- It had no seat among the holders, which happens in rounds of over 128 sites.
- The quorum was so low that the holders could have opened a sum with hardly any of its own sites, as with 4 of 6, 5 of 8 or 7 of 12 sites.

Run `study pause --at-version N`, and wait for that version before `study stop`. If it is too late for that, sign the next study with `accepted_risks = ["same_model"]`, as `status` advises. That reveals nothing if no sum was opened on the model, in any cluster.

**The tests** are in [`test_same_model.py`](../python/tests/test_same_model.py). `test_a_study_starts_from_the_last_version_of_one_that_was_stopped_in_mid_round` has 3, 4, 5 and 12 unequal sites. The next test is the expected failure, and in the one after it the nodes forget a sum.

**The cost** is one more field in the answer to a poll, and one more line in the kit's record when such a study ends.
