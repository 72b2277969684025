# Where the time goes

**A round of 300 sites and 20M parameters took 33 s, and now takes 24. The nodes' links need 7.6 s for its uploads.** [The newest tables](#20m-parameters-with-the-stall-mended) follow the runs that led to them. A round of 100M parameters [takes 81 to 88 s](#100m-parameters-with-plans-fitted-to-the-cohort), against a goal of 80.

## The question for separate machines

On one machine the 300 sites' proofs take all 32 cores, so that run cannot tell what holds a round when the nodes have cores and links of their own.
With three nodes of 8 cores, under teams and with a tenth of the sites dropping out: which phase takes the time, what do the nodes do meanwhile, and who is last?
Three nodes, a runner and sixteen hosts of 8 cores are the smallest fleet that can be compared with the runs of release 0.5.0. A host needs 400 MB for each site.

## Before the new encoding and ring rows

This is [`sites300_20m.toml`](../scenarios/sites300_20m.toml) with `--teams`, at `0a7c4b72`. It has 300 sites and 20M parameters, a tenth drop out, and nobody trains, so all of the time is ours.
[The simulator's manual](../testing/sim/README.md#where-the-time-goes) has the commands. The machines were virtual AMD EPYCs with IFMA, 2 ms apart. Their traffic goes through tunnels that use their own cores, and other tenants took over a third of one host.
Both runs had no violation, no aborted round and no node that stepped aside.

| Seconds | Version 1 | Version 2 | Version 3, with the fault | Version 4 |
|---|--:|--:|--:|--:|
| The leader is killed at 159 uploads, for 20 s | 41.6 | **33.0** | 34.8 | 35.1 |
| The leader is frozen at 152 uploads, for 20 s | 38.5 | 35.2 | **47.8** | |

The tables are of version 2 in the first run.

### The limit

**The round took 33.0 s, and the limit is 14.0 s.** With `iperf3` from 15 hosts at once, the three nodes together took in 11.7 Gbit/s and sent 17.9. No round can be shorter than its uploads at that speed, even if downloads and computing overlap with them perfectly.
A node's disk wrote 0.35 GB/s. The last two rows are this program's work and no law of nature. Real hospitals would not share their cores as these do.

| What | How it is counted | Seconds |
|---|--:|--:|
| The round |  | 32.99 |
| Uploads at the speed of the nodes' links | 20.5 GB at 11.7 Gbit/s | 14.00 |
| Downloads at the speed of the nodes' links | 9.7 GB at 17.9 Gbit/s | 4.33 |
| The hosts' computing, spread evenly | 1452 CPU seconds on 128 cores | 11.34 |
| The nodes' computing, spread evenly | 116 CPU seconds on 24 cores | 4.84 |

### The phases

"Machines" counts the sites or nodes that finished the phase. Of 300 sites, 21 fall silent after dealing and 9 in their upload, and they take 54 mates out with them.

| Phase, in seconds from the invitation | Machines | First | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|--:|--:|
| Heard the invitation | 300 | 0.00 | 0.00 | 0.00 | 0.02 | 0.02 |
| Has the model | 281 | 1.40 | 4.20 | 6.41 | 10.78 | 4.37 |
| Has trained | 281 | 1.41 | 4.23 | 6.73 | 11.06 | 4.34 |
| Has sent keys | 300 | 0.06 | 0.31 | 0.63 | 0.80 | 0.18 |
| Has dealt shares | 300 | 1.14 | 2.29 | 2.36 | 2.74 | 0.38 |
| Knows the cohort | 280 | 2.36 | 2.65 | 3.03 | 4.50 | 1.47 |
| Has masked, and offers | 279 | 2.68 | 8.32 | 14.75 | 24.53 | 9.78 |
| May send | 279 | 2.92 | 8.40 | 14.84 | 24.55 | 9.71 |
| Has sent its last byte | 270 | 4.68 | 14.20 | 20.68 | 29.82 | 9.14 |
| Is verified | 270 | 4.86 | 15.49 | 22.02 | 30.44 | 8.42 |
| Has its receipt | 216 | 18.17 | 21.21 | 30.32 | 30.44 | 0.12 |
| Heard the seal | 270 | 30.47 | 30.47 | 30.48 | 30.51 | 0.03 |
| Has confirmed | 207 | 30.81 | 30.90 | 30.91 | 30.93 | 0.03 |
| Has released mask keys | 207 | 30.93 | 31.08 | 31.08 | 31.09 | 0.00 |
| Has released self seeds | 207 | 32.48 | 32.51 | 32.52 | 32.53 | 0.00 |
| Heard of the end | 270 | 32.99 | 32.99 | 33.00 | 33.01 | 0.02 |
| Node has its last upload | 3 | 28.91 | 29.12 | 30.09 | 30.09 | 0.00 |
| Node has unmasked its rows | 3 | 32.59 | 32.61 | 32.62 | 32.62 | 0.00 |
| Node has the step | 3 | 32.87 | 32.96 | 32.96 | 32.96 | 0.00 |

| Request | Count | Median, s | Slowest 1%, s |
|---|--:|--:|--:|
| model | 321 | 4.01 | 9.92 |
| keys | 300 | 0.23 | 0.69 |
| deal | 300 | 1.46 | 1.93 |
| confirm | 207 | 0.40 | 0.42 |
| release | 414 | 0.05 | 0.18 |

### What they did meanwhile

The first table comes from each site's requests. The second comes from the kernel's counters, five times a second. Sending is not a state of a core, so it shows as system calls and the network's stack.

| A site is | Share up to 22.0 s | Median site, s | The last 27 sites, s |
|---|--:|--:|--:|
| Waiting for the invitation | 0% | 0.00 | 0.00 |
| Downloading and applying the model | 20% | 4.21 | 6.48 |
| Training | 1% | 0.06 | 0.10 |
| Waiting for the others' keys and shares | 0% | 0.00 | 0.00 |
| Encoding and masking | 19% | 3.91 | 8.09 |
| Waiting for room at a node | 1% | 0.12 | 0.08 |
| Sending and proving | 25% | 5.32 | 7.19 |
| Waiting for the node to verify | 4% | 0.55 | 1.62 |
| Waiting for its team, and for the batch's copy | 25% | 7.61 | 0.00 |
| Waiting for the other sites | 5% | 8.49 | 5.68 |

| Shares of all cores | Computing | Its system calls and page faults | The network's stack, tunnels and all else | Taken by other tenants | Idle, awaiting the disk | Idle otherwise | Disk busy | MB/s in | MB/s out | MB/s to disk | Least and most busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Hosts, until 90% are verified | 49% | 4% | 3% | 14% | 0% | 29% | 0% | 28 | 62 | 0 | 48% to 92% |
| Hosts, until 90% have the model | 41% | 6% | 6% | 18% | 0% | 29% | 1% | 92 | 31 | 0 | 61% to 84% |
| Hosts, from there until 90% are verified | 53% | 4% | 2% | 13% | 0% | 29% | 0% | 1 | 74 | 0 | 42% to 95% |
| Hosts, from there to the seal | 6% | 0% | 0% | 4% | 0% | 90% | 0% | 0 | 3 | 0 | 1% to 83% |
| Hosts, from the seal to the end | 1% | 0% | 1% | 1% | 0% | 97% | 0% | 1 | 0 | 0 | 1% to 7% |
| Nodes, until 90% are verified | 13% | 13% | 20% | 6% | 1% | 47% | 8% | 360 | 209 | 181 | 41% to 58% |
| Nodes, until 90% have the model | 8% | 5% | 20% | 6% | 0% | 61% | 1% | 163 | 524 | 2 | 29% to 44% |
| Nodes, from there until 90% are verified | 16% | 16% | 20% | 6% | 1% | 41% | 11% | 439 | 82 | 253 | 46% to 64% |
| Nodes, from there to the seal | 5% | 3% | 5% | 5% | 2% | 79% | 11% | 64 | 48 | 286 | 9% to 24% |
| Nodes, from the seal to the end | 60% | 3% | 3% | 2% | 2% | 29% | 19% | 19 | 43 | 216 | 58% to 78% |

### Why the last were last

- **Slower machines.** The last 27 sites were on 4 of the 16 hosts, and at all three nodes. They took twice as long as the median site to encode, and none had a request fail. During the tail of 8.4 s, one host was 83% busy while the nodes were 80% idle.
  In the whole run other tenants took 454 and 297 CPU seconds from the two worst hosts, and about 50 from the median one. A team is as late as its last site, so the tail held a tenth of the receipts too.
- **Downloads come first and share the link.** The median site had its model after 4.2 s, and in version 4 after 6.8 s. The nodes' incoming links are mostly idle until then.
- **A fifth of the uploads are in vain.** The 54 mates of dropouts encode, prove and send for nothing.
- **Removing the masks takes 2 s of the 2.5 after the seal,** with the nodes' cores 60% busy. Each of the 84 absent sites leaves a mask with each counted neighbour.
- **The nodes write about one byte to disk for each uploaded byte,** at over half of their disks' speed. Nothing waits for that yet. Zeroing fresh pages is the largest entry of their profile, at a ninth of the busy time.
- **The frozen leader cost 13 s.** Its sites left it when their polls of 6 s had run out, and their uploads 5 to 18 s after the freeze. The seal then waited 6 s more for dropouts that had polled it, and would have waited 9 s if it had not woken.

## The second question

With the new encoding and ring rows the sites need a quarter of the processor time. What binds then, and does it hold with 600 sites, uneven links and trainers, and a leader that freezes at the peak? The fleet is the same.

These are single runs of "sim tests: leave out the attempts that send only samples", which still had the old intake and the long polls. The nodes took in 14.4 Gbit/s and sent 17.6. Neither run had a violation or a node that stepped aside.

| Seconds | Version 1 | Version 2 | Version 3 | Version 4 |
|---|--:|--:|--:|--:|
| `sites300_20m`; the leader is killed in version 3 | 50 | 38 | 29 | 40 |
| [`sites600_uneven`](../scenarios/sites600_uneven.toml); it is frozen in version 4 | 152 | 109 | 67 | 71 |

- **The links bind now.** A site needed 1.6 to 2 CPU seconds where it had needed 4.8, and the hosts were half idle. With no model to download, 90% of the uploads were verified after 10.5 s, and the links needed 7.3.
- **Yet no version of 300 sites was much quicker.** Other tenants took half of one host, whose sites were 9 s later than the rest in every round. Version 4 began without the killed node, so two links carried it. Its last upload then waited 6.5 s for others to share its sum.
- **An attempt for samples is dear at this size.** Versions 1 and 2 began with one, and version 2 has since stopped doing so. It calls no trainer twice, but it waits for the slowest trainer and for the dropouts. Only then do the uploads begin, so none overlaps a training. That cost 42 s among 600 uneven sites. In their version 1, the attempt after it did not fit either.
- **Among uneven sites, the tail is the trainers' and the thin links'.** In version 3, 90% were verified after 38 s and the last after 60. The last 54 had trained for 17 s and sent for 11, against 8 and 3 for the median site. The nodes were 78% idle meanwhile.
- **Removing masks grows faster than the sites.** It took 4.3 s for 168 absent sites of 600, whose ring is wider. [Counting the masks first](packed-words.md#many-masks-at-once) came of this.
- **The leader's other work for each site is small.** Among 600 sites the cohort stood after 3.2 s, behind the downloads, and the confirmations and mask keys took 0.9 s.

### Not built: downloads in turn

All sites share the nodes' links, so among 600 the first had the model after 6.8 s and the last after 12. Served one after another, half would start 5 s sooner, and their uploads would overlap the others' downloads.
But a node cannot tell its own full link from a site's thin one. Sixteen places that are each held for 0.4 s would cap a fast node at 1 GB/s, and would delay the thin sites, which are the ones that end a real round.
Starting downloads at the best rate seen so far doubles their time wherever the sites' own links bind. Both are estimates. With real training the gain is a few seconds in ten minutes, so we left it.

## The third question

With the finished intake, the short polls and the new encoding together: how far is the main job from its limit, and do three nodes carry 300 uploads of 100M parameters in 80 s, within 8 GB of memory and of scratch space? The fleet is the same.

These are single runs of `557102db`. The nodes took in 17.2 Gbit/s and sent 18.9. A first try had a node that took in only 1.7 Gbit/s, which the queue gave 72 uploads where the others got about 100. Its versions took 55 to 63 s. We broke it off, and replaced that machine.

### 20M parameters: a stall of 30 s

The six versions took 40, 53, 60, 55, 53 and 47 s, with no violation. The leader was killed in the third. **That is slower than before, and 8 times the limit.** These tables are of version 5.

| What | How it is counted | Seconds |
|---|--:|--:|
| The round |  | 53.14 |
| Uploads at the speed of the nodes' links | 14.0 GB at 17.2 Gbit/s | 6.53 |
| Downloads at the speed of the nodes' links | 9.7 GB at 18.9 Gbit/s | 4.12 |
| The hosts' computing, spread evenly | 488 CPU seconds on 128 cores | 3.82 |
| The nodes' computing, spread evenly | 72 CPU seconds on 24 cores | 3.00 |

| Phase, in seconds from the invitation | Machines | First | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|--:|--:|
| Heard the invitation | 300 | 0.00 | 0.00 | 0.01 | 0.09 | 0.08 |
| Has the model | 280 | 1.03 | 4.78 | 5.67 | 11.99 | 6.31 |
| Has trained | 280 | 1.04 | 4.80 | 5.93 | 12.15 | 6.22 |
| Has sent keys | 300 | 0.04 | 0.15 | 0.20 | 0.38 | 0.18 |
| Has dealt shares | 300 | 0.45 | 1.55 | 2.60 | 2.77 | 0.18 |
| Knows the cohort | 279 | 2.74 | 2.85 | 3.46 | 4.60 | 1.14 |
| Has masked, and offers | 279 | 2.90 | 5.81 | 8.69 | 18.07 | 9.38 |
| May send | 279 | 2.94 | 6.70 | 12.09 | 18.54 | 6.45 |
| Has sent its last byte | 270 | 3.63 | 9.19 | 12.76 | 21.50 | 8.74 |
| Is verified | 270 | 3.68 | 9.95 | 14.05 | 21.76 | 7.71 |
| Has its receipt | 216 | 9.48 | 12.72 | 20.28 | 21.76 | 1.49 |
| Heard the seal | 270 | 51.57 | 51.58 | 51.61 | 51.63 | 0.02 |
| Has confirmed | 214 | 51.66 | 51.73 | 52.00 | 52.00 | 0.01 |
| Has released mask keys | 214 | 51.74 | 51.79 | 52.09 | 52.09 | 0.00 |
| Has released self seeds | 214 | 52.28 | 52.34 | 52.43 | 52.43 | 0.01 |
| Heard of the end | 270 | 53.14 | 53.15 | 53.16 | 53.17 | 0.00 |
| Node has its last upload | 3 | 20.92 | 21.44 | 21.49 | 21.49 | 0.00 |
| Node has unmasked its rows | 3 | 52.55 | 52.62 | 52.93 | 52.93 | 0.00 |
| Node has the step | 3 | 53.11 | 53.11 | 53.12 | 53.12 | 0.00 |
| A majority has the version | 1 | 53.13 | 53.13 | 53.13 | 53.13 | 0.00 |

| Request | Count | Median, s | Slowest 1%, s |
|---|--:|--:|--:|
| keys | 300 | 0.12 | 0.32 |
| deal | 300 | 1.07 | 2.17 |
| model | 300 | 4.68 | 9.94 |
| confirm | 214 | 0.13 | 0.38 |
| release | 428 | 0.04 | 0.17 |

| A site is | Share up to 14.0 s | Median site, s | The last 27 sites, s |
|---|--:|--:|--:|
| Waiting for the invitation | 0% | 0.00 | 0.01 |
| Downloading and applying the model | 32% | 4.79 | 5.97 |
| Training | 1% | 0.05 | 0.29 |
| Waiting for the others' keys and shares | 1% | 0.00 | 0.00 |
| Encoding and masking | 10% | 1.12 | 4.89 |
| Waiting for room at a node | 8% | 0.66 | 2.29 |
| Sending and proving | 13% | 1.85 | 2.96 |
| Waiting for the node to verify | 4% | 0.20 | 2.03 |
| Waiting for its team, and for the batch's copy | 23% | 4.59 | 0.00 |
| Waiting for the other sites | 8% | 38.64 | 31.34 |

| Shares of all cores | Computing | Its system calls and page faults | The network's stack, tunnels and all else | Taken by other tenants | Idle, awaiting the disk | Idle otherwise | Disk busy | MB/s in | MB/s out | MB/s to disk | Least and most busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Hosts, until 90% are verified | 26% | 4% | 4% | 13% | 0% | 54% | 2% | 44 | 62 | 0 | 28% to 86% |
| Hosts, until 90% have the model | 32% | 6% | 6% | 15% | 0% | 41% | 1% | 100 | 38 | 0 | 48% to 80% |
| Hosts, from there until 90% are verified | 22% | 3% | 2% | 11% | 0% | 62% | 2% | 5 | 78 | 0 | 12% to 90% |
| Hosts, from there to the seal | 0% | 0% | 1% | 2% | 0% | 97% | 8% | 0 | 1 | 0 | 0% to 20% |
| Hosts, from the seal to the end | 1% | 0% | 1% | 4% | 0% | 93% | 1% | 4 | 0 | 0 | 1% to 16% |
| Nodes, until 90% are verified | 12% | 7% | 20% | 3% | 0% | 58% | 3% | 348 | 269 | 34 | 34% to 46% |
| Nodes, until 90% have the model | 8% | 4% | 21% | 3% | 0% | 64% | 2% | 197 | 554 | 2 | 36% to 37% |
| Nodes, from there until 90% are verified | 14% | 9% | 20% | 2% | 0% | 54% | 4% | 451 | 76 | 56 | 33% to 52% |
| Nodes, from there to the seal | 2% | 0% | 3% | 2% | 0% | 93% | 0% | 9 | 3 | 7 | 4% to 11% |
| Nodes, from the seal to the end | 49% | 3% | 5% | 10% | 1% | 32% | 10% | 27 | 31 | 161 | 57% to 85% |

- **Everybody waited for 30 s before the seal.** The new queue logs an offer as parked when a mate is late, although no node has its bytes. If that site then dropped out, the leader awaited its upload as one that a node held. No smaller run had shown it. `66959cae` mends it.
- **Without that wait the round would have taken 23 s.** 90% were verified after 14 s, where it had been 22. The last 27 were on four hosts, and took four times as long as the median site to encode.
- **The nodes wrote 0.20 to 0.25 bytes for each uploaded byte,** where it had been about one.
- **Every mate of a dropout still sent its upload.** 270 were verified, and 216 counted.

### 20M parameters, with the stall mended

We borrowed the fleet once more, to see whether the mend holds with real processes. This is one run of `6e56d14d`, cut to three versions, with no violation and no node that stepped aside. The nodes took in 14.7 Gbit/s and sent 16.5.
Version 1 took 39.9 s with its attempt for samples. **Version 2 took 23.6 s, which is 3.1 times the limit.** Version 3 took 23.1 s, although the leader was killed at 164 uploads. The tables are of version 2.

| What | How it is counted | Seconds |
|---|--:|--:|
| The round |  | 23.56 |
| Uploads at the speed of the nodes' links | 14.0 GB at 14.7 Gbit/s | 7.62 |
| Downloads at the speed of the nodes' links | 9.0 GB at 16.5 Gbit/s | 4.37 |
| The hosts' computing, spread evenly | 506 CPU seconds on 128 cores | 3.96 |
| The nodes' computing, spread evenly | 67 CPU seconds on 24 cores | 2.78 |

| Phase, in seconds from the invitation | Machines | First | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|--:|--:|
| Heard the invitation | 300 | 0.00 | 0.00 | 0.00 | 0.02 | 0.02 |
| Has the model | 279 | 1.65 | 4.77 | 7.15 | 18.53 | 11.38 |
| Has trained | 279 | 1.66 | 4.86 | 7.29 | 18.55 | 11.26 |
| Has sent keys | 300 | 0.05 | 0.24 | 0.48 | 0.92 | 0.44 |
| Has dealt shares | 300 | 1.41 | 2.32 | 2.47 | 3.19 | 0.72 |
| Knows the cohort | 279 | 2.45 | 2.65 | 2.89 | 3.81 | 0.92 |
| Has masked, and offers | 279 | 2.68 | 6.02 | 8.87 | 18.87 | 10.01 |
| May send | 279 | 2.79 | 7.66 | 12.30 | 19.10 | 6.80 |
| Has sent its last byte | 270 | 3.27 | 11.19 | 14.68 | 19.90 | 5.21 |
| Is verified | 270 | 3.53 | 12.23 | 16.76 | 22.22 | 5.46 |
| Has its receipt | 216 | 13.05 | 16.24 | 17.08 | 22.22 | 5.14 |
| Heard the seal | 270 | 22.23 | 22.23 | 22.24 | 22.27 | 0.02 |
| Has confirmed | 211 | 22.36 | 22.42 | 22.58 | 22.59 | 0.00 |
| Has released mask keys | 211 | 22.43 | 22.47 | 22.62 | 22.63 | 0.01 |
| Has released self seeds | 211 | 23.18 | 23.34 | 23.35 | 23.35 | 0.01 |
| Heard of the end | 270 | 23.56 | 23.57 | 23.57 | 23.58 | 0.01 |
| Node has its last upload | 3 | 15.15 | 16.45 | 20.18 | 20.18 | 0.00 |
| Node has unmasked its rows | 3 | 23.38 | 23.39 | 23.40 | 23.40 | 0.00 |
| Node has the step | 3 | 23.52 | 23.53 | 23.56 | 23.56 | 0.00 |
| A majority has the version | 1 | 23.54 | 23.54 | 23.54 | 23.54 | 0.00 |

| Request | Count | Median, s | Slowest 1%, s |
|---|--:|--:|--:|
| model | 302 | 4.64 | 11.07 |
| keys | 300 | 0.22 | 0.60 |
| deal | 300 | 1.50 | 1.81 |
| confirm | 211 | 0.17 | 0.34 |
| release | 422 | 0.04 | 0.19 |

| A site is | Share up to 16.8 s | Median site, s | The last 27 sites, s |
|---|--:|--:|--:|
| Waiting for the invitation | 0% | 0.00 | 0.00 |
| Downloading and applying the model | 30% | 4.75 | 5.99 |
| Training | 1% | 0.05 | 0.05 |
| Waiting for the others' keys and shares | 0% | 0.00 | 0.00 |
| Encoding and masking | 7% | 0.82 | 1.38 |
| Waiting for room at a node | 9% | 0.83 | 1.92 |
| Sending and proving | 20% | 3.11 | 4.33 |
| Waiting for the node to verify | 6% | 0.36 | 2.37 |
| Waiting for its team, and for the batch's copy | 23% | 4.88 | 0.00 |
| Waiting for the other sites | 5% | 5.47 | 5.45 |

| Shares of all cores | Computing | Its system calls and page faults | The network's stack, tunnels and all else | Taken by other tenants | Idle, awaiting the disk | Idle otherwise | Disk busy | MB/s in | MB/s out | MB/s to disk | Least and most busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Hosts, until 90% are verified | 23% | 4% | 4% | 11% | 0% | 58% | 1% | 34 | 56 | 0 | 26% to 76% |
| Hosts, until 90% have the model | 36% | 6% | 5% | 14% | 0% | 38% | 1% | 77 | 35 | 0 | 41% to 78% |
| Hosts, from there until 90% are verified | 14% | 2% | 2% | 9% | 0% | 73% | 1% | 1 | 71 | 0 | 8% to 77% |
| Hosts, from there to the seal | 1% | 0% | 1% | 2% | 0% | 97% | 0% | 0 | 1 | 0 | 1% to 23% |
| Hosts, from the seal to the end | 1% | 1% | 1% | 3% | 0% | 94% | 1% | 8 | 0 | 0 | 2% to 17% |
| Nodes, until 90% are verified | 11% | 9% | 19% | 13% | 0% | 48% | 3% | 306 | 218 | 21 | 45% to 62% |
| Nodes, until 90% have the model | 7% | 5% | 20% | 17% | 0% | 51% | 2% | 177 | 445 | 2 | 42% to 56% |
| Nodes, from there until 90% are verified | 14% | 13% | 18% | 10% | 0% | 46% | 4% | 402 | 50 | 35 | 48% to 66% |
| Nodes, from there to the seal | 3% | 2% | 4% | 2% | 0% | 90% | 3% | 33 | 34 | 71 | 5% to 14% |
| Nodes, from the seal to the end | 62% | 2% | 4% | 2% | 1% | 28% | 7% | 26 | 45 | 104 | 66% to 75% |

**What stands in the way is coordination, since nodes and hosts are half idle.**

- The downloads come before the uploads, and the two directions of a link hardly overlap. In turn they need 12 s, and 90% were verified after 16.8.
- The tail of 5.5 s is a straggler's. The last site had its model only after 18.5 s, against 7.2 for 90%, and we did not find out why. The last 27 were on 11 hosts, and had waited longer for room and for their verdicts.
- After the seal only 1.3 s remain, where there were 2.5.

The nodes wrote 0.17 bytes for each uploaded byte, and the largest took 4.6 GB of memory.

### 100M parameters: the goal is missed

We broke [`sites300_100m`](../scenarios/sites300_100m.toml) off after 12 minutes, as its second version was being made. So no step was checked, and it has no steady version. The goals were 80 s, and 8 GB each of memory and scratch space.

| Attempt | Seconds | The links' limit, s | Ended as | A node's memory, and growth on disk, GB | Bytes written for each uploaded |
|---|--:|--:|---|--:|--:|
| Version 1: the first download, and samples | About 60 | | `no_levels` | | |
| Its second attempt | 82 | 32 | `misfit` | | |
| Its third | 59 | 32 | Saved | 4.7, 4.5 | 0.30 |
| Version 2, with the download | 132 | 32 | `misfit` | 5.0, **16.4** | 0.83 |
| Its second attempt | 60 | 32 | `misfit` | 5.1, 5.5 | 0.31 |
| Its third | 57 | 32 | `misfit` | | |
| Its fourth, with 64 bits | Over 290 | 94 | Unmasked and checked | | |

- **Four of five attempts with narrow words were repeated as misfits.** We have not found the tensor or the cause. At 20M parameters it happened once in nineteen versions. Each attempt has other dropouts, so our guess is that the mean's size changes with the heaviest teams.
- **The attempt with the download took 132 s,** of which 26 were the stall above. The downloads took until second 56, against a limit of 18. Node 2 stepped aside once in that attempt, because its calls waited 0.24 s, and one node's use of its disk grew by 16 GB. [The misfits](absent-giants.md) and [the disk](accumulators.md#a-slow-node-that-filled-its-disk) were explained later. The logs also show that the node that stepped aside was an idle one, left over from the run before on the same machine. This run's own node there was late in about 120 of its looks, mostly by under 0.4 s, and stayed.
- **Uploads alone are within twice their limit.**

### 100M parameters, with plans fitted to the cohort

**The question.** The misfits came from [the giants' team](absent-giants.md), and a node's uploads on disk now have a limit. Do three nodes now carry 300 uploads of 100M parameters in 80 s, within 8 GB each of memory and scratch space, and what holds the round?
One machine cannot hold these 300 sites, and has no links to fill. The fleet is the same.

**The second question.** In that run a fifth of the uploaded bytes belonged to broken teams. How much shorter is a round if they stay at their sites? And does the limit on a node's disk hold if that node is starved of processor time, as the one with 16 GB was?

These are single runs on two fleets, and the second was the faster by `iperf3`. Neither had a violation, a repeated or aborted round, or a node that stepped aside. Every step was checked, and the largest error was 7.0e-4. Uploads took 21.1 bits a value, and 20.1 in version 4.

| | Links in and out, Gbit/s | Version 1, s | Version 2 | Version 3 | Version 4, in which the leader dies | Uploads in version 2, GB | A node's memory, GB | Its growth on disk, GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Plans fitted to the cohort | 11.5, 13.0 | 146 | **82.7** | **87.8** | 78.9 | 71.9 | 5.0 | 5.3 |
| Also no upload while a mate is offline | 16.8, 19.2 | 161 | **81.4** | **86.1** | 94.2 | 63.1 | 5.2 | 5.6 |

**The goals for memory and scratch space are met, and that of 80 s is missed by 1 to 8 s.** The second change spares 10 to 12% of the uploaded bytes, but we cannot show that it gains time. We had expected 6 s. Other tenants took up to half of a node's cores at times, and that node then took in half as much. So the links' speed at the start says little about the run.
The tables are of version 2 in the second run, which took 2.7 times its limit. In the first run it took 1.7 times.

| What | How it is counted | Seconds |
|---|--:|--:|
| The round |  | 81.35 |
| Uploads at the speed of the nodes' links | 63.1 GB at 16.8 Gbit/s | 30.06 |
| Downloads at the speed of the nodes' links | 43.2 GB at 19.2 Gbit/s | 18.01 |
| The hosts' computing, spread evenly | 2037 CPU seconds on 128 cores | 15.92 |
| The nodes' computing, spread evenly | 270 CPU seconds on 24 cores | 11.25 |

| Phase, in seconds from the invitation | Machines | First | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|--:|--:|
| Heard the invitation | 300 | 0.00 | 0.00 | 0.01 | 0.05 | 0.03 |
| Has the model | 279 | 7.25 | 23.28 | 30.78 | 32.38 | 1.59 |
| Has trained | 279 | 7.57 | 24.47 | 32.08 | 33.52 | 1.44 |
| Has sent keys | 300 | 0.05 | 0.16 | 0.65 | 1.18 | 0.53 |
| Has dealt shares | 300 | 1.28 | 2.36 | 4.40 | 4.60 | 0.19 |
| Knows the cohort | 281 | 4.03 | 4.42 | 4.74 | 6.50 | 1.76 |
| Has masked, and offers | 279 | 8.74 | 26.01 | 35.75 | 42.24 | 6.49 |
| May send | 242 | 8.91 | 39.66 | 60.82 | 67.27 | 6.45 |
| Has sent its last byte | 234 | 15.59 | 43.10 | 67.12 | 72.53 | 5.41 |
| Is verified | 234 | 15.75 | 47.92 | 68.95 | 75.56 | 6.61 |
| Has its receipt | 213 | 39.37 | 59.63 | 73.93 | 75.56 | 1.63 |
| Heard the seal | 270 | 75.57 | 75.58 | 75.58 | 75.59 | 0.01 |
| Has confirmed | 209 | 75.71 | 76.01 | 76.05 | 76.05 | 0.00 |
| Has released mask keys | 209 | 76.05 | 76.19 | 76.25 | 76.28 | 0.02 |
| Has released self seeds | 209 | 76.64 | 76.67 | 76.71 | 76.71 | 0.01 |
| Heard of the end | 270 | 81.35 | 81.36 | 81.37 | 81.37 | 0.00 |
| Node has its last upload | 3 | 70.13 | 71.01 | 72.80 | 72.80 | 0.00 |
| Node has unmasked its rows | 3 | 79.95 | 79.97 | 80.61 | 80.61 | 0.00 |
| Node has the step | 3 | 81.15 | 81.31 | 81.34 | 81.34 | 0.00 |
| A majority has the version | 1 | 81.34 | 81.34 | 81.34 | 81.34 | 0.00 |

| Request | Count | Median, s | Slowest 1%, s |
|---|--:|--:|--:|
| model | 302 | 22.64 | 33.93 |
| keys | 300 | 0.10 | 0.77 |
| deal | 300 | 1.55 | 3.60 |
| confirm | 210 | 0.41 | 0.46 |
| release | 420 | 0.05 | 0.22 |

| A site is | Share up to 69.0 s | Median site, s | The last 23 sites, s |
|---|--:|--:|--:|
| Waiting for the invitation | 0% | 0.01 | 0.00 |
| Downloading and applying the model | 32% | 23.11 | 24.59 |
| Training | 1% | 0.97 | 1.16 |
| Waiting for the others' keys and shares | 0% | 0.00 | 0.00 |
| Encoding and masking | 3% | 1.82 | 2.59 |
| Waiting for room at a node | 21% | 10.35 | 32.99 |
| Sending and proving | 8% | 3.56 | 3.47 |
| Waiting for the node to verify | 3% | 0.21 | 3.24 |
| Waiting for its team, and for the batch's copy | 16% | 7.69 | 0.00 |
| Waiting for the other sites | 15% | 11.99 | 1.63 |

The last sites to be verified were 10 of 77 at node 1, 8 of 59 at node 2, 5 of 98 at node 3. 0 of them had a request fail.
They were on 10 of 16 hosts, with [5, 4, 3, 3, 2, 2, 1, 1, 1, 1] on each.
The seal came 0.01 s after the last of them. 30 sites were to drop out.

| Shares of all cores | Computing | Its system calls and page faults | The network's stack, tunnels and all else | Taken by other tenants | Idle, awaiting the disk | Idle otherwise | Disk busy | MB/s in | MB/s out | MB/s to disk | Least and most busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Hosts, until 90% are verified | 23% | 4% | 4% | 7% | 0% | 62% | 1% | 39 | 57 | 0 | 28% to 61% |
| Hosts, until 90% have the model | 32% | 7% | 6% | 12% | 0% | 43% | 0% | 87 | 35 | 0 | 33% to 80% |
| Hosts, from there until 90% are verified | 16% | 2% | 2% | 3% | 0% | 76% | 1% | 1 | 75 | 0 | 8% to 46% |
| Hosts, from there to the seal | 1% | 0% | 1% | 1% | 0% | 97% | 1% | 0 | 12 | 0 | 1% to 12% |
| Hosts, from the seal to the end | 0% | 0% | 1% | 0% | 0% | 98% | 0% | 1 | 0 | 0 | 1% to 4% |
| Nodes, until 90% are verified | 10% | 9% | 19% | 10% | 0% | 52% | 4% | 337 | 259 | 85 | 40% to 60% |
| Nodes, until 90% have the model | 7% | 10% | 18% | 8% | 0% | 57% | 1% | 195 | 504 | 29 | 34% to 54% |
| Nodes, from there until 90% are verified | 13% | 8% | 20% | 11% | 0% | 47% | 5% | 451 | 62 | 130 | 40% to 65% |
| Nodes, from there to the seal | 10% | 6% | 11% | 6% | 1% | 67% | 8% | 161 | 101 | 261 | 22% to 38% |
| Nodes, from the seal to the end | 64% | 3% | 3% | 2% | 1% | 28% | 8% | 30 | 37 | 217 | 68% to 78% |

A host took up to 15.8 GB of memory in this round, and its use of the disk varied by up to 0.0 GB. The hosts wrote 0.00 bytes for each uploaded byte.
A node took up to 5.2 GB of memory in this round, and its use of the disk varied by up to 5.6 GB. The nodes wrote 0.42 bytes for each uploaded byte.

**What stands in the way:**

- **The two directions of a link hardly overlap.** All downloads share it evenly, so half of the sites have the model only after 23 s, and for the first 10 s nothing comes in. Serving a few teams at a time could gain up to about 15 s. It needs a rule that keeps slow downloads from holding up the others, and we did not build one.
- **The nodes take in 450 MB/s each,** and 550 to 650 while nobody takes their cores. Sites mostly wait for room at a node.
- **One node stood idle for about 6 s with its memory full.** A batch's uploads keep their memory until its copy is made, and we suspect a slow copy to the starved peer.
- **The last batches and the unmasking take 9 s,** in which next to nothing is sent.

### A starved node

We played version 1 once more on the second fleet, with 24 busy loops on one node's 8 cores. That node had at most 22 uploads under way, where the earlier one had 84. **Its disk grew by 8.1 GB,** which is half as much as before and still just over the goal. The other two grew by under 5 GB, and the attempt took 91 s.

**A healthy node stepped aside for 9 s in that run,** before the loops began. It was sending the first model at 850 MB/s with most of its cores idle, and several calls between it and a peer waited 1.0 to 1.4 s. That is what a lost first packet of a connection costs.
A busy link then excused half a second, and now excuses 2 s. We did not run the fleet again after that.

## On one machine

**With four sites and 100M parameters, a round takes 2.67, 2.57 and 2.57 s, which is 0.18 to 0.20 of FLARE's time. The goal of 0.25 is met.** FLARE took 15.1, 13.1 and 13.6 s in turn with it, the last as `chunked`. That is `5d33a42f`, after [the last changes](large-rounds.md), on 32 quiet cores with AVX2. Every last model was checked.
Release 0.5.0 should have taken turns too, but we gave its script an option that it lacks. Its figures are [from an earlier run](#before-the-last-changes). A node's peak was 0.83 to 0.88 GB, and a site's with its trainer 1.10, 1.10 and 1.28.

The stages are from one further run with `bench/flare/stages.py`, whose rounds took 3.1 s. Each ends when its last site or node does. The floors are one pass through memory or over the link, unless another is named.

| Stage, s | Three rounds | Floor | Why it is above twice its floor |
|---|---|--:|---|
| Download and apply | 0.42, 0.40, 0.35 | 0.11 | One thread of the agent takes the step's 216 MB at about 0.9 GB/s, which is more than a hospital's link gives. The hash follows, and a follower's sites are invited up to 0.1 s late. |
| To the trainer | 0.28, 0.21, 0.19 | 0.07 | The model is copied four times, so that the trainer can change neither the agent's file nor its own original. |
| Train | 0.10, 0.14, 0.14 | 0.07 | |
| Submit | 0.33, 0.27, 0.17 | 0.07 | Both ends copy, and the sites that came first are encoding on the same cores. Other runs had 0.13 to 0.17. |
| Encode, mask, prove and send | 1.23, 1.25, 1.25 | 0.8, which is our processor time on all cores | |
| Verify and store | 0.14, 0.08, 0.08 | 0.05, for one proof | |
| Unmask and check | 0.27, 0.26, 0.26 | 0.1 | [Three passes in a row](large-rounds.md#what-we-did-not-build), on 15 to 22 cores |
| Step and write | 0.43, 0.46, 1.61 | 0.36, for the disk | This machine's disk falls from 3 GB/s to between 0.4 and 1 after some 20 GB. |

**At 1 GB, `study start` takes 2.1 s,** against a floor of 1. Founding the cluster is about 0.35 s of that, the command's own checks 0.15, and the one connection 1.3.
**The first version at 1 GB took 19.5 s from its invitation,** against a floor of 9 and 37 in release 0.5.0. That is one run, and the disk had slowed: the next round took over 10 s, of which 4.4 went to stepping and writing.
An earlier run took 37 s, on a machine whose memory had never been touched. In it, one site got the model 6 s after the others, we think because its replica was still fetching it.

### Before the last changes

Release 0.5.0 and `40b9a5d4` took turns on 32 quiet cores without IFMA, with `bench/flare/compare.py`. Every last model was checked. FLARE ran beside the new build, twice as `streamed` and once as `chunked`.

| A round, s | 0.5.0 | Now | FLARE | Of FLARE's time | Goal |
|---|--:|--:|--:|--:|--:|
| 4 sites, 100M parameters | 8.97, 7.87, 8.74 | 4.56, 3.57, 3.69 | 14.1, 13.7, 13.9 | 0.27 | 0.25 |
| 9 sites, 1,000 parameters | 0.074, 0.074, 0.079 | 0.066, 0.069, 0.067 | 0.417, 0.408, 0.411 | 0.16 | 0.10 |

Both goals were missed. A site's peak memory in the first row rose from 1.05 to 1.07 GB to 1.10 to 1.19, and a node's from 0.74 to 0.81 GB to 0.87 to 0.94.
In one run of `every_gradient`, a version took 1.10 s beyond its training in the median, against a goal of 1. It sent 13.5 bits for each parameter at a `precision` of 0.02. [`short_rounds`, `satellites` and `consortium`](slowest-versions.md#short-rounds-beside-release-050) were timed later.

### `flat_out` takes 2.2 times as long as in the first version

The goal is 1.5 times, and release 0.5.0 took 5.8. The first version, `dfb7a2d`, and `6e56d14d` took turns on such a machine. No run had a violation.

| | First version | Now |
|---|--:|--:|
| Version 3, s | 10.8, 10.4, 10.7 | 25.2, 23.7, 23.0 |
| A site's CPU time for each version, s | 1.10, 0.73, 0.74 | 2.40, 2.21, 2.15 |
| Of that, proofs | | 0.87, 0.79, 0.76 |
| The nodes' CPU time for each version, s | 98, 85, 85 | 112, 105, 102 |
| The nodes' writes in the run, GB | 1.1, 1.2, 1.1 | 10.8, 11.3, 11.1 |

**What stands in the way is the sites' processor time.** A version needs about 770 CPU seconds, which is 24 s of all 32 cores, so nothing waits. The goal allows 510. Free proofs would just reach it.
The figures include version 1's attempt for samples. In a profile with 30 sites, the kernel took 37%, half of it to zero fresh pages, and a third of those were for the simulator's making of updates. Keys, shares and signatures cost each of 300 sites about 0.15 s, whatever the model's size.

[The last changes](large-rounds.md#each-change) took a third off the kernel's time with 45 sites, which is 6% of the whole. At full size that did not show: in one run of `5d33a42f`, which was not in turn with another build, version 3 took 26.4 s. With 45 sites the kernel now has 14% of the time, so what is left is the encoding and the proofs.
