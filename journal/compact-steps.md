# Fewer bytes for thin links

Release 0.4.0 [rounds within the signed precision](one-encoding.md#the-download) instead. This entry describes the releases before it.

**Problem.** At 10 Mbit/s, 80 MB takes 64 s each way: a fifth of a ten-minute time box, taken from the rural sites' training.

## Downloads: round the step before it is applied

A site must end with the very bits that the version's hash names. The options:

| Option | Size | Verdict |
|---|---|---|
| Compress the float32 difference, losslessly | Not built. Its low 16 bits are noise, which no coder removes | Cannot reach half |
| Send the integer sum, and have the site repeat the decoding | About 20 bits a word (see the table below) | Over half; and with FedAdam every site would need the optimizer's state |
| Round the step to 16 bits, with a scale for each 256 elements | 50.8% | Just misses |
| **Round it to 15 bits** | **47.3%** of a large tensor | Chosen |

The rounding comes first: the saved version is *defined* as its parent plus the rounded step. So the step is exact, whatever the optimizer. Sixteen 15-bit values
fill fifteen 16-bit words, with the last value's bits in the others' lowest, which keeps the loops simple enough to vectorize.

**What it costs.** On Student's t with three degrees of freedom, the heaviest tail in the scenarios, the step moves by 1.4e-4 of its norm
(`cargo test -p wardround-model --test compact -- --nocapture`). In `time_boxed.toml` the largest error of a saved step went from 8.0e-5 to 1.6e-4, against a limit of 1e-3.
The checks on garbage come before the rounding, and do not see it. Tensors under 16,384 elements, running statistics and other types go as they are. `compact_steps = false` turns it off.

**What it gives.** In that scenario a site that held the version before fetched 98,464 bytes in place of 203,824: 48.3%. Two steps would be 95% of the model, so nodes keep only the newest, in memory.
If it is lost, or does not lead to the hash, the site fetches the whole file.

## Keeping up while sitting out

Invitations go by turns, so with 300 of 400 invited, a third of the invited sat out the last round and fetched the whole model while the round waited. Their links had been idle for that whole round.
Now the coordinator advises a site that is not invited to fetch that round's step, a quarter of the training time after the cohort forms. The bytes are no more, and half of them leave the critical path.

`wardround sim scenarios/thin_links.toml` with seeds 31, 32 and 33, the builds side by side on a busy machine. The links set the pace, not the cores:

| | Eight versions, s | MB fetched for each invitation |
|---|---|---|
| before | 172.7, 167.0, 171.5 | 5.4, 5.3, 5.4 |
| keeping up | 159.4, 154.8, 161.8 | 5.4, 5.4, 5.5 |

That is 7% more versions an hour, and under the ideal, which assumes whole downloads. At first the bytes seemed to fall too, to 4.5 MB. The simulator was leaving out what a site fetched
while not invited; the table's bytes are from a second run with that mended.

No advice is given where under half of the sites are invited, since a site would then fetch several steps for each turn; or where training takes under a second, since there is no lull.
Overlapping the next round's keys and shares was not built: they already run beside the download and the training.

## Uploads: tried, and not offered

`cargo run --release -p wardround-secagg --example narrow_uploads` takes bits off the real encoding, for 200 equal sites and 2M parameters:

| Bits | Error without the low bits | Words that wrap without the high bits |
|---|---|---|
| 28 | 3.8e-4 | none |
| 24 | 6.1e-3 | none |
| 20 | 9.7e-2 | 3.1% |
| 16 | 0.59 | 89% |

Without low bits, saving an eighth already takes a third of the error budget here, and a model ten times as large with uneven sites has less to spare. We had expected the high bits to be as
dear, and they are not: honest sums fit in 24. But those eight bits are the promise that no sum can wrap, and they are all the room that the inquest has. A site's projections are bounded near 2^30, so modulo 2^24
any garbage would pass. A quarter of an upload is not worth that, so uploads stay at 32 bits and there is no setting for it.
