# A second sweep, and stricter checks

This follows [the first sweep](sweeps-after-the-fixes.md), again on five cores of a machine with a load of 80 to 600. The target was 30,000 seeds and 300 worlds on the final code. **We played 1,180 seeds and 301 worlds, nearly all on an earlier commit.**

## Seeds and worlds

| Code | Seeds of `wardround-dst` | Ran | Failed |
|---|---|---|---|
| `e87f86a5`, release build | 500000 to 500299, 1000500000 to 1000500099, and 200 from each of 1500000, 2000200000 and 2000300000 | 1,000 | none |
| `8db570e5`, with the stricter checks | 3000001000 to 3000001099 | 100 | none |
| `13f18ece` | 520000 to 520049, and 2000400000 to 2000400029 | 80 | none |

A short seed takes 2 core-seconds in a release build and 2.6 in a test build, and an operated one about twice that. So the target takes about 25 core-hours.

At `e87f86a5`, `wardround sim --any` passed 294 of the worlds 200000 to 200074, 200200 to 200284, 200400 to 200441, 200600 to 200649 and 200800 to 200848.

| World | Why it did not pass |
|---|---|
| 200640 | [A bug in the product](bugs/false-proof-counted-once.md), which is fixed |
| 200008, 200208, 200236 | [The open stall on few values](bugs/few-values-stall.md), as in the older 182048 |
| 200022 | A region stayed offline until the attempt ended, and the wait for it used up the run's time. |
| 200043 | A simulated cheat offered its upload to one aggregator, and never asked a replica. It had half of the weight, and we infer that the round was still waiting for it. The simulator is not mended. |
| 200044 | A delay that began after some uploads found none to delay, as in 182164 and 191020. |

Of the older worlds, 180066, 182213, 182289 and 190200 passed one replay. In 180076 and 182219 a clock still ends all memberships in every attempt. Worlds from seed 300,000 on draw neither that clock nor that delay. None of those has been played yet.

## Faults while a cluster forms

A new cluster [once did not form](overloaded-suite.md), and no seed had ever struck a node at that time. The script `troubled-founding` now does. Four of its first 500 seeds stalled: 78, 107, 110 and 353.
In each, one founder had no log yet when another lost power. The first then looks as if it had lost its disk, so this is [the known wait for an operator](bugs/power-loss-with-one-gone.md). All four finished once the script's operator gave `--trust-disk`. We later took that back, and [fixed the founding](bugs/founder-without-a-log.md). The first failure had no loss of power, so it stays unexplained.

## Two tests that fail under load

We played each scenario twelve times. `waiting_uploads` never sent an upload again. `cold_restarts` lost a round in three runs, at loads of about 380 and more.
We read two of them. The last round's dropouts needed up to 1.3 s to hear their invitation, and the leader waits one second for their keys. That left 13 holders of 16, and six of those then dropped out.

We built a wait of three seconds, for when only the dropouts' keys let the committee survive as many dropouts again. It lost no round in six runs, but the load had fallen to about 100, where the old code lost none either. It would add up to two seconds after a dropout in a small study. We did not adopt it until we had [better evidence](bugs/dropouts-miss-the-committee.md).

## Stricter checks

| The check | What it now notices | How we know |
|---|---|---|
| Eras, in all three checkers | Two sums on one model, with a step of zeros between them | The checker's test fails if every step counts. The episode `zeros-after-going-back` has a spoiled record, and seeds from 3,000,000,000 on play such steps. |
| `cap_restored` in the episodes | A cap that no earlier version had, or that the sum's sites do not allow | The old rule missed the spoiled record of `cap-falls-in-vain`. |
| `kept.outlasts_minority` | A needless voiding in any study, and not only one with light sites | The old rule missed a spoiled record. |
| The simulated root | A needless wait after going back, since it now looks only at the undone step | Only by reading |
| Numbered variances, on real nodes | The loss of the nodes' call for an old charter | The variance is -0.8 without it. |
| Slow readers, and the jobs of ended rounds | A file, a step or an update that stays held | Each of three tests failed with that bug put in. |
| Three suites of the encoding | They have release 0.3.0's tensors again, and the accuracy test allows one wait in place of three. | They pass with their limits unchanged. |

Three rules of the episodes were behind the product, and now allow more. A sum in which nobody moved may be opened. A lawful `cap_restored` may cost its round. A figure must be hidden if an earlier one of that model differs by one or two sites.

Twelve episodes were played with the seed 57003. Under the new rules only `go-back-without-a-site` breaks one, by [a known leak](bugs/waiver-shows-update.md).

## `make searches`

We ran its lines at `8db570e5`, and did not reach the end. The three model checks, both liveness searches, the long test of noise and the audit's scale test passed. So did the crowd `together` and seed 0 of `random_moves`; we did not wait for the other crowds and seeds.
**The first line failed,** after 67 core-minutes. [The first sweep's page](sweeps-after-the-fixes.md#make-searches) says what is left of that.
