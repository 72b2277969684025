# Equal shards that are not declared undercount a site

**This bug is partly open.** It was known from [the design of ranks](ranks-and-pipes.md) (K17).

**How it shows.** Three ranks each pass `samples=len(shard)` without `sharded=True`. If the shards are equal, the site has a third of its weight.

**The cause.** Such ranks say exactly what three ranks say that each give the whole site's count.

**What is fixed.** If ranks evaluate as many records as `samples`, with different numbers of positive labels, then `samples` counts a shard. The site withdraws, and says to pass `sharded=True`.

`connect` now also [looks at its caller's variables](../python/wardround/_shards.py) for collections of exactly `samples` distinct records: arrays, tensors, data frames, lists of names or indices, and PyTorch's subsets, samplers and loaders. The ranks compare digests of those, which the records' order does not change.
If two ranks have none in common, the loop raises an error that says to pass `sharded=True`. A script that states `sharded` either way is not examined.

**What is left.** The records may be in a class of the script's own, out of the caller's sight, or more than a million. Then the wrong script and a right one make the same calls with the same numbers, so any rule accepts both or refuses both.
Demanding `sharded` from every script with ranks would refuse both, and so stop each correct script that follows the guide of 0.4.0. Adding by default would count their records several times.

**The tests** are the three on equal shards in [`test_ranks.py`](../python/tests/test_ranks.py), of which the last is expected to fail.

**The cost.** Each rank reads 16 values of each such record once, at its start. A script whose ranks each alter all the site's records in their own way before the loop must pass `sharded=False`.
