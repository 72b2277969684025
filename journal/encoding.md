# The encoding: one word for each parameter, and no calibration round

## The problem

Thirty-two bits must keep the sum from wrapping, keep every tensor's mean within 1e-3, and keep the heaviest site's norm
near 2^27 so that garbage can be told from an update. An aborted round costs a whole round of training, so a study should not
begin with one, and drift should not cause one. `docs/encoding.md` has the result.

All figures are from one 32-core machine that was busy with other builds. Unless another command is given, they come from
`cargo test -p wardround-secagg --test encoding`, which plays studies with lognormal weights and two giants against a float64 mean.

## What was tried

**Start wide, and judge afterwards.** The first round uses only the signed limit. The control words tell the coordinator how much
rounding went into the sum, so it can bound the error without knowing the true mean. At 20M parameters the first round's error was
3.1e-5 with 300 sites and 1.1e-4 with 3,000, so a calibration round would have been wasted. The price is that the first round's norm
bound is empty. To catch noise anyway, honest sums use only three quarters of the ring, which costs 0.4 bits.

Each of these was removed in turn to see whether it earns its place:

| Without | What happened |
|---|---|
| Dithered rounding | 2,000 sites with equal weights and updates round alike. A step was saved as good with an error of 1.6e-3. |
| Low limbs for small tensors | Four claims fail. A heavy-tailed scalar was clipped, for an error of 1.7e-2, and ordinary studies abort. |
| The density word (every element taken to be rounded) | Steady drift aborts. The rounding error of a sparse tensor is overestimated. |

The first test of dither still passed without it, as its one value happened to round well. It now tries six values.

**A wrong guess: that the counted share of the weight is steady.** The scale is fixed before anyone drops, and at first it assumed
last round's share. Where two giants hold most of the weight, that share swings from under 5% to 99%. The scale now assumes that no more
than `(1 - heaviest share)^3` is counted. With `-- --ignored --nocapture over_many`:

| Enrolled (half are counted) | Versions | Aborts before | Aborts after | Worst error after |
|---|---|---|---|---|
| 8 | 2,000 | 183 | 5 | 2.5e-1 (see below) |
| 32 | 2,000 | 61 | 0 | 2.1e-4 |
| 80 | 2,000 | 0 | 0 | 1.6e-4 |
| 400 | 600 | 0 | 0 | 2.0e-4 |
| 4,000 | 60 | 0 | 0 | 1.2e-4 |

**Full size**, with `--release -- --ignored --nocapture --test-threads 1 stay_accurate`: the tensors of `larkspur.toml`, 200 of 300 sites counted.

| Updates, against the version before | Aborts | Worst tensor's error | Largest site norm |
|---|---|---|---|
| first round | 0 | 3.1e-5 | 2^29.7 |
| the same, twice | 0 | 2.2e-4, 2.4e-4 | 2^24.3, 2^23.2 |
| halved | 0 | 2.9e-4 | 2^25.0 |
| doubled | 0 | 1.0e-4 | 2^25.6 |
| times 1e-5, then the same | 1, 0 | 6.0e-5, 2.8e-4 | 2^26.9, 2^22.8 |
| times 1e5, then the same | 1, 0 | 1.1e-4, 1.2e-4 | 2^26.2, 2^25.2 |
| 2,000 of 3,000 sites, first two rounds | 0 | 1.1e-4, 1.1e-4 | 2^26.2, 2^25.3 |

**Speed** at 20M parameters, with `--release -- --ignored --nocapture time_to`. Encoding on one core took 42 to 46 ms at a load average
of 16. At a load of 34, that code took 50 to 85 ms and a version with AVX2 chosen at run time took 32 to 45 ms, so that one stays. Decoding on all
cores took 7 to 21 ms. The same flags on `-p wardround-model --test optimizers` gave 17 ms for a FedAvg step, 24 for FedAvgM, 36 for FedAdam and 47 for FedYogi.

**Score histograms** have 512 bins on a squashed logit. With 2% positives, AUROC was within 0.0015 of exact over five score distributions
(`cargo test -p wardround-model --test evaluation -- --nocapture`). Taking precision at each bin's end put AUPRC up to 0.016 low; at its middle, 0.004.

## What it does not do

- Up to `c` honest sites that are far larger than all the others look exactly like buggy ones, and are clipped and reported. That is the
  error of 0.25 above: two sites were clipped in 2,000 versions, with four sites counted.
- Bounds are loose where precision allows: 23 to 256 times the sites' size for tensors under a million elements. That keeps heavy tails
  unclipped, and gives a hostile site as much room. A tensor that has always been zero has only the signed limit.
- A sum that contradicts the reported classes by more than one site's bound is garbage. Accepting everything up to the bounds would save a
  corrupted word as a step many times the honest one. The cost is that several heavy sites can fail a round by understating their classes together.
- Hiding metrics when only one or two sites evaluate rests on the coordinator. The masks could do it, if sites that do not evaluate sent noise in
  place of zeros, but then one such site would take away everyone's metrics.
