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
**At full size it missed the goal in that last version,** which counted 78%. The other five counted every record. The machine's load was above 500, and the site's withdrawal came 38 s into a time box of 40 s, where it had come after 28 s. The leader did not let it back in. On a quiet machine, one run at full size counted every record in all six versions. The last then took 44 s, since it waited for that site to train again.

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

### Measured again for release 0.6.0

One run of an optimized build, on four cores of a machine at a load of 130 to 250, took 0.31 s beyond training in the median, **2.42 s in the slowest 1% and 6.39 s at worst.** No change was made for this, so the difference is the build's and the load's. A run on the quiet machine was cut off after 295 s, and gave no figure.

The eight slowest versions all had a site that was silent for 4 s. Seven took 2.05 to 2.5 s, which is the box of 2 s and its grace. The worst awaited its silent site, and counted all 18. The slowest with a node's fault took 1.9 s.

**We did not shorten the wait for a silent site.** A healthy site whose route to one node fails needs 0.4 s for its poll to run out, 1 s to suspect the node, 0.3 s to connect to another and 0.3 s to be reported. So for 2 s it cannot be told from one that is gone, and the gain would be at most 0.3 s.
To see whether an awaited site comes back late, we silenced a required site ten times for 4 s. Those versions took 3.9 to 4.2 s beyond training, so the fault held them as long as it lasted. We could not reproduce the 6.39 s.

## Short rounds, beside release 0.5.0

Release 0.5.0 and `7622e5f9` took turns on 32 quiet cores, with **one run each** of three versions without the faults. The new build played all of `satellites`, with `--teams`. No run had a violation.

| Seconds | 0.5.0 | Now | Goal |
|---|--:|--:|--:|
| `short_rounds`, beyond training in versions 2 and 3 | 5.26, 5.31 | 4.04, 3.69 | 3.6 |
| `satellites`, beyond training in versions 2, 3 and 5 | 7.86, 7.60 | 6.26, 5.57, 5.71 | 4.6 |
| `consortium`, versions 2 and 3 | 32.9, 34.4 | 27.3, 27.9 | 27 |
| `consortium`, a site's processor time for each version | 32.7 | 6.5 | 6 |

**All four goals are missed.** By arithmetic, most of the time beyond training is the links', and the first two goals assumed fewer bits.

| | Bits up | The floor assumed | What those bits need | From the close to the save |
|---|--:|--:|--:|--:|
| `short_rounds` | 11.2 | 7.9 | 2.2 s of the nodes' links | 0.93 s |
| `satellites` | 13.7, and 15.7 in version 2 | 9.6 | 4.0 s of a satellite link | 0.53 s |
| `consortium` | 17.1 | | 9.3 s of a tunnel, and 5.7 s for 10.5 bits down | 1.2 to 1.8 s |

So `satellites` would need about 10.5 bits, and `short_rounds` and `consortium` about half a second less after the close.

## `scaled_rush` under teams, at full size

Both runs were played at the same time on 32 quiet cores, once each, at `00272e72`. Neither had a violation, and the teams needed no operator and aborted no round.

| | Versions 1 to 3, s | In all | Sites counted | Records counted |
|---|--:|--:|--:|--:|
| Teams of one | 122.6, 63.8, 66.6 | 253.0 | 82, 82, 82 | 100%, 100%, 100% |
| Teams | 126.5, 63.2, 70.5 | 260.2 | 66, 67, 65 | 91%, 47%, 56% |

**Teams take 2.8% longer in all, which meets the goal of 5%.** The version in which the leader dies took 5.9% longer.
Two figures are poor. Version 1 takes two time boxes, where it took [about 70 s](parking.md) before it began with an attempt for samples. And two versions under teams count only about half of the records. We think that dropouts were in the teams of the two giants, and have not checked it.
