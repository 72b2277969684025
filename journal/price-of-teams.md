# What teams cost, on real processes

[Teams](teams.md) were chosen from a model of dropouts. `bench/teams.py` checks that model with three real nodes, and a real agent and trainer for each site.

```sh
python bench/teams.py --sites 3 5 12 30 300
python bench/teams.py --sites 3 5 12 --reject
```

The sites train a logistic regression of 16 weights for 40 versions. Their sizes differ up to eightfold, and each has its own population and its own effects. All are invited, and the quorum is half of them, or three.
In each round a site declines its task with a chance of a tenth. Both studies of a pair have the same draws for each site and round number.

A round has *waited* if it was aborted for want of sites. *Updates* are those of the sites that did not decline, in the rounds that were saved. The loss is the log loss on new records of all sites, and starts at 0.693.

| Sites | Quorum | Teams | Rounds | Waited | Updates | Left out | Loss |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 | 3 | 1 | 51 | 11 (22%) | 120 | 0 | 0.5232 |
| 3 | 3 | of one | 51 | 11 (22%) | 120 | 0 | 0.5232 |
| 5 | 3 | 1 | 56 | 16 (29%) | 200 | 0 | 0.5384 |
| 5 | 3 | of one | 41 | 1 (2%) | 186 | 0 | 0.5383 |
| 12 | 6 | 4 | 40 | 0 | 440 | 68 (15%) | 0.5158 |
| 12 | 6 | of one | 40 | 0 | 440 | 0 | 0.5152 |
| 30 | 15 | 10 | 42 | 2 (5%) | 1,104 | 174 (16%) | 0.5298 |
| 30 | 15 | of one | 40 | 0 | 1,094 | 0 | 0.5297 |
| 300 | 150 | 100 | 40 | 0 | 10,816 | 2,011 (19%) | 0.5279 |
| 300 | 150 | of one | 40 | 0 | 10,816 | 0 | 0.5279 |

Each row is one run of an unoptimized build on a busy machine, so we give no times. The runs are from before a site kept its update for a further attempt.
The model of dropouts expects 19% left out, and 27%, 41%, 6%, 3% and under 1% of rounds that wait. Forty versions are too few to tell those from the counts above.

Teams cost at most 0.0006 of loss here. That says little of a harder task, since this model is convex and a dropout is independent of a site's records. A hospital that is often absent takes its mates' records out with it.

## Rejected models need no root

In release 0.5.0, a model that `--validate` rejected usually needed the root's waiver, if the time box had cut the trainings short: 9 of 10 times among three sites, and 6 of 10 among five.
With `--reject`, the box of two seconds cuts every training, and the check rejects every tenth model. The dropouts are as above. Nothing is signed after the charter, and each study saved its 40 versions.

| Sites | Teams | Rounds | Rejected | Waited | Left out | Loss |
|--:|--:|--:|--:|--:|--:|--:|
| 3 | 1 | 56 | 4 | 12 (21%) | 0 | 0.5267 |
| 5 | 1 | 63 | 4 | 19 (30%) | 0 | 0.5407 |
| 12 | 4 | 52 | 4 | 8 (15%) | 42 of 378 (11%) | 0.5180 |

The twelve sites waited more often than above, and had fewer updates in a round. We did not find out whether the short box on a busy machine caused that, or the resting of teams after a rejection.

## What a hospital can work out

The check that first showed the leak of a dropout was run again, with twelve sites of similar weights or five equal ones. It gives the cosine between a site's update and the best combination that another hospital can make of the versions and its own updates. The limit is 0.9.

| Nothing happens | A dropout | An idle site | One of five is away | A revocation |
|--:|--:|--:|--:|--:|
| 0.338 | 0.728 | 0.728 | 0.515 | 0.726 |

## An idle site is named

A site that withdraws as `idle` tells everyone that its update was zero. We looked for a way to hide that, and found none. A withdrawal without a cause follows the abort `some_idle`, so it says the same. To count the zeros silently would leave a team of two, and a study of one team needs the names to let a site rest.
The site withdraws only if its update is in one of the two lowest classes of size. Those do not depend on the round's bound, so a coordinator cannot use it to measure an update. `approve`, the threat model and the pages on teams and on the audit log now state the disclosure.
