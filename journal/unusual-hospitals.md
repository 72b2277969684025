# Hospitals that differ: measuring the result, and showing it

[One bound on the whole update](one-bound.md) replaced a bound for each tensor, because honest hospitals that differ were clipped or made to train again.
This entry has the check of that on real processes, and says how people now see what the encoding does. All "now" figures are from the encoding of commit `336e0ec`, and "before" is `7d6f251`.

## The simulator

In `scenarios/unusual_sites.toml`, twelve hospitals take turns. One alone trains a head, and three have far larger normalization statistics.

```sh
for seed in 64 65 66 67 68; do
  sed "s/^seed = .*/seed = $seed/" scenarios/unusual_sites.toml > seeded.toml
  wardround sim seeded.toml --report "report-$seed.json"
done
```

| For 30 versions | Before | Now, in each of the five seeds |
|---|---|---|
| `aborted_rounds` | 15 | 0 |
| `clipped_versions` | 14 | 0 |

The largest error of any tensor was 7.3e-5. `make test` runs the first seed.

## Real PyTorch training

We ran again the studies in which an independent review had found the fault. Its program starts `wardround dev`, with an agent and a PyTorch trainer for each site, and then repeats the study as plain federated averaging (FedAvg) over the same sites in each version.
That program is not part of this repository, so the table gives the arguments to its `study.py`. A small study of the same kind is: `make pytest/cluster` has `test_a_hospital_that_alone_trains_a_head_is_not_clipped_and_costs_no_round`.

`Tasks` classifies handwritten digits with AdamW, and only one site has labels for each head but the first. `Icu` predicts sepsis from real records, and one site has nearly all of them.
The target was to come within 0.02 of FedAvg, with no repeated round. Each row is one run. No site was clipped as an outlier in any of them.

| Study | Versions | Rounds before | Rounds now | Score before | Score now | FedAvg |
|---|---|---|---|---|---|---|
| `Tasks seed=0`: the second task's accuracy | 30 | | 30 | 0.26 | 0.582 | 0.582 |
| `Tasks seed=1` | 30 | | 30 | 0.12 | 0.490 | 0.490 |
| `Tasks seed=2` | 30 | | 30 | 0.25 | 0.500 | 0.500 |
| `Tasks epochs=3 rounds=40` | 40 | | 40 | 0.80 | 0.920 | 0.920 |
| `Tasks lr=0.003 epochs=3 sites=8 invite=5 tasks=9`: the task that differs most | 30 | 106 | 30 | | 0.915 | 0.910 |
| `Tasks lr=0.003 epochs=3 sites=8 invite=5 tasks=2 clip=none` | 30 | 55 | 30 | | 0.863 | 0.868 |
| `Tasks lr=0.003 epochs=3 sites=20 quorum=16 tasks=21 rounds=25` | 25 | 36 | 25 | | **0.433** | **0.407** |
| `Icu sizes=[6000,1,1] sites=3 steps=20 width=1024 rounds=6 opt=adam lr=0.0003`: AUROC | 6 | | 6 | 0.600 | 0.643 | 0.643 |
| `Icu sizes=[6000,6,6,6] sites=4 batch=256 lr=0.05 rounds=10` | 10 | | 10 | 0.746 | 0.760 | 0.760 |

**One of the 21 tasks in the study of 20 sites is 0.026 from FedAvg,** on the better side. The other twenty are within 0.005. That is the training's own sensitivity, since every saved step was within 1e-6 of the plain mean:
two runs of FedAvg alone, with each step disturbed at random by 1e-6 of itself, gave that task 0.442 and 0.435, against 0.407 undisturbed. In all nine studies, no tensor's step was off by more than 8.6e-5 beyond the rounding of the model's file.

**Median clipping still costs such a hospital.** `Tasks clip=median` gave the second task 0.430, against 0.20 before and 0.582 for FedAvg. The head's owner has a longer update than the median site, so it is scaled down, to as little as half.
That is what the setting asks for, and the data scientist's guide now says so.

## Showing it

The fault went unseen because a clipped hospital left only a count in the audit log and an informational line in its own log.

- **The ledger keeps the totals**, in `EncodingStatus`: the sites clipped in the last version, the versions that clipped anyone, the last repeat with its cause, and the length of the uploads with its reason. Counting audit lines in each node's memory would have been less state, but `status` would then forget at every restart.
- **`status` and the dashboard show the same three sentences**, which one function makes. The metrics have the same numbers.
- **One clipped version raises no alert**, since stopping one bad update is the bound's job. Three of the last ten do. Doubled uploads raise one after an hour, and never for a small model, which always has them.
- **Only the hospital's own log says that it was the one**, as a warning. The coordinator never learns that.

`python/tests/test_dashboard.py` has one study with a broken trainer, a head that is first trained late, and a trainer that sends signs. It checks all four places.

Reading the first output found what that test had not. The dashboard said "because a round was repeated because", and an outlier's log had a second warning, which spoke of a repeat that would not come.

## What we got wrong

We expected only signs and single steps to have few distinct values. In a trial on nine real workloads, an ordinary transformer under Adam had them too, in its embedding:
a rare row is touched by one batch of the round, and Adam then moves all its values by the same amount. The agent therefore warns once, and not in every round, and the threat model names the case.
