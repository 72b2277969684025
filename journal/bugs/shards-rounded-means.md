# Pooling shards rounded a mean, and one hospital's count showed

**Who found it.** An independent test of the clients (G7).

**How it showed.** Two hospitals reported all ones from three ranks each. The log then gave a third hospital's exact count of deaths, which is hidden when they use one process.

**The cause.** The ranks' means were pooled in floating point, which can miss 1 by a rounding. The agent then counted the site among those with another value. A share of records that each shard had rounded to float32 could likewise stop looking like a share.

**The fix.** Means and losses are pooled as exact fractions, and rounded once. A shard's mean that is a rounded share of its records counts as that share.

**The test** is `test_shards_pool_ones_into_exactly_one_and_rounded_shares_into_an_exact_share`. It costs nothing.
