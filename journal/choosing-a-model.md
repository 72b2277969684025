# Choosing a model, and validating it at one hospital

A clinical scientist who tried 0.3.0 could not get the best version, because the last was never scored and nothing ranked the others. There was no patience, no Nesterov momentum and no schedule for the server's rate.
Validating at a held-out hospital took six hospitals, although a sum to which the others added zero could publish one hospital's figure without its consent.

## The schedule

| Option | Outcome |
|---|---|
| A field of `Optimizer` | Rejected. That type is in the bytes which old roots signed. Nesterov is a new last variant for the same reason. |
| A position in the optimizer's state | Rejected. Plain averaging has no state, and going back drops it. |
| A charter term, and a function of the version's step | Chosen. A new leader or a backup has nothing to lose. |

Going back does not rewind the schedule, because it does not rewind the count that ends the study. The cosine comes from `libm`, since replicas must make the same bytes.
A rate of 0 is refused. The model would stand still, and the next round would open another sum on it outside the retry rule.

Nesterov's step holds this round's rounding error `1 + m` times, and that of `k` rounds ago `m^(k+1)` times, so it has its own sensitivity in the precision check.
With 20 sites, a million parameters, a cosine schedule and six killed leaders, each of eight steps was within 4.0e-4 of PyTorch's in float64, at a precision of 1e-3.

## The scoring round

| Option | Outcome |
|---|---|
| A second study with `train = false` | It works already, but needs another signature, approval and agent at each hospital. |
| An ordinary round of zero updates | Rejected on reading the code. It uploads and proves a whole model, and one site that moves would abort every attempt as `too_few_moved`. |
| A round whose format has no tensors | Chosen. In the test's study an upload takes 35 kB in place of 5.4 MB, and the state machine has nowhere to put an update. |

It must be asked for, because a script for 0.3.0 may count its tasks or index a list by `task.step`. A trainer that ignores `task.scoring` trains in vain, and its local tensors are not stored.
A study with noise refuses it, since its epsilon covers no metrics.

The retry rule records a scoring round's sum like any other, because two evaluations of one model can be subtracted too. The rule on shared models passes over it, or no later study could start from the last version.

The first version failed 10 of 20 simulated seeds, although every test on real processes passed. The node opened the optimizer's state against a model with no tensors, and aborted the round as garbage. None of those tests had both momentum and scoring. After the fix, those 20 seeds and 200 more passed.

## Patience

A target only pauses a study, because [any site can falsify a figure](bugs/false-metrics.md). Patience ends it, since that is its purpose, so the root must sign it and `approve` names the risk.
An amendment starts the study again with fresh patience. Otherwise one false record would end it again and again. A round without the figure does not count, because the AUROC is often withheld in the first versions.

The ledger keeps each version that was the best in its time. Going back can then drop a best that may be poisoned, and name the one before it.

The blur resamples the scores in each round. At one site of 300 records, the AUROC of neighbouring versions differed by up to 0.01, while the loss followed a smooth curve. The loss is the better figure for so few records.

## A hospital's own figures

| Option | Outcome |
|---|---|
| A signed message in the clear | Rejected for now. Nobody could falsify it, but it needs a command of its own, and would put small counts into the Raft log. |
| The site is also in the pooled figure | Rejected. Subtraction would give the others' small cells, and could leave only two sites. |
| A slot of its own in the masked row, and zeros in the pooled one | Chosen. No message changes, and the figures cover disjoint records. Each slot adds 21 kB to every upload, so 16 make it 364 kB. |

Counting the pooled sites at the node would not do, since the node may lie. So every agent checks that the least quorum leaves `colluders + 2` sites that are not shown, and a silent site covers a metric as if the shown ones were absent.

We built no role for a site that evaluates every version and never trains. It would count towards the quorum and the retry rule while hiding nobody, so both would have to change. A trainer can submit no change with `samples=1`, and the rule on too few movers then applies.

## Changed tests

None was loosened. The ledger's rig encodes an empty update in a scoring round, and the simulation's count of acceptances also ends at a `scored` line. Only seeds from one to two million can score, so the pinned seeds keep their plans.

**A second reader** read the simulation's changes, and agrees. A `scored` line is held to the same count as a `saved` one.
