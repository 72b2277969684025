# Plans that are fitted to the cohort, and a round that only measures

[The specification](../spec/turning.md#fitting-the-plan-to-the-cohort) has the rule, and [`absences.rs`](../crates/core/encoding/src/turning/absences.rs) the code.

## The problem

In [`sites300_100m`](where-the-time-goes.md#100m-parameters-the-goal-is-missed), four of five attempts with narrow words were misfits. That run's record has each attempt's counted sites, and shows why.
Two giants have a quarter of all weight. Sites of like weight share a team, so the two came and went together.

| Attempt | The giants | Counted weight | Norm of the counted weights | Ended as |
|---|---|--:|--:|---|
| Version 1, samples | Absent | 0.52 | 0.050 | Measured |
| Shown levels | Counted | 0.76 | 0.201 | Misfit |
| Forecast | Counted | 0.76 | 0.202 | Saved |
| Version 2, forecast | Absent | 0.48 | 0.053 | Misfit |
| Shown levels | Counted | 0.78 | 0.201 | Misfit |
| Forecast | Absent | 0.52 | 0.058 | Misfit |
| Wide | Counted | 0.81 | 0.203 | Saved |

Both figures are shares of the cohort's weight. **Every change of the giants was a misfit, and nothing else was.** What the sites' updates share adds up with the counted weight, and the rest with the norm. The sparse embedding has next to nothing shared, so by count its sum changed threefold.
Each plan was made for the attempt before it. We had guessed a change of under twofold, and had blamed the 23% of room in shown levels. But forecasts missed too, and in both directions, so more room above would not have done.

## The options

| Option | Verdict |
|---|---|
| More room for every study | Not built. Two bits at each end would miss the goals of 18 and 12 bits where nobody is absent. |
| Scale the levels by the counted weights | Not possible. The plan is bound into the masks before anyone knows who will be counted. |
| Room in the plan that follows a sum with absences, as in release 0.5.0 | Not built. The last sum does not show a giant that was offline and is in the next cohort. |
| **Fit the plan when the cohort forms** | Chosen. The ledger then has all weights, and remembers how many were absent lately. No message changes, and sites need not know the rule. |

The fitted plan holds the whole cohort's sum, and is fine enough for a sum without the heaviest teams whose joint absence has a chance of 2%. That is about where a bit, at 5% of an upload, costs what it saves.
It counts on a part of a forecast's own room, and on what rounding the width up has gained. By count, each of those saves up to a bit.

Weights do not explain everything, since one site's updates may be far larger than the others'. So a second misfit gives the last narrow attempt four more bits at each end, and later versions two and then one.
The wide attempt was not taken by mistake, since a training has only four seals. But it came after a third attempt that had hardly more room than the second.

## The figures

[`what_absences_cost`](../crates/core/encoding/tests/encoder/absences.rs) plays 30 studies of eight versions with the real encoder, and draws new absences for every attempt. One tensor is mostly shared, and the other not at all. Weights are log-normal, and the giants' are shares of all the others'.
A cell has the repeats, the wide attempts, and the bits of all attempts for a version. We changed one constant after seeing these worlds, which is the last attempt's room.

| Sites | Giants | Absences | Before | Fitted |
|--:|---|---|---|---|
| 60 | 0.5, 0.2 | None | 1, 0, 18.7 | 1, 0, 18.7 |
| 60 | 0.5, 0.2 | 27% of teams drop out | 93, 11, 28.5 | 0, 0, 21.1 |
| 300 | 0.24, 0.1 | The same, in ten studies | 28, 3, 30.5 | 1, 0, 22.6 |
| 60 | 0.5, 0.2 | 27% of teams are offline | 62, 7, 25.0 | 2, 0, 19.3 |
| 60 | 0.5, 0.2 | 15% are offline, and 15% drop out | 95, 7, 28.0 | 1, 0, 20.7 |
| 60 | 0.5, 0.2 | 27% drop out, and steps swing 1.4-fold each way | 85, 8, 28.4 | 2, 0, 21.9 |
| 60 | 0.5, 0.2 | The same, threefold each way | 52, 3, 26.7 | 13, 0, 24.7 |
| 60 | 3 | 10% of sites drop out | 52, 3, 23.6 | 0, 0, 22.9 |
| 12 | 1, 0.5 | 5% of sites | 9, 0, 18.3 | 2, 0, **18.7** |
| 12 | None | 15% of teams | 15, 0, 18.9 | 6, 0, **19.0** |
| 60 | None | 5% of sites | 1, 0, 18.8 | 1, 0, **19.4** |
| 60 | None | 40% of teams | 35, 1, 22.8 | 0, 0, 20.3 |
| 18 | None | 27% of teams, and one site's updates are 100 times larger | 86, 11, 28.4 | 51, 0, 27.0 |

**Studies with few absences pay up to 0.6 bits.** With two bits for the last attempt in place of four, the last world still went wide once in 96 versions of other seeds. We did not measure the other parts alone.
These models are tiny, so after a miss they take [cheap room](turning.md#waiting-for-samples-is-not-cheap) where a large one would wait for samples. That is in both columns, and most in the rows that swing.

What is left is [a known issue](bugs/needless-repeats.md): a study's first dropouts are not foreseen, and neither is a site that is unlike its weight.

## A round that only measures is no abort

A large model's first round sends only samples. It ended with `recalibrated` and `aborted`, so nodes warned of it, `aborts_total` counted it, and `status` called its time lost, although the sites had trained in it.

| Option | Verdict |
|---|---|
| Keep the lines, and have each reader excuse them | That was the state before. Three of our own tools had such an excuse, and users' programs would have needed one. |
| Send wide words in place of samples | It triples the first upload. At full size that took 290 s, against 64 for the second attempt. |
| Open the samples and then the words within one round | Not built. The plan would have to change under masks that are already bound to it, which needs a new review of leaks. |
| **End it with a line of its own** | Chosen. |

The line is `measured`. The ledger ends the round just as before, so its sum counts as opened, fixes the bound and takes one of the training's four seals. `audit verify` demands the `opened` line above it.
