# A version can be the update of one site whose step dwarfs all the others

**This bug is open.** It is what is left of [a sum that was one site's update](bug-one-site-sum.md).

**How it shows.** An independent review found it. Three of four sites moved the model by 1e-7, and the fourth by 1e-3. Another hospital read that site's update from the first version, with a cosine of 1.000000.

**The cause.** Any update that is not zero counts as a move. In a study's first round no bound has been learned, so the large update is not scaled down either.

**What was considered.** The size histograms show such a round before its sum is opened, so the leader could abort it. But one site could then stop every round by sending a large update, and the masks hide which site that is.

**The planned fix.** Repeat such a round with a bound that scales the large update down to the others' size. That changes what the first round of a study with an honest outlier saves, and nothing has been tried yet. Until then, [differential privacy](../docs/privacy.md) bounds the leak.

**The test.** `test_a_version_is_not_the_update_of_the_one_site_whose_step_dwarfs_the_others` in [`test_open_sums.py`](../python/tests/test_open_sums.py).
