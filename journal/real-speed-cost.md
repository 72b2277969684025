# What a round costs the nodes at real speed

## The problem

A review found that a ten-minute round of 300 sites cost the three nodes 270 CPU-seconds and 10 GB of disk writes, while the same bytes at full speed cost 64 and 0.4. The target was 0.4 of the CPU time of commit `875819e` at real speed,
and 0.7 at full speed, with no more at the sites.

## Where it goes

We profiled a real-speed round on three VMs, and smaller ones with the same links on one machine. There are four causes.

| Cause | Evidence | What we did |
|---|---|---|
| **Waiting.** Heartbeats, reports, probes and polls go on for all ten minutes | While 300 sites trained, three nodes used a tenth of a core, with 3,700 context switches a second. That is 60 CPU-seconds a round, and includes the simulator's own 60 requests a second. No one timer stood out | Nothing. These timers are what notices a dead or sick node within seconds |
| **A wake-up for every few kilobytes.** A thin link delivers an upload in thousands of pieces. Each woke a thread, and each write to a scratch file moved that thread's tasks to another | Switching and waking threads was the largest item of the profile | A long body's socket gets a low-water mark of 256 KiB, and scratch files are written in runs of that size |
| **A batch for nearly every upload.** Uploads end one at a time, and each batch copies the whole 80 MB sum to a peer | A node rested for at most 2 s between batches, and early uploads end about 10 s apart | While sites are still training the round cannot close, so a node rests for up to 20 s, unless it needs the memory |
| **Scratch files.** Nothing may enter a sum before its hash is checked, so an unfinished upload must lie somewhere, and memory holds eight | They are nearly all of the disk writes | Nothing. [Standby copies](time-box.md#when-a-node-dies-in-the-rush) add about 5 GB more |

With both changes, a four-minute round of 70 sites on real links fell from 89 to 72 CPU-seconds. That is one pair of runs, side by side on a busy machine.
The profile then showed that standby copies were dear because each piece went through the codec, which copies and compares it. They are now sent as plain bytes.

## The results

**Both targets are missed.** These are `wardround sim` runs on an idle 32-core machine, alternating with `875819e`.

| | `875819e` | Now | Ratio | Target |
|---|---|---|---|---|
| `flat_out.toml`: the nodes' CPU-seconds | 356, 330, 306 | 337, 329, 332 | 1.01 | 0.7 |
| A site's CPU-seconds a round | 0.98, 0.69, 0.64 | 0.82, 0.79, 0.79 | 1.15 | 1 |
| One round of `real_rush.toml` with the leader's death, one run each: the nodes' CPU-seconds | 319 | 287 | 0.90 | 0.4 |
| The nodes' disk writes, GB | 14.5 | 20.1 | | |
| A site's CPU-seconds, with the simulator's link | 2.1 | 2.7 | 1.27 | 1 |

The two real-speed rounds did not do the same work. The old one closed after 335 s with 200 sites, and the new one ran for 619 s and counted 273. For each counted update, the nodes' CPU time is 0.66 of what it was.
The `flat_out` runs took 49 to 50 s against 31 to 44 s. They were made before `363f769` mended a slowdown of downloads. One later run, on a busy host, took 47 s and 339 CPU-seconds.

At full speed the profile is flat and the same as before: decrypting, copying, hashing, projecting and adding each upload, and fresh pages. The sites' rise is mostly the [noise that hides their digits](one-bound.md), which reads the base model twice.

In the three [runs on separate machines](time-box.md#the-results), a real-speed round cost the nodes 277, 283 and 236 CPU-seconds, and 18, 25 and 17 GB of writes. Those VMs' networks take more CPU time than loopback does.

## What we did not do

- **Give memory to the fast uploads, by moving slow ones to scratch files.** In the rush about eleven fast uploads are under way at a node, so by arithmetic it would spare only ten files of 44 there.
- **Keep the upload buffers between rounds.** Fresh pages were a fifth of a small full-speed profile, but the buffers are freed at the seal to keep a node under 2 GB.
- **Add an upload to the sum as it arrives.** That needs no scratch file, but a site that drops half way could not be taken out again.

## What we guessed wrong

We expected the small reads to be nearly all of the difference. The cost of doing nothing for ten minutes is as large, and compressed time hides it completely.
Our first profiles were also wrong in a way that is easy to repeat: `perf record -p` kept two cores spinning on the nodes. Start the program under `perf`, or record the whole machine.
