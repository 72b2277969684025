# The cost of large uploads, a second attempt

## The problem

[The first attempt](real-speed-cost.md) left the nodes' CPU time at 1.01 of commit `875819e` in `flat_out.toml` and at 0.90 in `real_rush.toml`. The targets are 0.7 and 0.4, with no more CPU time at the sites.
Two targets on separate machines had not been measured on the present code: 3,000 sites on three nodes, and twelve nodes against three.

**Every one of these targets is still missed.** The nodes use a little less CPU time and memory, and rounds on separate machines are about 15% shorter. The rest of this page says what we tried and what is left.

## Where the time goes

We profiled `flat_out.toml`, cut down to 90 sites, on an 8-core VM with `perf record -a -g`. Of the nodes' 69 CPU-seconds:

| Work | Seconds |
|---|--:|
| The kernel's sending and receiving | 18 |
| Fresh pages, for buffers | 15 |
| Copies in memory | 5 |
| Writing batches and models to disk, which is mostly fresh pages too | 5 |
| Encrypting and decrypting | 4 |
| Hashing | 3 |
| Projecting for an inquest | 3 |
| Adding up | 2 |

A batch held only 3.5 uploads on average. Each batch copies the whole sum to a peer, so over a fifth of all bytes that reached a node were such copies.

## What we changed

| Change | Evidence |
|---|---|
| **A busy node absorbs uploads** (`22622099`). While offers queue for memory and the quorum is far off, it adds uploads to the next batch at once and frees their memory | With 140 sites, 36 to 42 batches in three rounds where there were 104 to 106. The nodes' CPU time fell by about a tenth relative to the sites', but the host's noise was as large |
| **A node keeps freed large blocks** (`1266d6ed`), and tells the kernel that it may take them back | Page faults fell from 15 s to between 2 and 8 s in the profiles. Much of that cost comes from a VM that returns idle memory to its host, so a machine that keeps its memory gains little |
| **Each connection keeps 64 KiB, not 256** (`344c9380`). The HTTP library never gives that buffer back | With 3,000 sites and 1.2 MB uploads, a node peaked at 1,580 MB in place of 2,064, in one run each. With 90 sites the nodes took 50, 55 and 55 CPU-seconds, against 52, 54 and 52 |
| **A site makes two fewer passes over its update** (`f5f30b8f`) | Too small to show beside the noise |
| **A busy node takes at most 128 uploads at once, and sets memory aside for its sites** (`4b1b4ed2`) | See [3,000 sites](#three-thousand-sites) |

**Absorbing has a price.** The log takes a whole batch or none of it, and an absorbed upload cannot be taken out again. So if one upload is turned down, up to about twenty other sites must send theirs again.
A hostile site can bring that about by sending its upload to two nodes. A node therefore absorbs nothing more in a round in which that has happened, and it absorbs only uploads that came within ten seconds.
A run of 130 sites with such senders, revocations, and a killed and a paused leader broke no promise and resent no accepted upload. Only large models fill a node's memory, so the deterministic simulation never reaches this code, and `make test` has only a unit test of it.

## What did not help

- **Longer writes and reads.** We tried 128 and 256 KiB under TLS in place of 64, reads of 512 KiB, a larger low-water mark, and more unsent bytes in the kernel. One run seemed 12% cheaper. With two more runs of each, relative to the sites' CPU time, the gains were a few per cent, which is within the noise. They also cost memory for each connection.
- **Longer rests between batches.** A batch grew only from 3.5 uploads to 3.8, because memory holds only seven.
- **Keeping freed blocks at the sites too.** A site then peaked at 283 MB in place of 200, and used no less CPU time.

These were not built:

- **TLS in the kernel.** None of our machines' kernels has it. Writing our own record layer would save copies worth about a tenth at most, which does not pay for that risk.
- **Projecting an upload as it arrives.** A projection has 512 KiB of state, which would have to be brought back into the cache for every 256 KiB received.
- **Letting the log admit uploads before their batch is copied.** Absorbing would then be free of risk, but it is a change to the ledger and to every checker.

## The results on one machine

These are `wardround sim scenarios/NAME.toml` on an idle 32-core VM, alternating `875819e` and `4b1b4ed2`. The host kept the cores waiting for 769 s during the first run of `4b1b4ed2`, and for 5 to 49 s in the others.

| `flat_out` | `875819e` | `4b1b4ed2` | Ratio of medians | Target |
|---|---|---|---|---|
| The nodes' CPU-seconds | 385, 323, 326 | 355, 312, 301 | **0.96** | 0.7 |
| A site's CPU-seconds a round | 0.76, 0.68, 0.70 | 0.93, 0.84, 0.82 | **1.21** | 1 |
| Three rounds, s | 40.4, 33.5, 34.3 | 73.1, 44.3, 42.1 | 1.29 | |
| From the close to the saved version, s | 0.9 to 1.4 | 1.6 to 2.1, and once 4.4 | | |
| A node's peak memory, MB | 1,422, 1,436, 1,467 | 1,290, 1,287, 1,276 | 0.90 | |

A site uploaded 80.04 or 80.05 MB. In the smaller runs it peaked at about 204 MB. Its extra CPU time is the [noise that hides its digits](one-bound.md), which hashes the update once more and reads the base model twice.
The sites take 70% of this machine, so that also lengthens the round. Storing the batches before the seal adds to the time after the close.

`larkspur` took **1.39, 1.38 and 1.37** times its ideal, against a target of 1.3. It took 1.32 to 1.37 at `3916070` on another day, and we did not run that commit beside this one, so we cannot rule out a slowdown.
Each round loses 1.4 to 3 s to the downloads, and 2.3 to 2.9 s after the close. Unmasking takes 30 CPU-seconds a round there, since a third of the sites are absent.

**A site's 81 MB in `larkspur`** is, by arithmetic, its speed test. It is 2.5 MB, and every site sends one in its first round, so a study of four rounds pays about 1.2 MB for each counted upload.
A long study pays 0.6 MB, since the test is repeated in every fourth round. We left it, because a shorter test would misjudge links with a long round trip, and so cost training.

## The results at real speed

This is one round of `real_rush.toml`, cut down to 120 invited sites, with the leader killed. Each of three 8-core VMs ran both builds in turn. The newer is `22622099`, near enough.

| | `875819e` | Now | Ratio on each VM |
|---|---|---|---|
| The nodes' CPU-seconds | 115, 149, 121 | 152, 185, 163 | **1.32, 1.24, 1.34** |
| Sites counted | 80, 80, 81 | 109, 109, 109 | |
| The round, s | 496, 503, 502 | 621, 620, 620 | |
| The nodes' CPU-seconds for each counted site | 1.44, 1.86, 1.50 | 1.40, 1.69, 1.49 | 0.97, 0.91, 1.00 |
| A site's CPU-seconds, with the simulator's link | 1.4, 2.0, 1.4 | 2.4, 2.9, 2.7 | **1.8, 1.5, 2.0** |

These ratios cannot be set beside the 0.90 of the full size, where the old round closed after 335 s. We did not repeat that run. The new round waits for the slow sites, which the old one left out, and their simulated links are charged to the sites.
Nothing above helps much here, since uploads come one by one and mostly go to scratch files. The profile is flat, with writing those files on top at a tenth.
Waiting is still dear: with a tiny model, a round of 126 s cost the nodes 19 CPU-seconds, and 16 at `875819e`, on a busy machine. At that rate a ten-minute round costs 90, which is most of what the target allows.

## On separate machines

The nodes were 4-core VMs, and the sites were on twenty-three 8-core VMs. Traffic goes through tunnels that use the nodes' own cores. Each figure is one run of `22622099`, near enough, with no violation and no aborted round.

### Twelve nodes against three

| `flat_out`, seconds a round | First round | Later rounds | At `c2bc5b1` |
|---|---|---|---|
| Three nodes | 34.5 | 30.5, 30.7 | 36.1 |
| Twelve nodes | 16.6 | 11.8, 11.3, 11.6, 12.0 | 13.7 |

Both are 15% faster than before, on other machines, so the ratio stays at **2.6**, against a target of 3. About 2 s of a round follow the last receipt however many nodes there are, and the first uploads wait for a download and the masking.
The uploads themselves scale by about 3 and not 4. In one round the emptiest node took 17 of them and the fullest 28.

### Three thousand sites

This is one round of `many_sites.toml` on three nodes. The targets are no election and at most 2 GB on a node.

| | `22622099` | With `4b1b4ed2`, on nineteen hosts |
|---|---|---|
| The round | 283 s. It was 347 s at `c2bc5b1` | It had 1,668 of 2,700 uploads in after about 210 s. We then stopped it, since our time on the machines had run out |
| Elections | **1** | **3** |
| The nodes' peak memory, MB | **2,245, 2,441, 2,270** | **2,066**, 1,985, **2,182** until then |
| Scratch files on each node, at one moment | 287, which filled the disk's allowance | 92, 14, 126 |

The first run showed a fault. On a full link, each upload that goes to a scratch file slows the others, so their links look slow too, and the node opens more files. Nearly every upload was written to disk, 59 to 70 GB on each node.
The limit of 128 ends that growth, but most uploads still go to disk. The second run took in about a tenth fewer uploads a second, and we do not know whether the limit, the smaller staging memory or the fewer hosts caused that.

A node's heap is about 1 GB beside its large buffers, with over 4,000 connections. We have not found what holds most of it.
Three of the four elections came while 3,000 downloads filled the links. Calls between nodes then waited up to 2.6 s, and two nodes stepped aside. The kernel also counted over 30,000 TCP timeouts on each node.
We think that the tunnels drop packets sooner than they delay them, so that the throttle on downloads, which goes by delay, reacts too late. That is not confirmed, and not mended.

## What we guessed wrong

We took the 8-core profile for a small copy of the full size. Its largest avoidable item, fresh pages, is mostly a cost of each round and of that kind of VM. At full size the two main changes together gained about a twentieth, where we expected a fifth or more.
Runs on one VM also differed by 10% or more with the state of its host, which hid every smaller effect. A profile of the full size on a quiet 32-core machine should come first next time.
