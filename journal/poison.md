# Poison in the sepsis example

## The problem

An independent review took the sepsis model's AUROC from 0.84 to 0.50 with one hostile trainer, and to 0.49 with two when weights were capped.
`examples/sepsis/poison.py` repeats such attacks on the real system. Its trainers scale their updates to stay within `max_abs_update`, since an attack that is withdrawn proves nothing.

## A cap alone is not enough

`poison.py FOLDER results --sites 30 --rounds 40 --max-samples 15000 --clip-norm outliers`, on the 36,302 real stays, once, before `"median"` existed:

| Run | AUROC |
|---|---|
| The plain mean, no attacker | 0.836 |
| The cap, no attacker | 0.836 |
| Flipped signs | 0.831 |
| Flipped labels | 0.801 |
| Flipped and multiplied by 20 | 0.531 |

No update was clipped in any of them.

## Choosing the cap for `"median"`

This is a NumPy replay, not the real system: 100 sites, 67 drawn for each of 80 rounds, 10 hostile ones that claim the cap, and the example's settings. Each whole update is clipped
to the median norm of the previous round's updates, hostile ones included; round 1 uses its own. The median site has 9,478 records, and a quarter have under 5,445.
A cell is the worst of three seeds. The plain mean scored 0.845 to 0.847.

| `max_samples` | Median | Loss to the plain mean, no attacker | Flipped signs | Flipped labels | Boosted |
|---|---|---|---|---|---|
| 10,000 | exact | 0.0029 | 0.832 | 0.840 | 0.830 |
| 5,000 | exact | 0.0030 | 0.833 | 0.840 | 0.832 |
| 2,500 | exact | 0.0029 | 0.834 | 0.841 | 0.834 |
| 10,000 | rounded up to a half octave | 0.0032 | 0.832 | 0.839 | 0.829 |
| 5,000 | rounded up to a half octave | 0.0026 | 0.833 | 0.840 | 0.832 |
| 2,500 | rounded up to a half octave | 0.0023 | 0.836 | 0.840 | 0.834 |

Every row meets both targets, so the example's other settings stay as they were. We chose 5,000. Its worst attack does a little better than with the median site's count, and it still lets
the smallest quarter of the sites weigh less. The median norm ended near 0.33, and no honest weight moved by more than 0.18 in a round. These runs were scored on the held-out tenth, as the experiment is.

## On the real system

`python examples/sepsis/poison.py FOLDER results` ran once for each row on commit `5ceb537`, with the real stays, 100 sites and 80 rounds.

| Run | AUROC | Share of the counted updates that were hostile |
|---|---|---|
| The plain mean, no attacker | 0.8441 | |
| `"median"` and the cap, no attacker | 0.8451 | |
| Flipped signs | 0.8441 | 10.0% |
| Flipped labels | 0.8413 | 10.1% |
| Flipped and multiplied by 20 | 0.8417 | 9.8% |

Both targets are met: 0.81 or more under each attack, and a cost of at most 0.005 without one. Each run with `"median"` repeated its first round, which measures the median, and lost no other.
The attacks did less harm than in the replay above, and we have not looked into why. These attackers do not adapt to the defence.
