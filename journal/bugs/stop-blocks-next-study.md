# With a low quorum or very unequal weights, sites refuse the last version of a study that was stopped in mid-round

**This bug went with [the gate](../removing-the-gate.md).** `study stop` lets the round under way finish. The rest of this entry describes release 0.5.0.

**How it showed.** An independent review found it while attacking [the fix for two studies from one model](two-studies.md), which caused it (K64). `study stop` aborts a round after three of four sites have uploaded. A new study starts from the last version, and the cluster allows that, since no sum was opened on it.
But those three sites withdrew from every round as `same_model`, so the study never saved a version.

**The cause.** A site records a model when it sends an update for it, and did not learn whether a sum with that update was ever opened.

**What failed.** A site asked the cluster, and struck the model from its record if that knew of no opened sum. A second form believed only a cluster that was older than the study's charter.
Independent reviews [got a site's exact update from both](restored-cluster-frees-a-model.md). A cluster that has lost the end of its log cannot know what it has forgotten.

**The fix** adds the site's own knowledge. No sum opens unless `t` holders release shares for it. So an agent (`crates/apps/site/src/agent/training/unopened.rs` at `0ce5907`) frees the model at the study's end only if the cluster knows of no sum on it, the site was a holder in every round on it, and it was never asked for those shares.

Suppose that the cluster has forgotten a sum. Of its sites, at most the `h - t` spare holders and those without a seat can be unaware of it. All others go on refusing, and so are in the difference with any later sum. The agent checks in each round that their weights would not be lopsided, even if they were the heaviest site and the lightest ones.
It once only counted the sites of the difference, which [leaked](unaware-sites-free-a-model.md).
This does not bind a coordinator that lies, which [has easier ways](../../docs/threat-model.md) to two sums on one model.

**An agent that ends before its study** leaves that knowledge in the kit, in the file `unopened-STUDY`. It writes the file when it masks, and removes it durably when it hears of the round's seal, which is before it could release a share. The next study's agent finds the file, and asks a replica whether the old study has ended with no sum on that model. If so, it frees the model, and marks the file so that an agent of the old study would first erase its round's secrets.
We had rejected such a note, because an old copy of it would deny a release. But it lies in the same kit as the record of models, and a copy that is a few minutes older forgets the model altogether.

**What is left.** A site keeps the model on its record in these cases, in which it cannot know enough:

- Its agent was ended after it had heard of a seal on that model, and before its next upload or the study's end.
- It had no seat among the holders, which happens in rounds of over 128 sites.
- The quorum was so low, or the weights so unequal, that the sites which must know of an opened sum would not hide each other. That is so with 3 of 4, 4 of 6, 5 of 8 or 7 of 12 sites.

**No rule that rests on a site's own knowledge can do better.** A holder that is offline while a sum is opened hears the same as one whose study was stopped, if the cluster then forgets that sum.

Freeing the model only for a study with a high quorum would not do. Two of that study's sums can differ by just the unaware sites, which then cancel in the forgotten sum.
What is left to try is a new message, in which more than the spare holders sign that they have released nothing.

Run `study pause --at-version N`, and wait for that version before `study stop`. If it is too late for that, sign the next study with `accepted_risks = ["same_model"]`, as `status` advises. That reveals nothing if no sum was opened on the model, in any cluster.

**The tests** are in [`test_same_model.py`](../../python/tests/test_same_model.py). `test_a_study_starts_from_the_last_version_of_one_that_was_stopped_in_mid_round` has 3 to 12 unequal sites. The next test kills the agents first. `test_so_it_does_if_the_quorum_was_low` is the expected failure, and in the test after it the nodes forget a sum.

**The cost** is one more field in the answer to a poll, and one more line in the kit's record when such a study ends. In each round a site also makes and removes one small file, with one sync of the kit's folder.
