# A returning replica votes before it has copied what it missed

## The problem

A replica was stopped cleanly, missed 12 versions of 80 MB, and returned over a link of 100 Mbit/s. Then the leader died. Two intact replicas ran, yet no order was taken for 82 s.
Every start copied all its peers' models before it voted, in case its disk was old. That did not change when the log could prove that the disk was current.

## The options

- **Vote on the log's proof alone.** This was our first thought, and it is wrong. A wiped replica has a witness as soon as its log has caught up. If it crashes while it is refilled, it has a proof and no models.
- **Vote if the disk has every file that its own log names.** It needs no new state. But a replica that restarts while it is copying would wait for everything again, and at a start only the snapshot has been applied.
- **Wait for the newest model before voting.** With no leader, a node cannot know which one that is. Safety does not need it either, since a replica that was only frozen votes without it.
- **The proof, and a mark which says that the last boot had all that it owed.** We built this one.

An old copy of a disk has the mark too, so each start removes it before the log can vouch for anything. That happens when the gate has heard enough peers, and not when the folder is opened, so that a folder which is refused stays as it is.

With both, the node votes at once. It fetches the newest models and optimizer states first, serves, and then copies the rest. If there is no leader within 10 s, it copies from its peers' lists as before.
Until it has finished, it is not ready, its list of files does not count as complete, and its peers do not count it when they decide to shut out a revoked replica. So everything that relies on its copies waits as long as it did.

## The times

These are from [`test_returning_replica.py`](../python/tests/test_returning_replica.py) with other numbers of versions, in builds of the test profile on a busy machine. Each was run once.
A version has 1 MB, and each connection carries 100 kB/s, so a copy takes 10 s and four go at once. The times run from the leader's death.

| Versions missed | To the first order, before | After | Until the replica serves, after |
|--:|--:|--:|--:|
| 3 | 10.3 s | 1.0 s | 9.9 s |
| 12 | 30.7 s | 0.9 s | 9.7 s |
| 24 | 61.1 s | 0.9 s | 9.7 s |

We did not repeat the run with 80 MB.

## The checks

The model checker has no files, and lets each voter vote as soon as the gate does. The gate has not changed, so neither has the model.
The simulation has two new scripts. `returning-replica` fails in 12 of 12 seeds without the early vote, and `restart-in-a-refill` fails in 12 of 12 if a start leaves the mark in place.

Our first version of both scripts cut the node off from all transfers, and failed with the fix too. That also held back the audit lines, without which a node cannot take a snapshot. They now fail only its fetches of models.

## What is left

- A replica with no proof, as after a loss of power, still copies everything first. So does one that has no model at all, and each replica at its first start with this release.
- A returning replica still fetches the audit lines that it missed before it can follow the log. Those grow with its absence, but are far smaller than models.
- Single files that were deleted by hand, or a folder `models` that was put back alone, do not void the mark. The node treats them as rot: it votes, and is not ready until it has fetched them.
