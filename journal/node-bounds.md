# What a node may spend

**The problem.** Long and large runs showed four things that nothing bounded: a node's memory under faults (3.0 GB), downloads that delayed heartbeats (18 elections),
the CPU for handshakes, and the open files of a replica that catches up (537).

All figures are from one machine of 32 cores that other work kept at a load of 150 to 400. Trust the sizes and counts more than the times.

## Memory

We took `fifty_rounds.toml` with fewer rounds, and sampled each node's `smaps` three times a second. Model-sized blocks have mappings of their own, so they can be told from the heap.
We expected to find batches piling up. They were the smaller part, and **most of the growth was the heap**: the system's allocator kept freed blocks, among them the 27 MB ranges that each node strips, in up to 256 heaps.

| A node's peak, MB | Versions | In all | Model-sized | Heap |
|---|---|---|---|---|
| as found | 8 | 2,171 | 1,357 | 814, still growing by about 100 a round |
| one budget, and a limit on what the allocator keeps | 8 | 1,581 | 1,158 | 423 |
| and no read buffer on idle connections | 16 | **1,540** | 1,158 | 382, growing by about 10 a round after 12 rounds |

Each run had the leader killed, paused and cut off, power lost at one node and at all, and a wiped disk. [All fifty rounds](long-runs.md#fifty-rounds-at-full-size) later peaked at 1.6 GB, with no trend.

- **One budget** of 1,050 MiB (`coordinator::budget`) counts staged uploads, batches and cached files. Batches and files never wait, since that could stall a round; they overdraw, and fewer uploads are let in.
  Two always are, so a model of over about 35M parameters takes more than the budget. The overdraft that we saw was under one batch.
- Unmasking's buffers are not counted. Staging is empty by then, and they are smaller.
- The version before the newest leaves memory when uploads begin.
- A peer's file is checked and sent a piece at a time, and a node fetches at most four at once. Before, three loops could fetch four each, and every peer read each whole.

Two rounds of `flat_out.toml`, alternating, at a load of about 150:

| Two runs each | Rounds, s | The nodes' CPU, s | A node's peak, MB |
|---|---|---|---|
| as found | 11.0, 12.3; 12.5, 11.8 | 151; 148 | 1,650; 1,654 |
| as shipped | 14.3, 11.8; 10.5, 12.3 | 165; 146 | 1,413; 1,428 |

Neither spilled an upload. An earlier pair took 8.9 to 15.3 s as found, and 12.3 to 18.2 s with a throttle that was slow to recover (see below); one upload spilled then.

## Heartbeats

Two things can delay one: the queue of a runtime, and the queue of a link.

**Threads.** A node now serves other nodes, other members, and handshakes with strangers on three runtimes. Gossip goes over Raft's client, so an election finds a connection open.
Heartbeats were [later taken off the node's main runtime too](sick-nodes.md#the-healthy-case).

**The link.** We did not cap the number of downloads. Slow ones would fill the places, and a place that is given up for being slow cannot tell a rural link from the node's own full one.
Instead downloads share a rate (`coordinator::throttle`). It falls while *every* peer's gossip comes over 200 ms late, down to 32 MB/s, and rises otherwise. Meanwhile no further uploads go to scratch files.

The trial had 900 sites and 1M parameters for two rounds, in a network namespace where `tc` held all that the three nodes sent to 1 Gbit/s, behind a queue of 400 MB.

| | The queue's delay, s: median, 90th percentile, longest | Changes of leader | Both rounds, s |
|---|---|---|---|
| as found, two runs | 0.63, 0.81, 1.78; 0.62, 0.80, 1.40 | 0; 2 | 78.7; 72.1 |
| always rising by a quarter | 0.37, 0.70, 0.86 | not counted | 66.2 |
| rising by 4% near the rate that was last too much | 0.22, 0.60, 0.77 | 0 | 65.1 |
| and undoing a fall that was chance (as shipped) | 0.29, 0.47, 0.76 | 0 | 54.7 |

Three floors of 32 MB/s nearly fill that link, so its queue drains slowly. In `flat_out` a busy machine made the rate fall once in each of two runs, so a fall is now undone if the very next answer is prompt.
With 3,000 sites [on separate machines](fleet-runs.md#headroom-and-real-speed) the leader now changed twice. Uploads are bounded by staging's places, and not by a rate.

## Handshakes

They get one thread for every eight cores, as do strangers' requests, and source addresses take turns on those. Twelve processes replayed a TLS hello at three nodes for 12 s, 200 connections each, while a study of 0.6 s rounds ran. Nodes and sites shared eight cores.

| Two runs each | Hellos answered | The nodes' CPU, s | Versions saved meanwhile |
|---|---|---|---|
| as found | 113,000; 131,000 | 47; 46 | 5; 7 |
| as shipped | 58,000; 55,000 | 29; 28 | 16; 13 |

Behind a balancer that hides addresses, a member's new connection waits in line with the flood. Open ones do not.

## Open files

**Catching up.** Each fetch asked all peers and hung up on the slower, which closes a connection. Now it asks the peer that last helped, and another after 200 ms or a failure.
In `whole_study.toml`, sampled ten times a second, the peak fell from 725 to 131, which is no more than in ordinary rounds.

**The drift** is no leak. Sorted by their other end, the connections that grow are the sites'. The simulator's revoked sites never stop calling, though a real agent does, and each request waits for its audit line.
With 15 revocations and no faults the largest node went from 75 to 134 files, or four for each. A former member's connection now closes with its refusal, which made that 80 to 122. The rest goes when they stop.
In `whole_study` the medians of the first and last 600 versions were 87 and 114, and are now 95 and 112. The two new runtimes take eight.
