# The nodes' way to a saved version

**The problem.** With a server optimizer, three nodes were reported to write about 100 bytes for each parameter in every round, and `study start` took 5.7 s at 1 GB. This entry goes on from [the passes over a large model](passes-over-the-model.md).

`bench/node_stages.py` and `bench/first_model.py` gave the figures, and check every result. *Quiet* ones are of three runs of each build in turn, on 32 cores whose one disk all nodes shared. *Busy* ones are single runs beside other work, where only processor time means much.
All are from before the new encoding and ring rows.

## The stages and their floors

These are quiet, with four sites. A run's figure is the median of its rounds, and the cells give the median run and the range.

| Stage | Before, s | After, s | Floor, s | What binds |
|---|---|---|--:|---|
| 100M: last receipt to verdict | 0.38 (0.37 to 0.39) | 0.41 (0.37 to 0.42) | 0.1 | Three passes in a row, and page faults |
| 100M: step and write | 0.44 (0.41 to 1.60) | 0.40 (0.40 to 0.42) | 0.36 | The disk: three plain files of 400 MB took 0.36 to 0.46 s on a like machine |
| The same with FedAdam | 5.0 (5.0 to 5.6) | 3.6 (3.2 to 4.2) | 1.1 | The disk, which seems to fall below 1 GB/s after some gigabytes. The worst rounds took 8.9 and 7.2 s |
| 10M: last receipt to verdict | 0.16 (0.14 to 0.18) | 0.14 (0.13 to 0.15) | 0.03 | Round trips, and one replica does it all |
| 10M: step and write | 0.15 (0.13 to 0.15) | 0.11 (0.10 to 0.11) | 0.04 | |
| `study start`, 1 GB | 5.3 (5.1 to 5.4) | 3.9 (3.6 to 4.0) | 1 | See below |
| `model get`, 1 GB | 2.3 (2.1 to 2.3) | 1.9 (1.9 to 2.2) | 0.7 | |

The timed script ended a round at the line `saved a version`, which a node writes 0.2 s after the save. We took that off the rows of stepping and writing, and the script now uses another line.
Four later changes are not in the table, and only the first was timed: the first model's hash on several cores, reading ahead for a download, fetching on past a sync, and partial sums without copies.

## The optimizer's state

**The floor is 36 bytes a parameter** with FedAdam: three replicas each keep 4 of the model and 8 of the state. Four sites' uploads add 24, since each is kept twice. We measured 66 to 68 in all, and never 100. The excess was state that came faster than the disk took it, and so passed through the scratch file.

| FedAdam and 100M, quiet | Before | After |
|---|---|---|
| Bytes written a parameter, after the last receipt | 41.4 to 44.1 | **36.0** |
| Bytes that a replica is sent for each of another's parameters, by count | 9.5 | 4 |
| The nodes' processor time for the step, s | 22 to 31 | 16 to 17 |
| A node's peak memory, GB | 1.09 to 1.12 | 0.87 to 0.89 |

We did not time the changes one by one. This is what each removes, by the counts or by busy profiles of four rounds with 30M parameters.

| Change | What it gains |
|---|---|
| **A replica takes slices only as fast as it writes them.** | All of the excess writes, and memory |
| **It is sent the mean, and steps its own state.** | 5.5 of 9.5 bytes on the links, or 1.5 of 5.5 with FedAvgM. At 2.5 Gbit/s and 100M that is 1.2 s by arithmetic |
| The optimizers use vector instructions. | Advancing fell from 0.8 to 0.17 s, and the spread from 0.8 to under 0.16 |
| Buffers are used again, and chunks are read straight into them. | Page faults fell from 4.4 to 2.7 s, also through the first change |
| A block of the step is packed in place. | One allocation for every 256 values |

**The mean travels as float32** only where that moves a step by under a 64th of the rounding that its download has anyway. The measured sensitivity of each tensor decides, so a mean that nearly cancels the momentum travels as float64. So does any that is not rounded for download, which costs 8 bytes, or no more than before in float32 models.
Each replica's files still come from a mean that was decoded for it alone. A flipped bit in that can now make a step infinite, so the leader makes such a step twice before it aborts the round.

| Rejected, by arithmetic | Why |
|---|---|
| Sending the checked rows, at under 3 bytes | It is exact, and shorter. But every replica would need the decoder and the rows' record, and those were being replaced. It is the next step for thin links. |
| Writing the state every few versions, with the means between | It saves at most 4 of 12 bytes with FedAdam, and none with FedAvgM. Every backup and refill would have to replay. |
| Taking FedAvgM's velocity from the compact step | Its rounding would add up over the rounds, to about the whole `precision`. |

## The first model

The node wrote it a chunk at a time and stood still at each sync. It then checked it, and only then sent it on. It now writes runs of chunks on several threads, and gives the peers that a majority needs a *head start*: they get the chunks as those arrive, and hold them for a few seconds.
A head start promises nothing. The usual copy follows, keeps only the chunks that match the signed hash, and sends the rest. So no rule about saving changed. A model of the length of a stored one gets none, since the peers may have most of it.

Hashing on several cores took `study sign` from 0.16 to 0.05 s at 400 MB on the busy machine, and `study start` does the same hash. There, that command took 1.8 and 2.2 s where it had taken 2.9 to 3.4, and one plain copy with its sync took 0.3 to 1.3 s.
**It is still far from its floor.** The command itself is nearly idle while it sends, so it waits for the node. We suspect the page cache, as below, but have no quiet profile. The first round was not timed again.

## The other paths

These are busy, and in processor seconds of all nodes for one round.

| Load | To the verdict | Step and write | |
|---|---|---|---|
| 40,000 tensors with 2M parameters | 0.73, now 0.53 | 0.65, now 0.34 | The header was parsed up to three times a round on each node. One parsed copy now serves all versions. |
| bfloat16, 30M | 2.0, unchanged | 2.7, now 1.9 | That includes the new vector code for half precision. |
| A named sum of 500,000 | 0.34 | under 0.5 | Nothing stood out. |
| Differential privacy, 2M | 0.64 | under 0.32 | One replica undoes the rotation twice. A site's noise costs about twenty times as much, so we left it. |

## What did not work

**Direct writes** took a quarter of the processor time, but 0.55 to 0.71 s for three files of 400 MB, against 0.36 to 0.46. The next round would also read its base from the disk.

**The largest item of a profile is clearing new pages of the page cache,** at up to 2.5 ns a byte, while Linux holds the file's lock. That seems to be a virtual machine's first touch of its memory, since a plain test that reused pages took 0.4.
We tried to allocate the pages on several threads first, by reading the file's holes. With reused pages that took twice as long, and held the lock longer too.

## What we did not build, and what stands in the way

**A download that begins before the save.** A site changes its only copy in place, so it could only queue the step. On loopback that gains under 0.1 s. In `short_rounds` the nodes' own links bind, and they are full of slices at that moment.

**Saving on the step.** A majority could sync the compact step, and write the model afterwards. That might gain 0.2 s here. But catching up, voting and deleting all rely on a saved version being a whole file, and between machines the slices take nearly as long as the write.

**Writing while the sum is unmasked.** The recipe follows from the verdict on the whole sum, and a sum that is refused must reach no disk.

**One pass for unmasking, checking and measuring.** Those are still three. With ring rows, page faults were a fifth of their processor time, and copying a tenth. That stage has the most room left, about 0.25 s at 100M.
