# After a forced start, sites that missed a lost sum with idle sites can join a second one

**This bug went with [the gate](../removing-the-gate.md).** A site never frees a model for which it has uploaded. The rest of this entry describes release 0.5.0.

**Who found it.** An independent test of the fixes (QM7). Release 0.4.0 does not have it.

**How it showed.** With a quorum of 4 among 6, two sites were switched off after their uploads. The sum was saved, two nodes lost their disks, and the operator went on from the lagging third. The two sites then joined a second study on that model. The two steps gave the heaviest site's update at a cosine of 0.9996.

**The cause.** [A site frees the model of a stopped study](stop-blocks-next-study.md) if enough other sites would know of any sum on it. That rule counted those sites, and did not weigh them. One unaware site was enough for the same leak.

**The fix.** The rule now asks what every sum is asked: the weights that are left must not be lopsided. It takes the worst case, in which the heaviest site is left with the lightest ones. It no longer counts on the second study's sites, whose weights it cannot know.

**What is left.** A site cannot tell which others were idle. Another independent test (QN2) had three unaware sites, two idle ones and one more in a sum, and got that one's exact update.
The cure left to try is for a cluster to vouch for no older study after a forced start, as it does after a restore. The ledger does not yet record every forced start.
We did not undo the freeing. Without it, every study that follows a stop in mid-round needs the risk `same_model`, which allows this leak and others too.

**The test** is `test_sites_that_missed_a_forgotten_sum_keep_its_model_if_they_hid_a_heavy_site` in [`test_same_model.py`](../../python/tests/test_same_model.py), with two unaware sites and with one. The test after it is the expected failure.

**The cost.** With a quorum of 3 of 4, 4 of 6 or 4 of 7, or with very unequal weights, sites again refuse the last version of a study that was stopped in mid-round, as they did in release 0.4.0.
