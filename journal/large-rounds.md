# The last waits of a large round on one machine

**The problem.** With four sites and 100M parameters, a round took 0.27 of FLARE's time, against a goal of 0.25. Of its 3.4 s, 0.7 passed between the last byte of the uploads and their receipts, with 29 of the 32 cores idle. `study start` took 3.5 s at 1 GB.
[The stages and their floors](where-the-time-goes.md#on-one-machine) are in the main table. This entry has the changes.

The figures are from 32 quiet cores with AVX2. One build had a switch for each change, and each setting ran once, so differences under 0.2 s in a whole round mean nothing. A stage is the median of five rounds. Every last model was checked.

## What was wrong

The node that had two of the four uploads could not copy them as fast as they came. So after their last bytes it added them up, and copied that sum from its start.
One connection between nodes carried only about 450 MB/s, and with all folders in memory the wait was the same 0.7 s. A peer's connection runs on the threads that are kept for heartbeats, and its handler on others. Each had to wake the other for every piece of the body.

## Each change

| Change | What it was measured on | Without | With |
|---|---|--:|--:|
| **Four pieces of a replica's body are read ahead,** on the connection's threads. | Last byte to receipt, s | 0.68 | 0.08 |
| | `study start` at 1 GB, s | 3.19 | 2.20 |
| **A copy that runs at over 150 MB/s needs no turn.** | Last byte to receipt, before the first change, s | 0.72 | 0.68 |
| **The command reads the first model ahead.** | Sending 1 GB, s | 1.55 | 1.25 to 1.40 |
| **Blocks of 2 to 8 MiB get huge pages.** | 45 sites of `flat_out`: the kernel's processor time, s | 46.7 | 42.0, 43.0 |
| | Page faults, millions | 4.1 | 2.3 |
| **The pieces of an update are turned in the same few rooms.** | The kernel's processor time there, s | 45.7 | 42.0, 43.0 |
| The last two together | The same | 62.4, 62.7 | 42.0, 43.0 |

The last two remove the same faults, so each hides most of the other's gain. The programs' own time was 264 to 270 s with and without them, so together they save 6% of that run.

**The rule for fast copies gains nothing that we have shown.** Without any turns, the wait fell from 0.72 to 0.36 s, which is why we wrote it. By itself it gained nothing, and we suppose that the slow connection kept copies under its threshold. We kept it because all runs with reading ahead had it, and because two uploads arrive faster than one connection carries them.
On a link of 1 Gbit/s no copy is that fast, so [they yield as before](streamed-uploads.md#tuning).

## What did not help

| Tried | Result |
|---|---|
| Not syncing the site's copy of its upload, only to see what that costs | Nothing: 3.16 s a round against 3.05. The disk was not what bound. |
| Hashing a run of arriving chunks on several threads | Nothing: 0.09 s to the receipt against 0.08. |
| Letting each of glibc's heaps keep 8 MiB, where it keeps 2 | 1.3 million faults in place of 2.3, and 2 s of the kernel's 42. A node's peak was 0.97 GB against 0.83 to 0.89, so we left it. |

The test that a node holds no model which it only moves fails in a wholly unoptimized build, with these changes (179 and 183 MB against 160) and without them (181). Such a program's own pages are 75 to 96 MB of that. It passes with the release build.

We first guessed that TLS handed the server one record of 16 kB at a time. Its source shows that it fills the buffer.

## The other paths

These are single runs of `bench/node_stages.py`, with four sites and 50M parameters unless another size is named. [The sites' side](the-sites-passes.md#the-paths-that-no-benchmark-covered) has ranks and differential privacy too, which we did not time again.

| Load | A round, s | Unmask and check | Step and write | Bytes that the nodes write for each parameter |
|---|--:|--:|--:|--:|
| float32 | 1.48 | 0.15 | 0.23 | 29 |
| bfloat16 | 1.57 | 0.14 | 0.23 | 23 |
| FedAdam | 2.08 | 0.22 | 0.56 | 59 |
| A named sum of 500,000 values | 0.32 | 0.04 | 0.02 | |
| 40,000 tensors with 2M parameters | 2.87 | 0.07 | 0.05 | |

FedAdam's step writes 1.8 GB, which is its floor of 36 bytes a parameter at this disk's speed. That run was from before its sites kept their turned values in float64.

**The worst gaps are still differential privacy and many tensors, and we closed neither.** The first is [the library's sampler](privacy.md#the-sampler). The second costs about 70 µs a tensor, and over half of all processor time is in the trainers' Python.
That profile is flat: parsing the header, a view, a copy and a difference for each tensor, and the collector of garbage, none with over a quarter. A model of 1,000 tensors loses 0.07 s to it.

## What we did not build

**A download that begins with the step's first pieces.** The pieces exist 0.37 s before the save, and the download takes 0.25 s, so that is the most that it could gain. A site changes its only copy in place. It could only queue the bytes, and applying them afterwards is about half of that time.
Applying them at once would cost a whole download after every round that fails late. Either way, sites would hold a step that may never be saved, which today reaches no disk but a replica's. We would not trade that for 0.1 s.

**Stepping a range while the next is unmasked.** Unmasking takes 0.12 s, checking and measuring 0.05 each, and stepping 0.27. How a step is rounded follows from the verdict on the whole sum, so only the first three can overlap. They keep 15 to 22 of the 32 cores busy, which leaves at most 0.1 s.
Writing does overlap stepping: it ends 0.11 s after the last slice, unless the disk is slow.
