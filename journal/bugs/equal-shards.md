# Equal shards that are not declared undercount a site

It was known from [the design of ranks](../ranks-and-pipes.md) (K17).

**How it shows.** Three ranks each pass `samples=len(shard)` without `sharded=True`. If the shards are equal, the site has a third of its weight.

**The cause.** Such ranks say exactly what three ranks say that each give the whole site's count.

**The first fix.** If ranks evaluate as many records as `samples`, with different numbers of positive labels, then `samples` counts a shard. The site withdraws, and says to pass `sharded=True`.

**What failed.** We had `connect` look at its caller's variables for collections of exactly `samples` distinct records, such as arrays, data frames and PyTorch's samplers. Ranks compared digests of those, and refused to go on if they had none in common. That caught six usual kinds of shard.
But an independent test (QG2, QG3) had two right scripts refused. One standardized its records after shuffling them, and one drew a seed for each record. And one index array beside plain shards hid them again. No variable says what `samples` counts, so we undid it.

**Why no guess can be right.** Take one script in which each rank loads a file of its own, and passes its length. At one hospital the files are shards. At another, each is the whole site's records, with that rank's own augmentation, as the guide of 0.4.0 allows.
The files can hold the very same numbers. Every bit in both jobs is then the same, and yet the right weights differ by the number of ranks. So any rule gets one of them wrong, or refuses both.

We built the rule that refuses both, by demanding `sharded` from every script with ranks. It stopped the wrong script, and also five correct ones in [`test_ranks.py`](../../python/tests/test_ranks.py). It would stop every correct script for several ranks without shards that follows the guide of 0.4.0, in the middle of its study, so we left it out.

**The fix** in 0.6.0 is that rule after all: with several ranks, `connect` demands `sharded`, before the site joins a round. One argument costs less than a wrong weight. The check of the labels is gone.

**The test** is `test_ranks_that_do_not_say_whether_they_have_shards_are_refused_before_the_first_round`.
