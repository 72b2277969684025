# What the attacks on privacy measured

[The threat model](../docs/threat-model.md) and [the page on differential privacy](../docs/privacy.md) state the limits. These are the measurements behind them, most of them from before release 0.3.0.

## The last digits of one sum

The weights in the sum are public, and an update is a whole number of steps of the trainer's number format. A coordinator can choose a round in which all sites but one weigh exactly `max_samples`.
In an exact sum, those sites' parts are all multiples of that number, so the remainder after dividing by it comes from the one other site alone. So each site adds secret noise of half a step to every value that it moved, in the coarsest format that its new values fill: [the encoding](../spec/encoding.md) has the rule.
Equal weights would be no cure, since a coordinator that lies can pick a bound that clips only its victim.

An independent review measured what is left, and [its readers gave the same figures on the real encoder](one-bound.md#digits). It used real PyTorch training and one sum of about 200 sites. Each figure is the cosine of the coordinator's estimate with the victim's update.

| Trainer | From the mean alone | Without the noise | With it |
|---|---|---|---|
| bfloat16, also if the file is float32 | 0.22 | 0.85 | 0.22 |
| bfloat16, equal weights, the victim alone clipped | 0.07 | 0.87 | 0.11 |
| float32, one step of a fresh Adam | 0.16 | 0.98 | **0.98** |

The review read all of a victim's signs among 200 sites, even from a mean that was off by 1e-3. A test read 69% of an update whose difference was taken in float16, among 50 sites.
In slow bfloat16 training the review read 15% of the values that a victim moved among 5 sites, and 0.2% among 200. An unclipped outlier had a cosine of 0.71 with a sum of 200 sites.

## Several sums

One ordinary dropout gave a site's update with a cosine of 0.9997, on real processes with 12 sites and a trainer that takes small steps. With a tiny server learning rate and a large batch, two versions gave 0.97, which is why the root signs the learning rates.

No site's unmasked update is sent or stored. But each round counts a different set of sites, and a hospital's update changes only slowly, so the sums form a system of equations that can be solved approximately.
Nobody has to break the protocol for this. An independent review measured it in a NumPy simulation of the round loop, not with our binaries: 400 synthetic hospitals, the sepsis example's small model and trainer, FedAvgM, 300 sites
invited by turns, and 10% dropping out. The observer used least squares on the versions, the counted sets and the weights. A cosine of 1 is the update's exact direction, and the plain mean of all sites scores 0.00.

| Rounds, at ten minutes each | Cosine with a hospital's average update: median | For the largest tenth of hospitals | At best | Estimates matched to the right hospital |
|---|---|---|---|---|
| 600 (four days) | 0.24 | 0.53 | 0.71 | 195 of 400 |
| 1,000 (a week) | 0.45 | 0.79 | 0.92 | 330 |
| 2,000 (two weeks) | 0.66 | 0.92 | 0.97 | 384 |

## An operator

Each figure is from one run on real processes with 12 sites. It is the cosine of the estimate with the update of the largest site. The logistic trainer takes ten small steps on all its records. The sepsis example draws new batches in each round.

| What the operator does | Needs the root | Logistic trainer | Sepsis example |
|---|---|---|---|
| Nothing: it reads one step | no | 0.82 | 0.24 |
| Revokes the site between two consecutive steps | no | 0.9999 | 0.43, and 0.47 from seven steps on each side |
| Shortens the time box between two consecutive steps, which cuts only the slowest site short | yes, as a range in the charter | 0.9997 | not measured |
| Restores a version, and shortens the time box | yes | 0.999999 | not measured |
| Restores a version again and again, and revokes the site and the two lightest | yes, each time | not recorded | 0.92 from seven steps on each side |

The last two rows are from an independent review, which needed only an operator's kit for them. The root now signs every restore, so an operator cannot get two steps from the same model by itself.

## Counts in the metrics

| In a test of 100 sites with 5 to 99 cases each, and 400 rounds | Counts that the attack got right | Its mean error |
|---|---|---|
| With `exact_metrics = true` | 100 | 0 |
| By default, from the scores, a sum, a histogram or a mean | 4 to 12, as by chance | 4 to 5 cases |

The blur has no bias, and is a little smaller than the sampling error of a large count. With 100 sites of 1,000 records it moved the AUROC by at most 0.0011.

A known count that was a fifth larger gave 66% of the blurred counts exactly. One that was twice as large or more gave 6 to 8%, as by chance.
In a census of the sepsis example's 36,302 real stays at four sites, with 76 features of 200 bins, every mean and variance was shown, and the bins that were shown held 86% of the values.

## With differential privacy

[`private_attacks.py`](../examples/sepsis/private_attacks.py) attacks 400 hospitals with real records, with the hospital as the unit. The first and the last attack spend the whole budget on one sum of real agents, and the second is a replay.
A hospital is *matched* if the attacker's estimate is nearer to its true update than to any other's. The patient test asks whether a given septic stay was at that hospital, and a guess has an AUC of 0.5.

| Attack | No noise | Epsilon 8 |
|---|---|---|
| Subtract all other hospitals' updates from a sum | 400 matched, patient AUC 0.96 | 21 and 38 matched in two runs, patient AUC 0.51 to 0.55 |
| Solve 3,000 sums for each hospital's update | 400 matched, patient AUC 0.96 | 6 matched, patient AUC 0.53 |
| Read records from the sum of a crafted model | 11 records read | None read |

Epsilon 8 is not a strong guarantee against an attacker who already holds all 400 updates and only has to say whose is whose. It allows about 34 matches on average, where guessing gives one.

In [`private_slow_model.py`](../examples/sepsis/private_slow_model.py) that patient moves the hospital's sum by 2 to 5 clips in place of one, which would turn an epsilon of 3 into 8 to 18. There are two ways to slow a trainer, and the package has a defence for each:
Subnormal numbers made the processor 11 times slower. With those treated as zero, some inputs still made `torch.tanh` 9 times and `torch.exp` over 100 times slower, and a whole gradient 3 to 4 times.
The fork for each patient that prevents this took 2 ms with NumPy, 17 ms with PyTorch, and 42 ms with 2 GB of records in memory.

These are AUROCs of the sepsis study with 100 sites and the patient as the unit, on real nodes. Without poison it reached 0.822 to 0.824. [The journal](bugs/poison-in-noise.md) has each run.

| The poison is | 1 site | 15 sites |
|---|---|---|
| Pledged as noise | 0.823 | 0.823 to 0.824 |
| Sent as the update, within its bound | 0.813 to 0.823 | **0.19** |

There `max_samples` was a tenth of a typical site's patients. In a replay with all of them, one hostile trainer took the AUROC to 0.672.
