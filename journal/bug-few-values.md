# One sum shows every update that has few distinct values

**This bug is open.**

**How it shows.** Independent reviews found it (K3, V10). Ten hospitals each took one step of sign descent, and one of them read 95% of the others' signs from a single version. Quantized updates, and one step of a fresh Adam, are as open.

**The cause.** The weights are public, so each combination of the sites' values gives a different sum. No noise within the promised accuracy hides that. The agent recognizes such an update, but warns once and sends it.

**The planned fix.** The agent will withdraw, unless the charter allows such updates. What it cannot recognize [remains](bug-values-show-in-sum.md).

**The test.** `test_one_version_does_not_give_every_sites_signs` in [`test_open_sums.py`](../python/tests/test_open_sums.py).
