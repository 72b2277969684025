# Tests that had been loosened, and failures that had no cause

A review of release 0.2.0 listed six tests and rules that had been loosened, and some failures that nobody had explained. An independent review looked at each again after the fixes.

## The six that were loosened

All six are restored. This was checked by reading.

| What was loosened | Now |
|---|---|
| The test of a boost in round 1 tried only a packed model | It tries both kinds of model, and [a second test](bugs/scaled-sums.md) plays the case of world 41383. |
| An outlier was compared with all but `2c` sites | The simulator and the encoding's tests compare it with all but `c`. |
| A test of fixed bounds required that all 8 honest sites are clipped | The two `fixed_bounds_give_way_...` tests allow one clipped site and an error of 1e-3, and are no longer expected to fail. They also accept a round that is not saved. |
| `two_rounds_on_one_version_...` required that the attack works | It asserts the promise. The attack still works, so it is the expected failure of [an open bug](bugs/sums-subtract.md). |
| The seeds only counted exposures after the retry's deadline | Any exposure fails its seed, unless the root's waiver names that site. |
| `counted.healthy_site` excused a site after a quarter of the box, and skipped round 1 | No fault of nodes and no part of the box excuses it. In round 1 it excuses only a site that was still starting. |

The old checker's gaps are closed too. It has `versions.restart_catches_up` and `verdicts.reason_true`, and it checks a revoked site's refusals.
Two older changes that were not among the six remain [as they were recorded](changed-tests.md): the measurements of crowds, and the longer stall limit of the later random worlds.

## An upload that was sent again

`an_upload_that_waits_whole_at_a_healthy_node_is_not_sent_to_another` had failed on an overloaded machine. Its scenario runs six nodes and 48 sites.

| Cores for one run | Runs | Runs with an upload sent again |
|---|---|---|
| Two | 3 | 0 |
| One | 2 | 0 |
| A quarter of one | 4 | 2, with one upload each |
| Six, with [the fix](bugs/first-bugs.md#a-site-sent-its-upload-to-a-second-node-while-the-first-was-about-to-have-it-accepted) switched off | 3 | 3, with 7 to 9 uploads each |

**The cause.** A node that is offered an upload waits for another node's verdict on it for at most 2 s, and only while that node's reports come within a second.
In both failures the starved cluster elected a new leader once or twice after the freeze, and the first node's batch was logged about 8 s and 11 s after the thaw.
The second node held one offer for 4.8 s, so its wait had run out. It held the other for just under 2 s, so we infer that it lacked a timely report.

**No promise was broken.** Neither upload had been accepted when it was sent again, and each was counted once. The wait must have an end, since the first node may be unable to reach the leader.
So at first nothing was changed. The test failed once more, when `make test` shared its machine with a sweep of the seeds and the check of the promises, and [both causes were then mended](bugs/upload-sent-again-under-load.md).

## The failures that touched safety

| Failure | Tried again | Outcome |
|---|---|---|
| A site did not stop after a restore | The test that failed, 8 times on one core, and the three tests of [its cause](bugs/restore-unnoticed.md), 5 times | All passed. The cause is known and mended. |
| `one_invitation_from_a_stolen_node_...` left no message | 10 times on one core | All passed. The first failure's cause is still unknown. |
| `versions.saved_first` and two other rules, on separate machines | `wrong_clocks.toml`, 3 times on two cores of one machine | No violation. That fits the clocks as the cause, but the runs on separate machines were not repeated. |
| `--any 178` stalled, and `--any 41383` saved a wrong step | Once each, on two cores | Both passed. |

The slow requests, the needless elections and the growth of memory broke no rule of safety, and were not tried again. Nor were [the planted bug and the conditions that the suites miss](blind-spots.md).
