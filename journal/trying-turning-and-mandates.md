# Trying turned pieces, shared memory and mandates from outside

The tester is a language model that wrote none of this code. It had the manual, the specifications and the source. It read the authors' journal only after its runs, to see what was known.
It ran about forty studies with real processes, of 3 to 9 sites and up to 6.7M values. The programs were release builds of "encoding: part the modules' cycles, and forecast the second version", or for the earlier runs and the simulator, of the branch half an hour before.

## The steps

Each tensor's step was compared with the weighted mean in float64, through an optimizer with exact means. The format noise was taken off the error first, so the check says little about float16 and bfloat16, where that noise is larger than `precision`.

| Updates | The worst error over `precision` |
|---|---|
| Spikes, Cauchy values, constants, alternating signs, sparse and faint rows, rows of eight orders of magnitude, idle pieces, one moving site | 0.58 |
| Sizes from 1e-20 to the limit, and sites that cancel to a thousandth, or to 1e-12 in float64 | 0.82 |
| Sizes that grow 30-fold, shrink 8-fold or swing between versions, and a block that moves through a tensor | 0.85 |
| 1,300 short tensors of odd lengths, over ten orders of magnitude | 0.93 |
| `precision` of 0.3 and of 0.00001 | 0.68 and 0.89 |
| Weights from 1 to 20,000 with the heaviest dropping out, fixed clipping, and a team lost between attempts | 0.81 |
| FedAdam and FedYogi with a `tau` of 1e-6, FedAvgM, Nesterov | 0.41 |
| Twenty kills of the leader, just after uploads, with and without an optimizer | 0.81 |

Steps of 1e-33 and less missed the precision in some versions, and each such tensor was named as unresolved. Up to 2% of idle rows of 48 values moved, and about 0.2% of those with 100.
No honest site was convicted or suspended, and no misfit, failed check or leader's death called a trainer again. A build from before "encoding: hand on an idle piece in runs that a step can hold" stalled on a model with a long idle piece, and the later one did not.

Four things go less far than a short statement of the promises suggests. The documents now say the first three, and already said the last:

- **A mean that cancels the momentum** missed the precision 11-fold when the velocity fell about 1,300-fold. So the limit was near a 110-fold fall, where the specification said 250. The manual's list of exceptions lacked it.
- **Sites that cancel to a millionth** left an error of 4.6% of the step. The weights' format noise can be at most three quarters of that, and the rest has the size of the turned values' rounding to float32. The list lacked that too.
- **Sites that cancel to a thousandth** caused a `failed_check` with ring rows, although the sum fitted. So the log shows something that the sums do not, which the threat model did not say.
- **A site that restarts between attempts** has lost its update. If the round needs it, all sites train again, as the protocol's page says.

In the simulator, a false size report and a boost behind honest commitments each cost two attempts and were convicted, and a boosted update was left out. Those cheats are the authors' own, and no new one was written. Nothing here looked into the nodes' memory, or played a lying coordinator.

## Shared memory

Trainers kept slices, memory views and forks of earlier tasks' arrays for six versions of a 20 MB model, and none changed. One trainer wrote over its slots after it had sent them, tried to shrink the file, and sent repeated pieces, wrong numbers and a short message.
Its site either sent the true update or withdrew, and the agent lived.

## Mandates

The tutorial ran from its page alone, on other ports, in about 75 seconds. Rounds, quorum, readers, the least training time, privacy, expiry and revocation held against starts, revisions and amendments. Two things did not, and both are mended:

- **A table in `max_abs_update` escaped a mandate's `clip_norm`.** A tensor's own limit rescales the norm, so a lead saved a step of 25 times the clip. She could have narrowed the clip as well, and subtracted two studies. With a numeric clip, the limit must now be one number.
  Under `"outliers"` tables stay, since running statistics need them, and the manual counts them among the things that a mandate does not prevent.
- **The lead `lena` could guess and take the names of `lena-maria`'s studies,** since both begin with `lena-`. The root's command now refuses a lead's name with a hyphen.
