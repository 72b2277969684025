# The encoding of large tensors: turned pieces and exact samples

[The specification](../spec/turning.md) has the rules, and [`encoding/src/turning`](../crates/core/encoding/src/turning) the code. It was first a crate of its own, of which the sections up to "Speed" tell, in which "today" is release 0.5.0. [The last one](#in-the-protocol) is about its way into the protocol.

## The problem

Today's encoding sends 23 to 26 bits for each value, and 33 in round 1. It forecasts each tensor's largest value and its norm with a headroom of 11 each, since a wrong forecast used to cost a training.
Now that sites can send the same update again, a wrong forecast costs only an upload. A design study proposed to rotate each tensor in pieces, so that one number describes a piece, and to send exact samples that show that number.
The goals with ten sites, at a `precision` of 0.001 and 0.1, were 19.5 and 12.5 bits on real updates, and 18 and 12 on the simulator's.

## Bits

[`bench/turning_bits.py`](../bench/turning_bits.py) trains pretrained models at ten sites whose weights differ up to 18-fold, with two local steps, a warm-up and a cosine decay. None of these models was in the design study.
Every version is encoded with real integers, without masks, proofs, clipping or dropouts. The bits are for the whole model, with all attempts, the samples and the tensors that keep 64 bits. Each cell has the figure at 0.001, and then at 0.1.
"Consortium" draws updates as that scenario does, at a quarter of its size. It is not the simulator itself.

**With the study's rules,** on seed 0:

| Updates | Versions | Round 1 | Later | Second uploads | Waited for samples |
|---|--:|---|---|---|---|
| DistilGPT2, AdamW | 16 | 16.2, 10.2 | **20.3**, 11.8 | 3, 1 | 1, 1 |
| T5-small, SGD | 16 | 16.2, 10.2 | 18.4, 11.6 | 2, 2 | 14, 14 |
| ResNet-50, SGD with momentum | 24 | 16.5, 10.6 | **19.7, 12.7** | 4, 4 | 14, 14 |
| Consortium | 8 | 16.3, 10.3 | **21.7, 14.0** | 2, 2 | 1, 1 |

The bold cells miss their goals. We changed two rules.

- **A forecast must have suited the last version.** All three models missed in version 2, where the warm-up doubled the step, and misses often came in pairs. Our first try counted version 1 as a miss. One more miss then kept DistilGPT2 waiting for samples in all five versions that we ran, so version 1 no longer counts.
- **A short piece gets more room.** We had expected the simulator's steady updates never to miss. But the end of a sparse embedding is cut into pieces of a few rows, and one row that moves there is several times the tensor's level. Such a piece is now planned for 1/32 of its tensor's squares, which adds little error since it is short.

**With the final rules,** on seed 2, which no rule was chosen on. The models are the same, so they are no longer wholly new.

| Updates | Versions | Round 1 | Later | Second uploads | Waited for samples | Bits down | Worst error over `precision` |
|---|--:|---|---|---|---|---|---|
| DistilGPT2, AdamW | 16 | 16.2, 10.2 | 18.1, 11.0 | 1, 0 | 3, 2 | 11.7, 5.0 | 0.64, 0.64 |
| T5-small, SGD | 16 | 16.1, 10.1 | 16.1, 10.9 | 0, 1 | 16, 15 | 9.0, 4.1 | 0.56, 0.63 |
| ResNet-50, SGD with momentum | 24 | 16.5, 10.6 | 16.5, 11.3 | 0, 1 | 24, 15 | 13.0, 6.2 | 0.55, 0.67 |
| Consortium | 12 | 16.3, 10.3 | 17.1, 11.1 | 0, 0 | 2, 2 | 10.1, 4.6 | 0.56, 0.60 |

So 3 of 112 real versions had a second upload of words, and no sum wrapped or proved too coarse. The error is after the download's rounding, and beyond what the format noise can explain.
The runs are short, and the rules and the seed changed together, so we do not know what each rule gains alone. They came before the samples gained their ±1, which changes no size.

**Under SGD, the goals are met by waiting for samples in most versions.** Some piece's level then swings by more than a forecast has room for. Waiting ends the overlap of uploads with other sites' training, which the design study put at up to 9% of a round with a long tail of sites. A forecast with two more bits might serve such studies better. We did not try it.

## What we changed from the study, and why

| The study | Built | Why |
|---|---|---|
| A tensor's last values go in 64-bit words | The last piece is filled up with zeros | 1,024 narrow words with their samples are shorter than 512 wide ones. No tensor is then shared between two encoders. |
| Turn after clipping and weighting | Turn before them | See the plan below. |
| The third attempt has the levels that were shown | It has a forecast's room too | Shown levels leave only 23% of room, and other sites may be counted. One bit is cheaper than 64. |
| Nothing on sites that are not counted | Extra bits | A study that invites more sites than it counts would otherwise miss three times in each version. |
| The optimizer may add bits to a tensor | It adds them to all | Ring rows have one width. |
| The floor of each tensor stays | No floor | Units follow the level, so a tiny step costs no bits. |

## Three faults that we avoided or fixed

**Holding an integer at the end of its range leaks.** We first held narrow integers within 32 bits, and gave them no noise, since honest ones have fewer bits than a float32. But the coordinator chooses the units.
With units that are far too fine, the largest site's words become constant, and the sum shows the other sites alone. The gaps between floats do the same. Words are now always the true integers, with all digits filled. That made a read 10% to 25% slower, timed in turn.

**Samples of zero do not prove that a piece is idle.** Eight equal values can turn into a piece that is seven eighths zeros, so all 32 samples are zero in about one rotation in a thousand. Format noise usually prevents that, but values that are held at the limit have none.
The piece then had no words, and its step was silently lost. Each sample of a piece that moved now gains a secret ±1, which does the work of today's move marks. The test failed before that.

**Clearing rows would hide errors from the optimizer's check,** which skips zeros. We saw that by reading. A row with a tiny step looks idle, and FedAdam with a small `tau` gives it a large one. So the verdict reads the mean before clearing. With `tau` = 1e-6 such a tensor takes 25 to 27 bits, and keeps the precision.

## What is weaker than today

These need an independent reading before the protocol takes them.

**A mean that suddenly cancels the momentum.** The errors of earlier means stay in the velocity, and no later unit can remove them. Today's encoding has the same gap, but its headroom hides most of it.
Here three equal means were followed by one that left only a share of FedAvgM's velocity. The cells give the step's error over `precision`, against an optimizer with exact means. Today's include the download's rounding, which is 0.39.

| The share that is left | 0.3 | 0.1 | 0.03 | 0.01 | 0.003 |
|---|--:|--:|--:|--:|--:|
| Today | 0.39 | 0.40 | 0.43 | 0.54 | **1.29** |
| Turned pieces | 0.22 | 0.64 | **2.12** | **6.37** | **21.2** |

The step from the saved state does keep the precision. A fall to 0.06 needs a mean at a cosine of −0.998 to the velocity, in over a thousand dimensions. Four more bits for optimizers with a state would match today.

**Large tensors have no further digits.** A step below about 2^-51 of the bound is saved, and the verdict names its tensor as unresolved. The protocol must report that, and must not wait for it, since a hostile site can cause it in any idle tensor.

**An optimizer that magnifies errors about a thousandfold,** such as FedAdam with `beta2` = 0 and `tau` = 1e-6, can need more digits than the kept float32 has. We first answered that with ever finer units, and every few versions went wide for nothing. Now the tensor is named. In our test its error was still within `precision`.

**A second reading,** of this entry and not of the code, would take neither of the first two as it stands. Today's gap is [a known issue](bugs/cancelled-momentum.md), and turned pieces miss the promise at a tenth of the cancellation, so optimizers with a state should get the four bits.
An unresolved step is outside today's promise only where its error is below the tensor's floor, which a tensor with a weight of zero hardly has. It needs a new exception in the manual, and the tensor's name in the `saved` line.

**[The room for rounding](bugs/rounding-room.md)** grows with the coarser units. We did not measure it.

## Speed

`turning_costs` times each pass on one core of a Sapphire Rapids with AVX-512, in nanoseconds for each value. The machine was busy, so these are the best of five runs, and the worst were up to a quarter slower. At its busiest, all figures were half as high again.
Reading a float32 from memory took 0.31, a random word from AES 0.30, and reading two arrays and writing one 0.61. Eighteen stages of additions in float64 and the shuffles of four of them are about 0.5 by count.

| Pass | Time | Floor, if its parts do not overlap |
|---|--:|---|
| A site adds noise and turns, once for a training | 3.5 | 1.8: memory 0.6, AES 0.3, noise 0.4 by count, transform 0.5 |
| Its samples | 0.04 | |
| Each read of narrow words | 1.6 | 0.9: memory 0.3, AES 0.3, rounding 0.3 by count |
| Each read of wide words | 3.1 | Not tuned |
| A node unpacks a piece and turns it back | 2.2 | 1.3: unpacking 0.56, transform 0.5, signs and norm 0.2 by count |
| Clearing rows | 0.3 | |

| Change | Site's turning | Node |
|---|--:|--:|
| First version, with blocks of 2,048 values | 4.2 | 2.6 |
| Pieces of 2^16, which fit the second-level cache. Not kept: their samples cost 0.19 more bits. | 3.2 | 2.2 |
| Blocks of 512 values | 3.9 to 4.2 | 2.3 to 3.3, so within the noise |
| Also storing and squaring in one loop | 3.7 | |
| Also the signs in the loops beside them | 3.5 | 2.2 |

The transform still takes 1.05, since a piece of 2^18 float64 values fills the 2 MB cache. In float32 it would need no second array, but its error would be about four times the rounding of a kept value, and so above the format noise. We did not build that.

With one read for masking and three for ring rows, turning and rounding take about 1.1 s for 109M values, where a whole round may take 6. Today's read takes 3.2.
The turning spreads evenly over the threads, but the machine was too busy to show a gain on the clock.

**The largest cost that is left is today's survey of the number format,** at 5.9. It must see the whole update before any noise is drawn, so it cannot share this pass. Today's survey, hash and measuring together take 11.

The test vectors are the same with AVX-512, and under emulation with AVX2, SSE4.2, SSE2 and Arm's NEON. `make arm-test` repeats the last.

## In the protocol

### What we built, and where it differs from the plan

| The plan | Built | Why |
|---|---|---|
| The crate stays, and callers hold two encoders | It is a part of `encoding`, and a piece is one more array beside the tensors and the named sums | Callers keep one type. Pieces got further digits, the placement in rows and the proof's limits without new code. |
| Large tensors have no further digits | They have up to two | Steps below 2^-51 of the bound are real: the first round's bound is the limit times the root of the size, and `clip_norm = "none"` keeps it. Two digits reach 2^-115, and cap what a false sample costs at 192 bits in one idle tensor. |
| Each training has a random seed | The seed is the hash of the base model | The same updates still give the same version, bit for bit. A site refuses another seed, since sparse updates under two rotations could be taken apart in their sum. |
| The planner counts seals | It counts misfits. Only the fourth seal is forced wide. | An attempt that a fault aborts then changes no bit of the result. |
| The site turns when it has trained | Its first masking does, and later attempts wait for that | It needs no new job or input, and the cohort has usually formed by then. |
| Move marks go | They stay for tensors without pieces, in the samples' row | That is less code than samples for those tensors. The forced ±1 went. |
| Samples go first in versions 1 and 2, and after misses | See below | Waiting costs far more than we had thought. |
| An idle piece has no words | Only if its tensor has never moved | With three heads whose owners took turns, 18 of 30 versions were sent twice. With the last levels kept, at most 2 are. |
| An optimizer with a state takes 1 or 2 more bits | It takes 4 more, of which the first covers its usual need | The second reading asked for that. FedAvgM now keeps the precision when a mean leaves a hundredth of the velocity, which missed it 6.4-fold. Ten sites send 22 bits under FedAvgM and 23 under FedAdam, so those gain little over release 0.5.0. |

We found no sound way to close [the cancelled momentum](bugs/cancelled-momentum.md). Nobody knows the errors that the state holds, and a bound on them could only name the tensor.

### Waiting for samples is not cheap

We had priced it at half a second. But an attempt with only samples is a whole round: it waits for the slowest trainer and for the dropouts, and only then do all uploads begin.

| Run | What it cost |
|---|---|
| `small_consortium` cut to 14 versions, with 1M values and a warm-up | 10 of its 14 versions waited for samples, and 3 more had a misfit. |
| 4 sites and 100M values, on a quiet machine | 1.1 s, beside a round of 6.0 s |
| 600 uneven sites on a cluster | Version 2 took 109 s, and version 3, which did not wait, 67 s. Version 1 took 152 s: other sites dropped out of its second attempt, which was then a misfit. |

So we changed three rules. We did not run those loads again.

- **A model of up to 4M values takes one to three bits of room at each end,** in place of waiting. That is at most a megabyte.
- **Version 2 tries the forecast,** at 1.25 times the levels, so that both a steady step and a warm-up's doubling fit. A miss costs about as long as the wait did.
- **The measuring round counts as no abort** in `status`, the alerts and the leader's pause, and the agent does not warn of the upload after it.

A larger model whose levels swing, as under plain SGD, still waits in most versions. Room that is learned for each tensor would be the next thing to try. Ring rows have one width, so it would have to be paid by all.

### Bits and time in the end

Each cell has the bits up with ten sites at a `precision` of 0.001, and then at 0.1, with all attempts. The scenarios ran on real processes for four versions without their faults, and before version 2 tried the forecast.
The trainings ran through the product's encoder with the final rules, for ten versions on seed 3, which no rule was chosen on.

| Updates | Version 1 | Later | Goal | Second uploads | Worst error over `precision` |
|---|---|---|---|---|---|
| `every_gradient` at 0.001, and `short_rounds` | 16.5, 10.2 | 17.5, 11.2 from version 3 | 18, 12 | 0, 0 | 0.55, 0.60 |
| DistilGPT2, AdamW | 16.2, 10.2 | 18.8, 12.2 | 19.5, 12.5 | 1, 1 | 0.62, 0.65 |
| T5-small, SGD | 16.2, 10.2 | **20.0, 12.7** | 19.5, 12.5 | 2, 2 | 0.60, 0.65 |

**T5 misses its goal.** One of its two second uploads is in version 2, so it is the price of the rule above, and weighs much in so short a run. Waiting there would have given 18.1 and 11.5. DistilGPT2's version 2 fitted.

On a busy machine, `encoding_costs` took these nanoseconds for each of 20M values. The turning now also measures the noise and reads the model. It is the furthest from its floor, and we did not tune it.

| Survey and hash | Noise and turning | Samples | Each read | Unpacking and turning back |
|--:|--:|--:|--:|--:|
| 3.5 | 4.4, with a floor of 1.8 | 0.3 | 1.1 | 1.5 |

### What got worse

- **Second uploads are more common.** The headroom of 11 absorbed a tenfold change, and now one of over twofold misses. The [changed tests](changed-tests.md#turned-pieces) have the counts. None costs a training, unless a site of the first sum has restarted meanwhile and the quorum needs it.
- **Some steps are named as unresolved that release 0.5.0 resolved:** a float64 step of 1e-50 in a large tensor, and FedAdam with a `tau` of 1e-9 on float32, which errs by 3.5 times `precision`. Sending such a tensor unturned would mend both, but the sites no longer have it, so it would cost a training. [That has since been mended](bugs/unresolved-steps.md), and the limit of two digits is gone.
- **[The room for rounding](bugs/rounding-room.md) is larger.** At the default `precision`, a site with a 270th of the weight can now prove 1.01 times its share, and not 1.05 times.

### Faults on the way

- An idle piece was handed to the step as one run of up to 2^18 zeros, and a step's piece holds 2^16. No version with a large idle tensor could be saved. A test of running variances found it.
- The agent chose its threads by the upload's length, so an attempt with only samples turned the whole update on one thread. We saw that by reading.
- A model of over 2^32 values passed its first attempt, which has no words, and would have failed all later ones.

### The length of the code

`encoding`, `plan` and `turning` had 5,450 lines, and the first two now have about 5,200. But 1,240 of the former were not in use, so **the running code is about 950 lines longer.** The forecast's history, its headrooms and back-off, the sparing, the rule for absences and the safe widths are gone.
