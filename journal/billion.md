# A model of 1.3 billion parameters

## The question

Do four sites and three replicas save two versions of 1.3B bfloat16 parameters, with the leader killed in mid-upload, every saved step checked, and each node's peak memory under 1.5 GB?

One machine could not tell us. On 32 cores, `scenarios/billion.toml` [filled the disk of 78 GB after 227 s](stepping-in-ranges.md#measurements). By arithmetic it needs about 120 GB on one disk, or 50 GB at each of three nodes.
So each node needs a machine of its own, and the sites need as few more as can hold them.

## The answer

**The memory target is met, but the run did not finish by itself.** Round 1 [stalled for lack of room](bugs/room-for-uploads.md), although every node had the free space that we then asked for. We grew the nodes' folders, and the same run went on.
It saved both versions, and the largest node took 1,103 MB. The checker found no violation, and all three replicas served the same bytes. Both steps were checked in every tensor. Beyond the rounding of bfloat16, the largest relative error was 1.5e-4, against a limit of 1e-3.

This is one run, of commit `dd7543cf`. We did not repeat it after the mend of that stall.

## The conditions

We used five virtual machines, each with 8 AMD EPYC cores and 32 GiB of memory. Three ran a node each. Two ran two sites each, since four did not fit in one, and one of those also ran the simulator.

- **The nodes' uploads and logs were not on a disk.** Each machine had 26 GB of disk free, and a round asked for 45 GB. So `models` and `scratch` were on the disk, and the rest of each data folder was a `tmpfs`. Its nominal size was 46 GB and later 60 GB, which is more than the machine could have held. It never held more than 16 GB. The times leave out those syncs, and a node's memory is that of its process, without these files.
- **The times say little about the product.** The traffic went through tunnels that share the cores, and one transfer moved 30 to 200 MB/s. The processors of such machines can differ by a factor of two.
- **The sites were the simulator's.** They train in no time, hold the model in memory, and write no upload.
- **The scenario was `billion.toml`,** with its fault left to a copy of `bench/leader_dies.py` that polled more often. That script does not take an inline `coordinator_fault` out of the scenario, so we did.

We first tried the scripts on one machine with 27M parameters. In one trial the kill came too late to happen. In the next, the study ended before we had recorded the healing, so the checker counted no version as served. The third passed.

## The figures

| | Version 1 | Version 2 |
|---|--:|--:|
| Time | 433 s | 232 s |
| From the last byte to the saved version | 32 s | 38 s |
| Bits up, for each parameter | 32.0 | 23.8 |
| Bits down, for each parameter | 16.0 | 10.8 |

In version 1, the fourth site waited 216 s for room. Version 2 had the leader's death.

| | Node 1 | Node 2 | Node 3 |
|---|--:|--:|--:|
| Peak memory | 1,057 MB | 988 MB, and 978 MB after its restart | 1,103 MB |
| Peak size of the data folder | 29.5 GB | 25.3 GB | 30.8 GB |
| Its size at the end | 9.7 GB | 9.7 GB | 9.7 GB |

A node took under 200 MB while the first three uploads arrived. Each site took 8.4 to 8.5 GB, of which the model is 2.6 GB and the float32 update 5.2 GB.

No round was aborted or repeated. Node 2 led, and was killed for 10 s when one upload had been accepted and it was taking another. That site had sent 1.51 of 3.90 GB, and went on from 1.41 GB at node 3 after 3.0 s.
Node 3 led 0.9 s after the kill, and there was no other election. The report's `stalled_s` is 69 s, which is how long the next receipt took.

## What else we saw

- **Node 1 stepped aside for 5 s in round 2,** because that round's own uploads took its free space below what a round needs. Two sites moved to node 3, and each went back about 0.4 GB. [The bug's entry](bugs/room-for-uploads.md) has more.
- **Node 2 stepped aside twice,** for 9 and 31 s, after calls between it and node 3 had waited over a second. Both began while version 2 was being made. We did not look for the cause.
- **Our guess of 50 GB a node was wrong both ways.** A node used at most 31 GB. But it wants room that it does not use, and after the first mend it asked for 55 GB free beside its versions. [It now asks for 40 GB](bugs/room-for-uploads.md).
