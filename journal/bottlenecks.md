# Bottlenecks on one machine

Times are from 32 quiet virtual AMD EPYC cores. Profiles (`perf record wardround sim scenarios/flat_out.toml`) are from a busy Xeon, so only their shares mean anything.
[The performance page](../docs/performance.md) has the results.

## Page faults

A tenth of the first profile was the kernel handing out fresh pages, 20,000 for each 80 MB buffer, and the machine gave huge pages only on request. The allocator now asks for them for blocks of 32 MiB or more.
With that, a download hashed in aligned runs, and AVX-512 in the encoder (measured together; one round of `flat_out`, alternating):

| | before | after |
|---|---|---|
| round, s | 12.1, 11.4, and 46.4 with an abort | 9.9, 10.2, 10.0 |
| last upload to saved, s | 1.62, 1.60, 1.60 | 0.92, 0.89, 0.87 |
| a site's CPU-s | 0.88, 0.95, and 1.30 with the abort | 0.73, 0.75, 0.75 |

It is not free everywhere. On a virtual machine that gives idle memory back to its host, touching 80 MB took 44 ms in small pages, and in huge ones 179 ms at first and 12 ms when they were used again.

## A node's memory

It peaked at 2,060 to 2,140 MB. Staging's pool kept its ten buffers while unmasking took several more. Freeing them at the seal was not enough: `larkspur` still reached 2,041 MB. So staging now has eight, and a connection's
buffer is 256 KiB instead of 512. `flat_out` then peaked at 1,666 MB (one run, with the ordered downloads below). It is 1,855 now that every node strips a range and models are relayed.

## Slow uploads queued

A node spilled uploads to scratch only while it took in less than 100 MiB/s in all, which it took as the sign of slow links. But the spilled uploads counted towards that. At 30 Mbit/s each, a node stopped at about 44 and the rest waited their turn.
No scenario had shown it until we wrote `slow_uploads.toml`. Now only the uploads in memory count. The round fell from 59.1 s (ideal 33.4) to 40.8 and 41.0 s (ideal 34.1).

We did not simply raise the threshold: a node that is short of cores, or on a 1 Gbit/s link, would then write every upload to disk for nothing.

## Release builds

One codegen unit for every crate made a cold build take 217 s. With the default and an incremental build, a seventh of all samples were in helpers of the cipher that were no longer inlined. So only `secagg` and the curve keep one unit.
A cold build then took 108 s, though without debug information and beside a second one. Rounds took 11.4 and 12.1 s, within the first version's range.

## The last site's masking

`bench/phases.py` showed 0.41 s in `larkspur` between a site's training and its offer, on one core, while most of the machine was idle. The round waits for that once. A site now masks a large update on up to four cores,
and hashes the parts as they finish. In the same runs the download throttle began at 4 GB/s and not 2, which had held back the first round.

| `a74787e` and `388f3b0`, alternating | before | after |
|---|---|---|
| training to offer, s | 0.39 to 0.43 | 0.17 to 0.19 |
| `larkspur`, wall over ideal | 1.301, 1.281, 1.267 | 1.263, 1.252, 1.274 |
| three rounds of `flat_out`, s | 32.4, 31.6, 31.7 | 32.0, 29.7, 30.6 |
| a site's CPU-s in `larkspur` | 0.622, 0.609, 0.631 | 0.637, 0.629, 0.627 |

The ranges overlap, so only the first row is certain. What is left, the download and the stripping, is about what the machine's plain loops would take.

## What did not help

- **Serving downloads in order**, eight at a time, with slow links giving way. We reasoned that the average site would get its model in half the time. The median fell only from 1.88 to 1.75 s, and two rounds of `larkspur`
  took 33.7, 34.5 and 36.1 s against 33.9, 34.0 and 33.8. Presumably sites that start early take the cores from those still downloading. Removed.
- **The curve's AVX-512 backend**, which needs a compiler flag. Sixty small rounds took 6.0, 6.1 and 5.9 s against 5.6, 6.7 and 6.2. Removed.
- **Expecting 32 cores to do 32 times one core's work.** Before profiling further we measured the yardstick on all cores at once: 17 times one core for masking, and 9 times for loopback. The round was already there,
  and the profile is now flat: in a scaled-down round, no function has more than 8%.

Hashing a new model on all cores, and wide instructions for compact steps, went in without a measurement of their own.

## Still open

- Sending and receiving batches: about 56 copies of 80 MB in a round of `flat_out`, before nodes began to rest between batches.
- Small rounds fell from 10 to 8.6 versions a second as features were added.
- A site could expand its masks while it trains, and upload 0.3 s sooner. That costs a second buffer and wastes the work of every straggler, for nothing that a ten-minute round would notice.
