# Any metric, and counts that cannot be solved for

Trainers could report only a loss and binary scores, and a data scientist who tried the project could not get accuracy or Dice. Two independent reviews had also broken the little that there was.
After 400 rounds the summed scores gave every hospital's exact number of cases. And one patched site could count itself as three, which showed everyone the figures of the only hospital that evaluated.
[The documentation](../docs/metrics.md) describes the result. The options below that have no numbers were judged on paper and not built.

## Names are signed, and not chosen by the trainer

Masks need every upload to have the same layout before anyone trains. Trainers could have hashed their names into fixed slots, but the coordinator would then not know the names,
and a hospital would not know what it sends. So the charter lists them. That also settled what to do with Flower's and FLARE's dictionaries: the listed names are sent, and no others.

## Wide whole numbers

Treating statistics as a model's update would have given them one shared scale, and a variance would be the difference of two rounded numbers. Asking for each feature's range
would ask for what the study is meant to find out. A fixed point of 224 bits needs neither, and costs 45 words for a feature. With means from 3e-20 to -4e17 side by side, means and variances were within 6e-15.
A feature whose spread was a billionth of its mean had its variance within 7e-10, which is the rounding of each site's own float64 mean.

## Noise that stays the same

The review suggested adding noise to the words. Noise that is drawn anew in each round only slows the attack. These figures are from a NumPy model of 100 sites with 5 to 99 cases, 70% of them in each round,
and noise of the same width both ways:

| Rounds | Fresh noise: counts solved, and mean error | The same draw in every round |
|---|---|---|
| 400 | 8, and 4.5 | 3, and 4.8 |
| 2,000 | 13, and 1.7 | 6, and 4.6 |
| 10,000 | 45, and 0.8 | 5, and 3.7 |

So the draw comes from the site's key and the metric's name. It does not depend on the study, or a series of runs would average it. Nor does it depend on the count, as it does in a census bureau's cell keys.
True positives and false negatives both change from round to round while their total stays, and that total would then have had fresh noise.

Noise of up to 3 in each of the 1,024 bins of scores ruined the AUROC. In the same kind of model, with 20 sites of 20 cases, its median error was 0.20. Blurring only each class's total gave 0.0013, so the agent resamples each histogram to a blurred total.

The agent cannot know what a mean measures. Blurring all means like counts would drown an error of 1e-6, and blurring none would leave a prevalence exact. It blurs those that are a whole number of their records.
That is a rule of thumb, and a share in percent escapes it.

Statistics must be accurate, and blur is the opposite. One sum cannot be solved for its parts, so a study of one round is exact.

`cargo test --workspace --test evaluation -- --nocapture` runs the attack on the real words. It solves 100 of 100 counts with `exact_metrics`, and 4 to 12 without.

## A draw for each band of counts

With one draw for all of a metric's counts, [one known count gave the others](attacking-the-newest-features.md). With a draw for each count, a count that wobbles is averaged. No rule escapes both, since two counts either share a draw or do not.
So we measured what lies between, in a NumPy model of hospitals with 5 to 99 cases. The first three columns are the share of counts that one known count gives exactly. In the last two, the cases are split into those found and those missed in each of 400 rounds,
and the figure is the mean error of their averaged total.

| Counts that share a draw | Known: 10,000 | Three times the count | A fifth more | The model finds 70% | It rises from 10% to 90% |
|---|---|---|---|---|---|
| All, as before | 97% | 81% | 84% | 4.5 | 4.5 |
| None | 6% | 6% | 6% | 1.3 | 0.7 |
| Those with the same whole square root | 5% | 5% | 34% | 3.6 | 2.2 |
| **Those in a band that spans a factor of two** | 6% | 6% | 63% | 4.3 | 2.8 |
| A factor of four | 5% | 24% | 73% | 4.4 | 3.4 |

The count that an observer knows is the number of records, and the one to hide is far below it, so a factor of two is enough. It costs little against averaging, which is the attack that needs no luck.
The bands' edges are secret, or a figure that jumps would show that its count lies at one. On the real words, a known count of 10,000 gave 958 of 1,000 counts before, and gives 62 (`cargo test --workspace --test evaluation known_count -- --nocapture`).

## Scoring a model uploads no zeros

A study with `train = false` used to upload a masked update of zeros, as long as a real one. Nothing needed it. Such a study now freezes every tensor, which takes no new mechanism, and an upload is the metrics, the check words and one histogram row.
For 500,000 parameters that is about 1,300 words in place of a million. The charter's hash of the frozen tensors then also stops a coordinator from having another model scored.

## Silent sites cover the words

Raising the least number of sites from three does nothing, because a forger can add any number. Having each site sign whether it reported would hold a forger to one vote. But it would add a field to every upload, and the node
that unmasks would still hold the lone figure. Random words from the silent sites stop both, and need no new message.

If every silent site sent them, one hospital with a broken trainer would blank the curves of 300. So each does with just the chance that the least quorum needs. At a quorum of 200 that is 7%. At a quorum of 8 it is 94%,
so a small study loses a metric that any one site leaves out. That is a real cost, which the earlier rule did not have.

## What is not done

- A site that reported no records sent zeros, so that a test which half the hospitals never run could be pooled. That exposed the lone hospital that runs some test, and [has since been changed](bugs/lone-metric.md).
- Studies with differential privacy refuse metrics. They could be noised with the update, but each would need a signed bound and a share of the clip.
- The sepsis example's published figures still use its clinical scale. Pooled statistics are an option, and gained nothing: `demo.py --data FOLDER --sites 12` reached 0.836 with and without them, in one run of each.
  They also gave FiO2, a fraction, a variance of 152, so some records must be far out of range. A study of real records should clip its features before it reports them.
