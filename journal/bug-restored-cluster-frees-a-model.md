# A restored cluster told the sites that a used model was free

**How it showed.** An independent review found it while attacking [the fix for a study that follows a stopped one](bug-stop-blocks-next-study.md), which caused it. No release had it.
A study of four sites was backed up, saved one more version, and lost its cluster. The operator restored the backup, stopped the study, and started another from the backup's last model, with three of the sites.
They took part, and the two steps gave the fourth site's update with a cosine of 1.000000. Nobody cheated. The sites also took part if the first charter had been started again in a new cluster, and stopped there.

**The cause.** A site strikes a model from its record if the cluster says that no sum was opened on it. The ledger said so whenever it knew of none. But it does not know what happened after its backup, or in another cluster.

**The fix.** The ledger notes when its cluster was founded, was restored, or raised its format. It calls a model unused only if the study's charter was signed after that.

This compares the root's clock with the cluster's, as [the numbering after a restore](bug-restore-reuses-numbers.md) does. It also assumes that a charter is not started in two clusters that both existed when it was signed.

**The test.** `test_the_sites_still_refuse_a_model_whose_opened_sum_was_lost_with_the_cluster` in [`test_same_model.py`](../python/tests/test_same_model.py). Each of its three cases failed without the fix.

**The cost.** One more time in the snapshot of format 7. If a study that is older than its cluster is stopped in mid-round, the sites still refuse its last version. The next study then needs new weights, or `accepted_risks = ["same_model"]`.
