# A model of 1.3 billion parameters

## The question

Do four sites and three replicas save two versions of 1.3B bfloat16 parameters, with the leader killed in mid-upload, every saved step checked, and each node's peak memory under 1.5 GB?

One machine could not tell us. On 32 cores, `scenarios/billion.toml` [filled the disk of 78 GB after 227 s](stepping-in-ranges.md#measurements). By arithmetic it needs about 120 GB on one disk, or 50 GB at each of three nodes.
So each node needs a machine of its own, and the sites need as few more as can hold them.
