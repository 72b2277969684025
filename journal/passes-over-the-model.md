# The passes over a large model

**The problem.** With four sites and 100M parameters, a round took about 7.7 s on 32 cores. A profile of 0.5.0 showed that half of that is a chain of whole passes over the model, each waiting for the last.
This entry is about the passes other than the encoding and the proofs.

## The stages and their floors

The first two columns are from that profile, which was made on 11 shared cores. The floors assume 8 cores at each party, one pass through memory for each step, and a disk of 1 GB/s.

| Stage, in order | 0.5.0, s | Floor, s | What has been done |
|---|--:|--:|---|
| The trainer adds its step and submits | 0.6 | 0.2 | Its page faults are gone. The socket stays. |
| Survey, round, mask and hash | 0.65 | 0.2 | Not in this entry |
| Prove | 3.6 | 0.7 | Not in this entry |
| Upload, beside the proof | (1.7) | (0.3) | Fewer thread switches between nodes. The proof hides this stage, so it was not timed. |
| Verify and seal | 0.1 | 0.05 | |
| Add, unmask and check | 0.3 | 0.1 | |
| Make the step | 0.45 | 0.1 | |
| Write the version | 0.85 | 0.4 | An eighth of the writes |
| Download, apply and hash the step | 0.5 | 0.1 | Tried on all cores, which was slower |
| Hash the values for the record of used models | 0.4 | 0 | It runs beside the training. |
| Give the model to the trainer | 0.25 | 0.05 | Reading and sending overlap. |
| **In all** | **7.7** | **1.9** | |

## What it gained

We ran wardround's side of `bench/flare/compare.py` on 32 quiet cores, in turn with 0.5.0, and checked every last model. The later build also has all other work since 0.5.0. FLARE was not run.

| Load | 0.5.0, three runs | Now, three runs | Ratio of the medians |
|---|---|---|--:|
| 4 sites and 100M, s | 9.24, 7.74, 7.67 | 7.04, 6.80, 6.69 | 0.88 |
| A node's peak memory, GB | 0.80, 0.75, 0.74 | 0.78, 0.72, 0.74 | |
| That of an agent with its trainer, GB | 1.08, 1.08, 1.08 | 1.14, 1.07, 1.06 | |
| 9 sites and a tiny model, ms | 74, 69, 71 | 72, 69, 62 | 0.97, which is noise |

The processor time of a whole run did not change: it was 791 to 857 s before, and 795 to 842 s now. **The round is still far from the 3 s that we want.** Encoding, proving and uploading take 4.3 s of it, and the way from the save to the trainer 0.95 s.

## Each change by itself

`bench/flare/stages.py` times the stages of that load. One build had switches that turned changes off, and those of different stages were turned off together. It took turns three times with the commit before these changes.
Each figure is the median of nine rounds, with their range. The first turn was the worst for all builds, since the machine was then short of processor time.

| Change | Stage | Without, s | With, s | Kept |
|---|---|---|---|---|
| **The values are hashed beside the training** | From the save to the trainer | 1.69 (1.51 to 2.11) | 1.06 (0.83 to 1.50) | Yes |
| Its cost, by the shared cores | Train, and then submit | 0.15 and 0.27 | 0.20 and 0.36 | |
| **A rewritten tensor is a copy in huge pages** | Train | 0.34 (0.31 to 0.44) | 0.15 (0.12 to 0.29) | Yes |
| The socket is kept busy, and the update's pages are cleared on all cores | Submit | 0.29 (0.25 to 0.39) | 0.27 (0.25 to 0.42) | Yes, but within the noise |
| Runs of eight chunks are written together | Step and write | 0.44 (0.40 to 0.52) | 0.45 (0.38 to 1.09) | Yes, for the system calls alone |
| Nodes read each other's bodies 512 KiB at a time | Encode, prove and upload | 4.54 (4.22 to 5.24) | 4.58 (4.17 to 5.31) | Yes, for the thread switches alone |
| The step is applied on all cores, and hashed as it is written | From the save to the trainer | 0.94 (0.84 to 1.09) | 1.06 (0.83 to 1.50) | **No** |
| A node's heaps are trimmed at 8 MiB, and not at 2 | Step and write | 0.41 (0.36 to 1.38) | 0.45 (0.38 to 1.09) | **No** |

**The hash.** Only the upload needs it. A site still looks a model up first if the study has noise, since nothing may then delay an update, and at a study's first version, where two studies usually clash.
At a later version, a clash now costs the site a training that it does not send.

**The trainer's copy.** `task.weights` maps a file privately, so that it takes memory only where the script changes it. A script that changed all of it paid for 99,600 page faults, or 0.36 s of processor time.
A copy by NumPy and the change took 0.20 s and 27,000 faults, since the ends of each array lie outside its huge pages. One mapping for all tensors took 0.17 s and 2,500 faults. The copy's 0.11 s count as training in the table.
The package compares 16 pages of each large tensor when the task ends. It copies only those that differed in all, and only once the script has dropped them. So the first task gains nothing, and neither does a script that loads the weights into a network of its own.

**A first model's values** are now checked on eight threads, by the command and by the node. We did not time that.

## What did not work

**Larger chunks were not needed.** The profile blamed small writes under one lock, and 2 MiB chunks had saved 0.4 s there. Writing runs of chunks gives the same writes with no new format, and with no longer wait on a thin link.
But on the quiet machine, stepping and writing together took only 0.45 s before any change. That stage seems to depend on the disk and on spare cores, and not on the size of a write.

**Applying the step on all cores** is in the commit "model, site: apply a step on all cores, and hash it as it is written", with its tests. Each megabyte of the step woke all 32 threads twice, in each of four agents. We suspect that this costs more than the work that they share.

**The heap and the buffers.** These are counts for whole runs with three sites and 30M parameters, on four busy cores. Each is of one or two runs.

| Setting at the nodes | Page faults on blocking threads, thousands | A node's peak, MiB |
|---|--:|--:|
| Trimming at 2 MiB, as it stays | 910 to 950 | 303 to 334 |
| At 8 MiB | 700 | 330 to 333 |
| At 16 MiB | 560 to 600 | 350 to 384 |
| At 64 MiB | 510 | not read |
| A pool of 64 MiB for freed buffers, in our allocator | 680 | not read |

We had guessed that the pool would cure the cause, and it did worse than the plain setting. Neither is worth its memory while no stage gains.
A buffer of 512 KiB saved 25 to 40% of the thread switches on connections between nodes. It saved none that we could see on those of sites, which are many and would each keep it. Upload pieces of 512 KiB made no clear difference either.

**Smaller pieces for the trainer's subtraction,** to keep them in the cache, gained nothing at 1 MiB and lost at 256 KiB.

## What we did not build

**Memory that is shared with the trainer.** In the profile, the socket's copies take about 0.04 s of the trainer's time in each direction, and as much of the agent's. The rest is page faults, the subtraction and the trainer's file.
The agent cannot lend its own file, since the next step changes that in place while a script may keep its arrays. A sealed `memfd` for the update has no huge pages on a usual kernel. We expect a small shared ring to save 0.1 to 0.2 s, but did not try one.

**Overlapping the unmasking with the step.** Stepping and writing already overlap. The step must wait until the whole sum has been judged, and the two stages take 0.35 and 0.45 s.

**`study start`** was left for [the next entry](nodes-passes.md), which also goes on with the nodes' stages.
