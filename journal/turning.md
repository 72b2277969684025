# The next encoding: turned pieces and exact samples

[The specification](../spec/turning.md) has the rules, and [`encoding/src/turning`](../crates/core/encoding/src/turning) the code. It was first a crate of its own, of which the sections up to "Speed" tell. [The last one](#in-the-protocol) is about its way into the protocol.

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

**A second reading,** of this entry and not of the code, would take neither of the first two as it stands. Today's gap is [a known issue](bug-cancelled-momentum.md), and turned pieces miss the promise at a tenth of the cancellation, so optimizers with a state should get the four bits.
An unresolved step is outside today's promise only where its error is below the tensor's floor, which a tensor with a weight of zero hardly has. It needs a new exception in the manual, and the tensor's name in the `saved` line.

**[The room for rounding](bug-rounding-room.md)** grows with the coarser units. We did not measure it.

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

## The plan of integration

**Clip after turning.** A site turns its update once, with its noise, and keeps only the turned floats. Clipping and weighting are one factor in the rounding, so a new bound or cohort needs no second turning, and the model is not read again.

**The size report's norm** adds `Turned::squares` to the squares of the tensors without pieces. Those are the very floats that are rounded, so the proof's limit needs no more room than today's.

**Samples lie under the self mask.** Once its shares are released, the coordinator can unmask the words too. So a misfit is an opened sum for every rule on disclosure, and the first verdict only saves the nodes' work.
A hostile site's samples are only advice. After a failed check of narrow words nobody is blamed, and the next attempt is wide.

**Masked words must come from `Upload::read` or `read_narrow`,** never from the values that ring rows clamp. A spoiled sum still tells a lying coordinator whether any site had a value beyond `value_bits`, under units of its choice.

| Where | The change |
|---|---|
| `plan` | `Plan` keeps the clipping, and gains the crate's plan. `Forecast` keeps the outliers, and gains the `Planner`. Move `turning/src/plan.rs` here, so that messages need not depend on the kernels. |
| `encoding` | It leaves out the tensors that have pieces, and takes the proof's unit and the room for their rounding from the `Attempt`. `encode` splits into a part for the training and a part for the attempt. `turning` depends on it, so the callers hold both. |
| `protocol` | `Training` gains the seed. `upload_format.rs` puts the samples where the marks were, and the pieces in ring rows if they are narrow and many, or else in one run for each weight. The causes `misfit` and `failed_check` come. |
| `site-machine` | `Finished` holds a `Turned`, made after the survey, the blur and the check of the noise. Its key is today's hash of the update. `mask.rs` reads an `Upload`. |
| The ledger | `study/calibration.rs` calls `Planner::plan` with the number of seals, and notes a new bound or a failed check. Going back, a restore and the upgrade take the default planner. |
| The coordinator | `lead/unmask.rs` unmasks the samples first, and calls `review`. A replica's strips are the pieces in its range of the upload. The pass that measures gives no row lengths, and the pass that steps does. |
| `model`, `wardround plan`, the simulator's verdict | They give the row lengths, estimate sizes from the width, and expect exact zeros only in pieces and long rows. |

**What goes:** nearly all of `opening/forecast.rs`, `opening/sparing.rs`, `absence.rs`, the wishes and safe widths in `grid.rs`, the forced ±1, `sum/wraps.rs`, the site's `wraps.rs`, the wraps in blame, inquests and the verifier, and `Span`, `Backoff`, `Misfits` and `Reported`.
Move marks can go only if small tensors get the samples' ±1 or always have their floor's digits. The verifier of old logs keeps its rules for wraps, in the frozen crate.

**The code does not get shorter.** By reading, about 950 lines go. The crate has 1,240, where the study expected 600, and the callers need perhaps 200 more. The rules that act on each other do shrink: `plan.rs` and `verdict.rs` have 300 lines together, and the rest is arithmetic.
