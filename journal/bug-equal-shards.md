# Equal shards that are not declared undercount a site

**This bug is partly open.** It was known from [the design of ranks](ranks-and-pipes.md) (K17).

**How it shows.** Three ranks each pass `samples=len(shard)` without `sharded=True`. If the shards are equal, the site has a third of its weight.

**The cause.** Such ranks say exactly what three ranks say that each give the whole site's count.

**What is fixed.** If ranks evaluate as many records as `samples`, with different numbers of positive labels, then `samples` counts a shard. The site withdraws, and says to pass `sharded=True`.

**What failed.** We had `connect` look at its caller's variables for collections of exactly `samples` distinct records, such as arrays, data frames and PyTorch's samplers. Ranks compared digests of those, and refused to go on if they had none in common. That caught six usual kinds of shard.
But an independent test (QG2, QG3) had two right scripts refused. One standardized its records after shuffling them, and one drew a seed for each record. And one index array beside plain shards hid them again. No variable says what `samples` counts, so we undid it.

**Why the rest cannot be fixed.** Take one script in which each rank loads a file of its own, and passes its length. At one hospital the files are shards. At another, each is the whole site's records, with that rank's own augmentation, as the guide of 0.4.0 allows.
The files can hold the very same numbers. Every bit in both jobs is then the same, and yet the right weights differ by the number of ranks. So any rule gets one of them wrong, or refuses both.

We built the rule that refuses both, by demanding `sharded` from every script with ranks. It stopped the wrong script, and also five correct ones in [`test_ranks.py`](../python/tests/test_ranks.py). It would stop every correct script for several ranks without shards that follows the guide of 0.4.0, in the middle of its study, so we left it out.

**The tests** are `test_equal_shards_that_show_in_the_labels_must_be_declared`, and `test_equal_shards_that_are_not_declared_do_not_undercount_the_site`, which is expected to fail.
