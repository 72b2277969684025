# Restarts and the slowest versions

All figures are from a build with the tests' optimization, on four cores of a machine that other work kept at a load of 100 to 450 on 32 cores. The counts do not depend on that, and the times do.

## Counting what is thrown away

The simulator counted only finished trainings as lost. So a restart that cancelled a slow hospital's training showed a cost of zero. It now follows each call of a trainer through the attempts at its version, and tells a restarted site's own from the others'.

| Scenario | Trainings repeated before | Of which the restarted site's | With updates sent again | Of which the restarted site's |
|---|--:|--:|--:|--:|
| `restart`, with four restarts | 11 | 1 | 1 | 1 |
| `short_rounds`, a twentieth of the model and links | 10 | 1 | 1 | 1 |
| `every_gradient`, likewise | 10 | 1 | 1 | 1 |

Each is one run. The leader's death at the peak repeated none. It added about 2.2 s to a version of `short_rounds`, and 1.6 s to one of `every_gradient`, beside the neighbouring versions without a fault. Neither was played at full size.

In `satellites --teams`, with a quarter of the model and links, all six versions counted every record. That includes the one in which the largest site restarted during its upload.
**At full size it missed the goal in that last version,** which counted 78%. The other five counted every record. The machine's load was above 500, and the site's withdrawal came 38 s into a time box of 40 s, where it had come after 28 s. The leader did not let it back in. We think that a quiet machine would have left the time, and have not shown it.

In `platform`, at full size, the restart of a site that is in all 50 studies repeated 36 trainings, all of them its own.

**Long uploads that [wait to share a sum](upload-memory.md) make a node's death dearer.** Twenty required sites sent 25 MB each to nodes with 2.5 Gbit/s, and the leader died just before the last upload ended. In one run each, the seal came 1.1 s later without that wait, and 2.1 s later with it, since six uploads were sent again.
That is within the goal of 3 s. But up to 15 uploads may wait at a node. At 300 MB each, two such links would need about 7 s for them, so the goal is probably missed for 100M parameters. That was not run.

## The soak

`every_moment.toml` saves 300 versions from six teams, and every third meets one of 24 faults. These are the seconds that a version took beyond its training.

| | Median | Slowest 1% | Worst | A frozen leader at the peak, four times |
|---|--:|--:|--:|---|
| At first | 0.36 | 3.58 | 4.47 | 3.5, 4.3, 1.6, 1.6 |
| With the change below, under about twice the load | 0.62 | 3.39 | 5.33 | 2.9, 1.8, 1.8, 1.9 |

Both kept every promise, needed no operator, and repeated only restarted sites' own trainings. **The change removed one cause, but the runs show no gain in the slowest 1% or the worst.** The slowest versions of the second run came in its first quarter, when those without a fault took up to 2 s too.

**The cause that was fixed.** We first guessed that the nodes went on believing in uploads that the frozen leader had parked. They did not. Most sites left it after 1.1 s, but some after 2.6 to 2.9 s, and under teams their mates wait for them.
An upload that had taken over a round trip did not leave with the site's poll. It probed the node once more, to protect its bytes, and a probe of a frozen node takes 1.5 s. Now an upload of under a second leaves at once. If the node was well after all, that costs under a second of sending.

**The worst version** was the same in both runs. A site of the heaviest team, which has 38% of the records, falls silent for 4 s during its upload. The closing rule awaits a team with over 30%, and a site counts as online for 4 s after its last poll. It came back and was counted, so we left that as it is.
A silent site of any other team holds its round until the deadline, and the next round's cohort for half the time box.

**A mistake in the report.** The first run charged 112 trainings to the followers' power losses, which had cost none. They were the mates of silent and restarted sites, and are now charged to those.
