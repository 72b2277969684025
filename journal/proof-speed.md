# The prover against its roofline

## The problem

[Every upload is to be proven](proven-uploads.md), so the prover is on a round's critical path. The prototype took 15 CPU-seconds for 20M values with `curve25519-dalek`, and 3.7 with a kernel for AVX-512 IFMA, on an AMD EPYC.
The goals are 2.5 with IFMA and 5 with AVX2, and 0.1 to verify. For 2,000 values they are 7 ms after training, and 3 ms to verify.

The job has grown since the prototype, which committed to values of 24 bits in two digits. A site never cuts a value to fit its word, and its time must not tell whether it had large ones.
So it commits at the width of its *public bound*. We measure at 32 bits, which is three digits. Every 11 or 12 bits more add a digit.

## The machine

The figures before [the second pass](#the-second-pass-real-uploads) are from a Xeon (Sapphire Rapids) at 2.5 GHz, in a virtual machine of 32 hardware threads. Unless we say otherwise, all of those were busy with other work, so each core was shared by two threads.
A core did a 512-bit operation in 0.21 ns, IFMA included, and a 256-bit one in 0.14 ns. There, 20M values of 32 bits took 3.3 s with IFMA and 6.2 s with AVX2, and 0.096 s to verify. For 2,000 values it was 6.1 and 2.9 ms, and 1.3B took 273 s.
[The page on proofs](../docs/performance.md#proofs) has today's figures.

## The roofline

A value of three digits takes 3.16 point additions, with its share of the totals. An addition is seven field multiplications.

| For 20M values | Vector operations in one addition | Lanes | Roofline | The kernel, least | The kernel, median |
|---|---|---|---|---|---|
| IFMA | 660 | 8 | 1.1 s | 1.55 s | 2.1 s |
| AVX2 | 1,310 | 4 | 2.9 s | 4.0 s | 5.3 s |

With IFMA, 58% of the kernel's time is the additions of entries, 8% the totals, 13% sorting, 12% finding and fetching entries, and 8% keeping running sums.

The rest of the prover took 1.15 s, against about 0.2 s for its 21 scalar multiplications for each value. That is 0.26 for the first fold's products, 0.2 for that fold and `u`, 0.17 for the projection, 0.2 for later folds, 0.1 to verify its own proof, and the rest to read and check the values.

## What each change gained

These are nanoseconds for each value in the kernel alone, in rows of 8,192. Each pair is the medians of 41 or 81 samples that were taken in turn in one process, with that change as the only difference.

| Change | IFMA | AVX2 | Kept |
|---|---|---|---|
| Look at a lane only at the steps where its digit falls, and add the totals in bursts | 147 to 130 | 501 to 465 | Yes |
| IFMA: limbs of 52 bits, not 51, which need no doubling of high halves and no masks | 132 to 116 | | Yes |
| AVX2: five limbs multiplied with FMA, not ten with 32-bit integers | | 453 to 323 | Yes |
| AVX2: keep the compiler from reordering a product's additions, which spilled registers | | 300 to 267 | Yes |
| Digits of 11 bits, not 12, unless the wider saves a digit | 120 to 110 | 291 to 269 | Yes |
| Sort with eight keys loaded at a time | 106 to 106 | 300 to 302 | No |
| AVX2: inline the product | | 267 to 273 | No |
| Prefetch one step ahead, not three, with shorter bursts | 105 to 111 | 267 to 266 | No |
| Prefetch six steps ahead, into the second cache | 110 to 116 | 269 to 273 | No |
| No bounds checks on entries or in the sort | 110 to 108 | 269 to 265 | No: it is not worth more `unsafe` |
| A table that fits the first cache, which gives wrong points and shows what memory costs | 110 to 105 | 269 to 267 | |

The first kernel, with the prototype's limbs, is in the commit "proofs: add a vector kernel for row commitments".

Two changes outside the kernel gained nothing, and were taken out. A precomputed table for verifying rows of 128 gave a median of 3.0 ms against 2.9. Loading eight of the projection's bucket numbers at a time left it at 0.17 s.

These were built in from the start, so we have no figure for each alone:

- The projection applies `R` before `S`, through buckets. That is 16 additions for each value where the prototype had 64, and it needs no 128 rows of sums for each thread.
- Sums of products of scalars are reduced once, and the first fold's results not at all.
- The pad and the random vectors go through the kernel, cut into limbs, where the prototype used the library's constant-time sum.
- A fold of more than 256 MiB is not kept, and is computed again from the integers. So 1.3B values take 421 MB, where the prototype took 6.8 GB for 1B with its values.

## Time that tells on the update

A fixed number of additions is not enough. Sorting equal digits is slower than sorting random ones, and the running sums wait differently. So each row is added to a secret random row before the kernel sees it, and that row's commitment is taken off afterwards.
It costs one bit of width, and eight more rows that are committed ahead.

This is the time for zeros over the time for dense values, as the median of 200 to 1,500 pairs in random order, with its 95% interval.

| | Without the offsets | With them |
|---|---|---|
| A whole proof of 2,000 values | 1.021 (1.018 to 1.024) | 0.998 (0.995 to 1.002) |
| A whole proof of 200,000 | 1.048 (1.031 to 1.060) | 1.005 (0.993 to 1.016) |
| Committing to rows of 8,192 | 1.214 (1.190 to 1.233) | 0.992 (0.982 to 1.011) |

## What we guessed wrong

- We took a digit's magnitudes to cost 1.3 additions each. With the copying of running sums, they cost 2.6.
- We expected the table, which is larger than a core's cache, to be the main loss. It is 5%.
- We expected AVX2's integer multiplier to be the natural choice. Its floating-point unit is much better at this.

## The second pass: real uploads

This was on an AMD EPYC (Zen 5) at 3.7 GHz, with a load of 40 to 150 on its 32 cores. A core did a 512-bit IFMA in 0.137 ns, and a vector addition in 0.068 ns.

### What a site really proves

The example `proving_costs` takes its statement and its rows from the encoder. For 20M values at twelve equal sites, a value has 29 bits in version 1, and 23 to 25 from version 3 on. With the offset's bit, both took three digits.
So the narrower words had saved the prover nothing. A model of 2,000 values has 54 to 60 bits, and took 2.9 to 3.8 ms. There the library is most of the time, so we left it.

The untouched prover took 1.7 to 2.0 s with IFMA here, and 3.1 to 3.6 s with AVX2. **So the goals were met by the change of machine, before any change of ours.** We have not measured on the Xeon again.
The agent also encoded the update a second time before it proved it, which no earlier figure had counted.

### The roofline

From version 3 on a value now takes two digits of 12 bits, which is 2.3 additions with its share of the totals. An addition has 420 IFMA operations for eight lanes, or 1,310 AVX2 operations for four.

| For 20M values | Roofline | The kernel alone, least | In a proof, under load |
|---|---|---|---|
| IFMA | 0.33 s | 0.61 s | 0.8 s |
| AVX2 | 1.0 s | 1.7 s | Not measured |

With IFMA, 63% of the kernel is the additions of entries, at about 70% of the multipliers' rate. Sorting is 13%, keeping running sums 7%, the totals 7% and fetching 6%.
Outside the kernel, the three readings of the rows take 0.17 s, mostly waiting for memory. The projection and the first fold take 0.1 s, later folds 0.12 s, and the proof's own check 0.06 s.

### What each change gained

A whole proof's figures are CPU-seconds for 20M values in version 3, as the median of three runs of three proofs, with old and new side by side. The kernel's are the least nanoseconds for each value of three digits, since its medians swung by a quarter.

| Change | IFMA | AVX2 | Kept |
|---|---|---|---|
| Commit to outliers apart, which saves a digit | 1.85 to 1.59 s | 3.07 to 2.64 s | Yes |
| Project and fold rows of 32 bits in vector instructions | 1.59 to 1.34 s, of which about 0.1 is the next row's | 2.64 to 2.51 s | Yes |
| IFMA: keep the products in the order they are written | 43.2 to 38.3 ns | | Yes |
| Do not encode the update again | 0.08 s less | The same | Yes |
| Outliers by a constant-time multiplication each, with room for one in 2,048 values | 1.96 to 1.96 s | 3.99 to 4.18 s | No |
| Take 16 steps without a branch, and copy the running sums from their history | 41.9 to 42.7 ns | 113 to 150 ns | No |
| Multiply in an order that puts a product between each result and its use, without pinning it | 43.8 to 43.2 ns | 113 to 109 ns | Yes, but it is within the noise |
| Two other pinned orders, or a prefetch two steps ahead with shorter bursts | 39.2 to 39.8 ns, against 40.3 | | No |

**Outliers.** If the norm is `N` and a row's digits hold `T`, at most `(N/T)²` values are beyond them. We first guessed that a row's bound was the norm. In a real plan the charter's limit on one value is about 45 times lower,
so the first design, with room for 10,000 outliers, saved no digit. But a value of `s` steps of `2T` uses up at least `s` of those shares. So the steps can be added one by one, for one addition each and not fourteen, and there is room for one in 64 values.
The upload above takes 33,073 such additions, blank or not. In version 1 the norm is 2,700 times the bound, and nothing is saved. At 200,000 and 2M values no digit was saved in version 3 either.

**Its time does not tell.** We made 600 rounds of three proofs of 262,144 values in random order, with room for 4,096 steps. Zeros took 0.997 of the time of dense values (0.993 to 1.002), and 4,090 outliers took 1.001 (0.998 to 1.006).
Real steps are still copied over the blanks, which we reckon at 0.2% of a proof if the whole norm is spent on them.

## What is left, by arithmetic

- Blinding the rows takes about 45 ms of 20M values' time, and reducing the later folds' scalars about 40 ms. Both use the library one item at a time.
- Keeping the integers in 32 bits would save two of the three readings, about 0.1 s, for 4 bytes a value.
- About 0.13 s of that proof is on one thread, and its own check is the largest part. It passes while the words are sent.
- Affine additions with shared inversions take six multiplications and not seven, but have special cases and more stores.
