# One sum can be one site's update

**This bug is open.**

**How it shows.** An independent review found these cases (V5, V10).

- All trainers but one submit the weights unchanged, as trainers that are stopped before their first step do. The version is then the last one's update.
- One site has 4,000 records and three others have 3. The version has a cosine of 0.999999 with the large site's update.
- A site that declares no samples counts towards the quorum. The Python package refuses to declare none, but the agent accepts it from other trainers.
- With `invite = 300` and `quorum = 17`, the default is 15 colluders. That leaves two honest sites in a sum.

**The cause.** The quorum counts sites, and not what each adds to the sum.

**The planned fix.** Abort a round unopened if only one or two sites moved, which the size histograms show, or if one site has nine tenths of the weight. The reason will name the trainer or the setting to change. A site with no samples will not count, and by default at most a third of the quorum may collude.

**The tests.** The first four tests in [`test_open_sums.py`](../python/tests/test_open_sums.py).
