# Attacking the encoding

Reviews that only read the code missed both earlier privacy holes. So when [the encoding](one-bound.md) had been rebuilt, an independent review attacked it with exploits that call the real encoder and decoder.
They are kept as tests, and this command prints the figures below:

```
cargo test --workspace --test encoding -- --nocapture colluders:: digits:: extremes::
```

The updates are synthetic, and the tests pass calibrations on as the ledger does. None of these attacks ran on real processes or with PyTorch.

## What broke, and was mended

Each of these tests failed before its mend.

| Attack | Result | Mend |
|---|---|---|
| **Work out the noise, and take it off.** Its key was a public seed and the update's sums of squares, which do not depend on signs. If a half-precision trainer moves every value by one step, the coordinator knows those sums. | It read **100%** of one site's update among 50. There was no warning, because the noise was believed to hide such updates. | The key is a hash of the whole update. Under 0.5% is read, which is chance. The sums of squares are gone, and a site hashes its update once instead. |
| **Read quantised weights.** A trainer's new weights lie on a grid, as after training for 8-bit inference. The old ones are a mean, so the update has many distinct values. | It read over 99%, with no warning. | No noise within 1e-3 can hide this. The warning now also counts the distinct new weights. |
| **Forge the size histograms just after a restore.** A restored study had forgotten which sizes it trusted. | One site lifted the bound, or the median, 32 times with no inquest. That is just when a study has been poisoned. | The ledger keeps the trusted sizes with each era's clipping. |

## What broke, and is now stated

These tests are now [marked as expected to fail](../testing/README.md#tests-of-open-bugs). They break the run if the attack stops working, so that the documents are then corrected. The first two have [since been mended](clip-mark.md).

| Attack | Result | Why it was not mended |
|---|---|---|
| One site forges the histograms, so that a fixed bound gives way. | Two sums differ by the outlier alone: a cosine of 1.000000, against 0.96 from one sum. | The ledger would have to wait for the inquest, and undo the calibration. One sum already shows most of an outlier. |
| One site tightens a packed tensor's bound, and hides that the largest site overflows. That sum is lost, and the retry cuts nobody. | 1.000000 against 0.63, for a site that is only twice the others. Only a spot check finds the forger. | Holding the bounds after every opened sum would cut honest sites in ordinary retries. An inquest on every fall of a tensor's bound would work, and its cost is not measured. **This is the one most worth mending.** |
| Among four sites, one overstates its size after a restore. | The runs no longer count as alike: 1.000000 against 0.999. | The gain is nil, and the rule exists so that a run that diverged does not spoil the next. |
| A trainer takes its difference in float16, and adds it to the float32 weights. | 69% of the update was read among 50 sites, with no warning. | The noise looks for a format in the new values. A search for any grid in the update would be a new mechanism, with false alarms that cost accuracy. |
| A float32 trainer has a bfloat16 file. | The noise made a slow update 28 times as large. The documents had said that it follows the trainer's format. | Less noise would expose a half-precision trainer whose values miss their format in any way. A float32 file avoids it. |
| One hostile trainer stands beside an honest outlier. | 5 repeats in 60 versions. | It looks like a second honest outlier. The design's review knew this, and the documents had left it out. |
| A site claims a huge weight, and drops out of round 1. | The step was off by 2.8e-2 at a weight of 2^32 - 1 beside seven of 100, and by 6.6e-7 at 100,000. | A sensible `max_samples` prevents it. |
| Only an outlier moves a packed tensor. | That tensor was off by 2.8e-3. | An outlier with a say in the packing could double everyone's uploads. |

## What held

- **No sum wrapped.** We tried 32,767 sites that all sent the same update at its limit, with weights from 1 to 2^32 - 1, limits from 1e-30 to 9e29, one word and two, and a counter at 2^24.
- **Subnormal updates** made no garbage and no runaway step under the least bounds that a lying coordinator can name, in each kind of clipping.

For the following we read the code and the tests that were there, found no opening, and so have no exploit of our own:

- **Values that are not finite** are refused before anything is encoded, and the saved version is held within its format's range.
- **Fixed integer tensors** have a scale of zero, so no word can move them. The optimizer copies their bytes, also beyond 2^53.
- **No honest site is convicted.** Its bound in an inquest follows from the same calibration and cohort as its words.
- **Repeats end.** Each repeat for growth lifts the bound by at least eight classes, and two words cannot fail.

## A wrong guess

We expected the faults in the arithmetic of overflow, since no reference covers it. None was there. The worst one was in a sentence that sounded obvious: that sums of squares are "as secret as the update".
A test even had the very update that breaks it, and asserted that it needs no warning.
