# Forecasting each tensor's unit and width

**The problem.** Release 0.3.0 sends 32 or 64 bits up and 15 down for each parameter, under rules that take 6,195 words to specify. Once uploads are proven, a wrap shows in the commitments, so words can be as narrow as the
precision allows. A prototype in Python forecast them from the last saved sums, with a headroom of 4. It assumed that a site could send its update again, which turned out to leak. A misfit now costs everyone's training.
So we wanted under 1% of real rounds repeated, and none for a tenfold change of all updates, within 23 bits up and 12 down. [The specification](../spec/encoding.md) has the rules that we chose.

## Results

The example `consortium_bits` encodes the 109M values of `scenarios/consortium.toml` at twelve sites.

| Precision | Bits up in versions 1, 2 and from 3 on | Bits down | Worst tensor's error | Repeats for a tenfold rise or fall |
|---|---|---|---|---|
| 0.001 | 32.02, 24.97, 22.97 | 9.8, and 11.0 in a tenfold fall | 8.2e-4 | 0 |
| 0.1 | 32.02, 18.19, 16.19 | 4.3, and 6.0 in a tenfold fall | 0.073 | 0 |

The margin at 0.001 is thin. The simulator's own updates gave 22.97 for the scenario's seed and four others, and 23.19 for a sixth seed. After a tenfold change, words are 4 to 5 bits wider until the history forgets it.

We also recorded the sizes of real trainings under exact averaging: the sepsis network, a small convolutional network, two transformers under SGD and Adam, ResNet-18 and MiniLM. They had 8 to 300 sites, with and without absences,
under steady, cosine, warm-up and restarting learning rates. The example `replay_sizes` plays the real rule on those, with a `max_abs_update` of 4. The second set was not used to choose any constant.
Cells give the share of repeats, and the mean bits of the forecast tensors after round 1, repeats included. The prototype's figures leave out first rounds, and ours count them.

| At a precision of 0.001 | 49 trainings, 3,075 versions | 27 more, 1,840 versions |
|---|---|---|
| The prototype, with headrooms of 4 | 0.9%, 22.3 | 1.4%, 22.4 |
| The prototype, with headrooms of 10 | 0.4%, 24.7 | 0.6%, 24.7 |
| **This rule** | **0.16%, 25.9** | **0.22%, 25.9** |
| This rule at a precision of 0.1 | 0.13%, 19.4 | 0.11%, 19.4 |

So real trainings take three bits more than the scenario does. We then multiplied or divided all updates of the steady trainings by ten, from round 4, 11 or 26 on. That repeated a round in 3 of 138 cases, each a rise that wrapped.
The replay repairs no wraps, has no outliers, and does not count further digits.

## What each part gains

Each row changes one thing, on the first set. The base here allowed a swing of 2.

| Change | Repeats of 3,075 | Bits | Repeats in 84 tenfold changes, under a limit of 100 | Consortium's bits, versions 2 to 5 |
|---|---|---|---|---|
| The base | 5 | 26.3 | 1 | 23.5 |
| **A swing of at most 1.5, which we chose** | 5 | 25.9 | 1 | 23.5 |
| No headroom for a swinging history | 10 | 25.1 | 3 | 23.5 |
| Headrooms of 4 in place of 11 | 17 | 23.5 | 65 | 20.5 |
| Headrooms of 16 | 1 | 27.3 | 0 | 24.5 |
| No more headroom for the smallest tensors | 5 | 26.3 | 2 | 23.5 |
| Units that are powers of two | 4 | 26.7 | 1 | 23.6 |
| A first round of 32 bits under any limit | 6 | 26.3 | 25, of which 24 in round 1 | 23.5 |

Headrooms of 16 would repeat the fewest rounds, but miss the 23 bits by one. They are the better choice if uploads turn out to be a small part of real rounds.

[Later we added](bugs/needless-repeats.md) allowances for absent sites, and finer units after some wraps. The replays above were not run again with those.

## Where we left the design

- **A plan holds errors and peaks, and not units and widths.** The invitation comes before the cohort, and the unit depends on the number of sites. Everyone derives both with exact arithmetic.
- **Units have four significant bits.** Powers of two cost 0.4 bits more on real trainings. With 37,000 tensors and 1.3B values, the further groups add under 2% to the rows.
- **A first round is wider under a generous limit,** as the last row above shows.
- **The upload may use 0.95 of the precision, and not 0.75.** That saves a third of a bit. With so much headroom it really uses under a tenth, and the download gets the rest.
- **Each block of the download has its own width.** That needs no pass over the whole tensor, and unused embedding rows cost next to nothing. The prototype took 12.1 bits with one width for a tensor. The step's length is no longer known in advance.
- **The ±1 of a tiny tensor is not at its largest value.** A lying coordinator could choose a coarse unit, and read where each site's largest value is. We force the value that the random rounding came nearest to raising.
- **A third coarse sum gets the finest unit that sites accept.** The floor of the second depends on the counted share, which can fall again.

## What we got wrong

- We planned the unit from the last norm alone. The verdict takes the whole tolerated error off the norm that it sees, so at coarse precisions the real headroom was below ten, and a tenfold fall was repeated.
- We expected no honest study to wait. The property test found one that did. A sum that clipped an outlier was too coarse, and in the retry the fixed bound clipped unfairly. That is [a known bug](bugs/fixed-bounds-wait.md),
  but every misfit after an opening is now a way into it. The test's root ends such waits, and the test counts them. A run of 32,000 more versions, with jumps of up to 100,000 times, had one.
- We removed twelve safeguards in turn, and two removals failed no test. Both fill the last digits under a fine unit. The test looked for gaps at powers of two, and our units are not such. It now has a companion that looks at the noise's own grid.

## What remains

- **A hostile site that waits for the level to fall can have one version in 17 repeated.** One that attacks whenever it can gets at most 8 wraps or 18 coarse sums in 200 versions in the tests, but keeps the words wide.
- **The floor is costly for a tensor with a weight of zero.** In float32 it takes about four further digits of 64 bits each. A version's second coarse sum sends every tensor there that is not [spared](bugs/repeats-on-purpose.md#with-false-move-marks).
- **Sites that all submit the same weights do not always get them back bit for bit.** Of 1,000 weights, 14 were off in float32, by at most 7e-9, and 247 in float64, by at most 2e-16. The difference from the old weights is rounded,
  and so is the weighting, and the format noise is up to half a step. Exact agreement probably needs a step of its own in the protocol.
- Named sums have no noise, since whole numbers must be exact. If one site's value is far smaller than the others' and all are float32 numbers, the sum's last digits are that site's.
