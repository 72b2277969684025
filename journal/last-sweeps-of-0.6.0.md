# The last sweeps of release 0.6.0

The target was 30,000 fresh seeds of `wardround-dst`, 300 fresh `sim --any` worlds with and without `--teams`, and the soak, all on the final code.
That code is `ec287600`. We used its release build on one machine of 32 cores, which also ran `make test` and the check of the promises. Those came first, and the seeds got only idle time.

## The final code

The sweeps are not finished. So far, 2,125 seeds from 13000000 and 1000013000 have run, and none has failed. No world has been played on this code, and neither has the soak.

## A trial before the freeze

Two release builds from the last hour before the freeze played the worlds 300000 to 300075. All 76 passed without teams. With teams, 69 passed and seven did not. No check found a wrong model, and we judge none of the seven to be a fault of the product.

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
