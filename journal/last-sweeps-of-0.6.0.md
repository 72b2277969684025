# The last sweeps of release 0.6.0

The target was 30,000 fresh seeds of `wardround-dst`, 300 fresh `sim --any` worlds with and without `--teams`, and the soak, all on the final code.
That code is `ec287600`. We used its release build on one machine of 32 cores, which also ran `make test` and the check of the promises. Those came first, and the seeds got only idle time.

## The final code

**We missed the target: 11,189 seeds ran, and 58 worlds each way.** No check found a wrong model, a loss or a leak, and no process panicked. The load was between 80 and 1,300, and worlds could start during only about ten minutes.

| What | Begun | Passed | Failed | Broken off when time was up |
|---|--:|--:|---|---|
| Seeds 13000000 to 13010629 | 10,630 | 10,630 | none | none |
| Long seeds 1000013000 to 1000013558 | 559 | 559 | none | none |
| Worlds 310000 to 310057 | 58 | 56 | 310023 | 310043 |
| The same with `--teams` | 58 | 56 | none | 310043 and 310055 |

We judge none of these to be a fault of the product. The three that were broken off were not checked.

- **310023 ran out of its 210 s.** The simulator sends a forged upload only once, and this one met two slowed nodes. Its site then stayed online and owed its update. It has 41% of the records, so it is [worth the wait](../spec/scheduling.md#closing) of ten times the 19 s that the quorum took under that load.
  The simulator gave up about 25 s before that wait would have ended. One replay saved both versions in 17 s, so the failure depends on timing.
- **310043 [cannot end](../testing/sim/README.md#worlds-that-cannot-end),** with or without teams. In version 3 it multiplies a tensor by 20, which takes most of its values to `max_abs_update`, and the sites withdraw.
- **310055 was waiting for silent dropouts** in its second attempt. Two giants put 15 of its 28 sites into one team, as in the trial below.

### The soak

**The soak failed one of its expectations,** since its report charges 8 lost trainings to the nodes' faults, and the limit is 0. It saved all 10,020 versions without an operator, broke no promise, and had a largest error of 5.7e-4. The load was between 80 and 850.

In the record, all eight are trainings of the large study that their own site lost in a reboot. So we take this for a fault of the simulator's measure. [`trainings.rs`](../testing/sim/src/verdict/trainings.rs) reads a reboot's round, which is the first study's, as a round of every study. It then follows the training to a later round, and charges it to the last death of a leader. **That is not mended, and the soak has not run again.**

Beyond its training, a version took 0.36 s in the median, 2.91 s in the slowest 1%, and 3.79 s at worst. 167 rounds were aborted. Of 151 repeated trainings, 146 followed their own site's restart.

| Fault | Times | Median cost, s | Worst, s |
|---|--:|--:|--:|
| The leader dies | 100 | 1.3 | 3.4 |
| A hospital reboots | 100 | 0.9 | 2.9 |
| A follower's disk fills | 1 | 0.3 | 0.3 |
| A hospital spoils a sum | 1 | 0.9 | 0.9 |

## A trial before the freeze

Two release builds from shortly before the freeze played the worlds 300000 to 300075. All 76 passed without teams. With teams, 69 passed and seven did not. No check found a wrong model, and we judge none of the seven to be a fault of the product.

**Five ran out of time because of silent dropouts.** A simulated dropout says nothing until its attempt ends. If the quorum needs its team, the round [waits as for an outage](../spec/scheduling.md#giving-up), which takes about 110 s under the `max_wait_s` that the simulator signs.
The simulator gives these worlds 210 to 330 s, so two or three such attempts use that up. To tell a slow study from a stuck one, we played four of them again with 600 s. They still count as failures.

| World | What kept the quorum away | With more time |
|---|---|---|
| 300016 | Two giants put 11 of the 22 sites into one team, and the quorum is 12. One site drops out of each attempt. | Passed in 361 s, after three aborts |
| 300020 | Seven sites form two teams, and each site drops out with a chance of a seventh. Two attempts lost a site of each team. | Passed in 228 s |
| 300027 | Two revocations leave two whole teams, of which the quorum needs both. The revision that mends the third needs the approval of a site that is silent, so it takes effect one round later. | Passed in 237 s |
| 300050 | A conviction takes out one team of five, and two sites drop out of most attempts. | Passed in 555 s, after five aborts |
| 300060 | A tenth of 31 sites drop out, and the quorum is 18. Two rounds were aborted for too few deals. We have only this run's output, and did not see its teams. | Not played |

300060 also reported that a node served no model after healing. That node had refused connections to the end, and had rightly stepped aside. It comes back after 6 s on time, and after a stall the simulator waits only 6 s in place of 60. So that run's two versions were not checked.

**300004 cannot end.** Two giants put 15 of its 18 sites into one team, and mending after a conviction makes that all 17. One of them then spoils every sum and answers no inquest.
It was suspended after its first spoiled round, invited again because the study needs it, and kept out for five minutes after the second. All of that is [as specified](../spec/scheduling.md#a-sites-standing), and `status` counts one suspect. An operator would revoke it, but the simulator's root revokes nobody.
The checker allows a cheat two rounds of a version, so it reports the third as `blame.within_two_rounds`, with the words "neither convicted nor suspended". Those words are wrong here, since the log has the suspension.

**300009 never began.** The simulator had lowered its quorum below what two colluders need. That was mended in `688eb9c3`.

**What this says about teams.** The table of [their price](../docs/teams.md#the-price) assumes sites of similar weight. Two giants among small sites need many mates, so one team can hold half the alliance or all of it. In 300016, `status` said that 70% of rounds would lack their quorum if a tenth dropped out, and in 300004 it said 83%.
