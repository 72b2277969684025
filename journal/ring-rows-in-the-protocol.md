# Ring rows in the protocol, and the end of wrap repair

## The problem

With 4 sites and 100M parameters, encoding, proving and uploading took 4.7 s of a round of 7.6 s, and most of that was the proof.
[Ring rows](ring-rows.md) were a tested crate that no round used. They cannot say which row of a sum is bad, and so fit neither the repair of wraps nor an inquest.

## The result

`bench/flare/stages.py` ran in turn with and without this change and [the new encoding](turning.md), three times each, on 32 idle cores of an AMD EPYC. Ring rows need that encoding's words, so we did not time a round with either alone.
The stages are the ranges of versions 3 and 4 in all runs, in seconds. Each ends when the last site has finished it.

| Stage | 100M, before | After | 30M, before | After |
|---|---|---|---|---|
| Survey, turn and mask | | 0.58 to 0.80 | | 0.22 to 0.78 |
| Prove, while the words go out | | 0.48 to 0.57 | | 0.29 to 0.39 |
| The rest of the upload | | 0.39 to 0.52 | | 0.02 to 0.05 |
| From the last byte to the receipt | | 0.63 to 0.76 | | 0.24 to 0.34 |
| **All four** | 4.3 to 5.0 | **2.2 to 2.4** | 1.45 to 1.57 | **0.8 to 1.5** |
| Unmask and check | 0.31 to 0.37 | 0.28 to 0.31 | 0.16 to 0.19 | 0.17 to 0.25 |
| The round, as the benchmark reports it | 7.2, 7.6, 8.6 | 5.8, 6.0, 6.2 | 2.5, 2.6, 2.7 | 2.3, 2.3, 2.7 |

The round includes version 2, whose attempt with samples alone added 1.1 s at 100M and about 0.5 s at 30M. Version 2 has since stopped waiting for samples. The processor time of both loads together fell from 988 s to 458 s. The floor of the four stages is about 0.9 s at 100M, so **they are at 2.5 times their floor.**

On the model and the twelve sites of `consortium`, without its links and its fault, a site took **4.5 s of processor time for each of three versions, of which 1.5 s went to proofs.** That is one run on a busy machine, and one with four sites gave 5.2 s. It includes the simulator's making of the update, the first download, and two attempts with samples alone. Release 0.5.0 took 31 s in the whole scenario.

## Where they begin

`ring_costs` gives processor milliseconds on one core of a busy AMD EPYC with AVX-512, for words of 17 bits. Each cell has ring rows, and then a commitment to each row.

| Values | A site | Verifying | Checking the sum | Commitments and proof, kB |
|---|---|---|---|---|
| 1.0M | 115, 122 | 19, 18 | 17, 12 | 390, 279 |
| 1.5M | 120, 160 | 19, 20 | 19, 15 | 396, 287 |
| 2.0M | 123, 194 | 19, 22 | 18, 17 | 418, 295 |
| 4.0M | 163, 339 | 21, 33 | 24, 28 | 440, 326 |
| 100M | 1216, 6785 | 39, 142 | 226, 363 | 675, 918 |
| 100M with AVX2 | 1763, 14273 | 43, 137 | 229, 441 | 675, 918 |

They break even at 1M, and begin at 1.5M, where they save a quarter for 0.6 more bits a value. In a quieter minute 100M took 942 ms, and 1,137 in words of 22 bits.

## The design, and what lost

| Question | Choice | What lost, and why |
|---|---|---|
| Where they live | In the `proofs` crate, behind its `Layout`. Statements, provers, totals and checked rows keep their types. | A second set of types would have reached batches, aggregators, the ledger, the verifier and every simulated cheat. With one set, none of those changed. |
| The shape of the words | One list of rows, each of which is a tile. The other runs are cut again into shorter rows, for their own proof alone. | With rows of 16,384 that proof would have 0.5 MB more. A second index for narrow words would have given the encoder and the decoder two paths. |
| How a node knows of them | The layout says how many runs are in them. | A rule on the layout's size would have fixed the threshold in every piece of stored evidence. |
| A bad size report beside ring rows | It is a failed check too. | An inquest would need both numberings of rows, and a cheat could still spoil the bands instead. |
| The replicas' ranges | They are cut at the nearest edge of a band. | Equal ranges would each take up to two more bands of 5M values. |
| A site's own values | They have two more bits than a word, and at most 24. | Five more than that would cost a fifth more time. Two allow a site's weighted update about five to nine times the level of the whole mean. Beyond that the version is saved in 64-bit words. |
| Watching checked rows for flipped bits | CRC-64 of 32-bit words | BLAKE3 of 64-bit words ran over each row five times. The rows never leave the node, so only a fault can change them. We did not time this alone, nor the vector shuffles that now pack and unpack narrow words. |

## What went

A sum that wraps is no longer repaired, and has no inquest. So a site keeps no update for an answer, and the ledger has no pardons, no lighter debts and no second rule for inviting. That ends [one known issue](bugs/reboot-before-a-wrap.md). Logs of earlier releases keep their rules in the frozen crates.

**It has a price.** A site or an aggregator that spoils only narrow words is [no longer named](bugs/spoiler-unnamed.md), and one that goes on costs two attempts where it cost one. Neither costs a training, and nothing wrong is saved.

## One pass: what we did not build

We had planned to commit to each band while it is masked, and to check each range while it is in the cache. A profile of four sites at 100M ended both plans.

- **Committing while masking** saves one of four roundings. Each takes 0.07 s of the 2.8 s that a site's workers use. But the words cannot leave until their hash is signed, so the first pass of the proof would then delay the upload. At 100M the proof already ends 0.4 s before the words have arrived.
- **Checking in the cache** saves one reading of a third of 210 MB on each node, which is about 10 ms by count. A band must be whole before it is checked, and has 11 MB.

So a site prepares while it trains, masks, and proves while it sends. The unused call that committed to one band is gone.

## What stands in the way

At 100M the proof is hidden. The words take about 0.95 s to arrive, and 0.7 s more until the receipt, of which verifying is 0.04 s. Before that, the site surveys, turns and masks the whole update, since it signs the words' hash before it sends any. Sending while masking needs a signature at the end of the upload, and another way to make sure that a rebooted site never sends two.

At 30M the proof ends last. About 70 ms of it runs on one thread, a third of that being the site's check of its own proof. The rest is spread over many loops, and none has more than an eighth of the time.
