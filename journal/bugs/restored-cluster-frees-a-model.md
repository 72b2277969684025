# A restored cluster told the sites that a used model was free

**How it showed.** An independent review found it while attacking [the fix for a study that follows a stopped one](stop-blocks-next-study.md), which caused it. No release had it.
A study of four sites was backed up, saved one more version, and lost its cluster. The operator restored the backup, stopped the study, and started another from the backup's last model, with three of the sites.
They took part, and the two steps gave the fourth site's update with a cosine of 1.000000. Nobody cheated. The sites also took part if the first charter had been started again in a new cluster, and stopped there.

**The cause.** A site struck a model from its record if the cluster said that no sum was opened on it. The ledger said so whenever it knew of none. But it does not know what happened after its backup, or in another cluster.

**A first fix failed.** The ledger called a model unused only if the study's charter was signed after the cluster was founded or restored. A second review got the same update in three ways: the cluster went on from the one disk that had lagged, the root's clock was two hours ahead, or the charter had also been started in a second cluster.

**The fix.** A site never takes a model off its record. The question, its answer in the protocol and the ledger's time of origin are gone.

**The test.** `test_the_sites_still_refuse_a_model_whose_opened_sum_was_lost_with_the_cluster` in [`test_same_model.py`](../../python/tests/test_same_model.py). Its case `lagging_disk` failed with the first fix, and the other three without it.

**The cost.** [The stall that the strike had mended](stop-blocks-next-study.md) came back. Its later fix lets a site free a model only on its own knowledge as a holder.
