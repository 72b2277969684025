# Equal shards that are not declared undercount a site

**This bug is partly open.** It was known from [the design of ranks](ranks-and-pipes.md) (K17).

**How it shows.** Three ranks each pass `samples=len(shard)` without `sharded=True`. If the shards are equal, the site has a third of its weight.

**The cause.** Such ranks say exactly what three ranks say that each give the whole site's count.

**What is fixed.** If ranks evaluate as many records as `samples`, with different numbers of positive labels, then `samples` counts a shard. The site withdraws, and says to pass `sharded=True`.

**What is left.** Without that evidence, no rule can tell the two apart. Demanding `sharded` from every script with ranks would, but it would stop each correct script that follows the guide. Adding by default would count records twice.

**The tests** are `test_equal_shards_that_show_in_the_labels_must_be_declared`, and `test_equal_shards_that_are_not_declared_do_not_undercount_the_site`, which is expected to fail.
