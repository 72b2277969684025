# Equal shards that are not declared undercount a site

**This bug is partly open.** It was known from [the design of ranks](ranks-and-pipes.md) (K17).

**How it shows.** Three ranks each pass `samples=len(shard)` without `sharded=True`. If the shards are equal, the site has a third of its weight.

**The cause.** Such ranks say exactly what three ranks say that each give the whole site's count.

**What is fixed.** If ranks evaluate as many records as `samples`, with different numbers of positive labels, then `samples` counts a shard. The site withdraws, and says to pass `sharded=True`.

**What failed.** We had `connect` look at its caller's variables for collections of exactly `samples` distinct records, such as arrays, data frames and PyTorch's samplers. Ranks compared digests of those, and refused to go on if they had none in common. That caught six usual kinds of shard.
But an independent test (QG2, QG3) had two right scripts refused. One standardized its records after shuffling them, and one drew a seed for each record. And one index array beside plain shards hid them again. No variable says what `samples` counts, so we undid it.

**What is left.** The wrong script and a right one make the same calls with the same numbers, so any rule on those accepts both or refuses both.
Demanding `sharded` from every script with ranks would refuse both, and so stop each correct script that follows the guide of 0.4.0. Adding by default would count their records several times.

**The tests** are `test_equal_shards_that_show_in_the_labels_must_be_declared`, and `test_equal_shards_that_are_not_declared_do_not_undercount_the_site`, which is expected to fail.
