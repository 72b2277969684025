# One lasting agent for all studies

**Problem.** A new study took six steps at each hospital, and the service could run only one. A trainer kept its GPU while its study was paused. And an agent with a new state folder waited for every other trainer of its kit: a first version took 89 s beside a training of 90 s.

Only the chosen designs were built. The others were judged by reasoning, and have no figures.

## Which studies run

An agent for every approved study would be simplest. But approvals pile up, and a series has up to 100 runs, each of which would start a trainer and hold a connection. So the agent asks for the list of studies every 3 s while it has one that is not running, and starts a task for each that is. A study that fails is tried again after a pause that doubles up to ten minutes, or at once when its approval, the policy or its evidence changes.

We first let any refusal of the site end the whole agent. But `not_in_study` is such a refusal, and concerns one study. And aborting the other tasks would have left their secrets on the disk.

## Taking over old folders

| Option | Verdict |
|---|---|
| Move each old folder into `state/NAME` | It needs a journal of the move, crosses file systems, and breaks a hospital's backup of its local tensors. |
| **Use each where it lies** | Chosen. A folder's memory names its site and charter, and the kit lists the paths. A renamed one is found by its inode and time of birth, so a backup beside it is never taken for it. |

Accepting a restore used to delete the memory, and with it the only sign of whose folder that was. It now empties it.

## Taking turns

| Option | Verdict |
|---|---|
| A site shows itself online only for the study that has the GPU | Two hospitals can choose differently, and then neither study has a quorum. |
| **A site joins every round, and its trainers queue in the order of the invitations** | Chosen. A trainer gives up its place when its task is done, whatever the other sites do, so no cycle of waits can form. |

The wait does not count against the time box. Otherwise a script that obeys `should_stop` would send a few batches with its full weight. The price was that a round with a quorum could close without that site, until [rounds came to wait for it](waiting-for-a-turn.md).

With differential privacy, the turn begins before the fixed schedule and ends with it, and the trainer is killed without a wait. Otherwise the start of another study's training would show how long this one took.

A trainer that hangs in its start gives way after a minute, and after twice as long the next time. An idle one is stopped after ten times its start, and at least 10 s. That needs no word from the round, and restarts only a site that was that much faster than the slowest.

## No waiting for another's trainer

With `--all` the whole state folder is hidden from every trainer, so a new subfolder needs no restart. Separate agents still had the wait, because a confinement cannot be changed.

| Option | Verdict |
|---|---|
| Restart the other trainer at once | It costs that study a training. |
| Mount over the new folder in the other trainer's namespace | Landlock has nothing like it, and the trainer may hold the folder open already. |
| **Begin in a folder inside the kit, which is hidden already, and move out between two rounds** | Chosen. The folder in the kit counts until it has the mark that all was copied. |

A folder that already has state, and was moved, still waits.

## Measured

Each ran once, with three nodes and three hospitals on four cores of a busy machine, with unoptimized builds of this release.

| Case | Result |
|---|---|
| Separate agents, and a second study beside a training of 90 s | Its first version took 88 s with release 0.5.0, and now 2 s. |
| `--all`, and five new studies beside a training that never ends | Each first version came 1.2 to 1.7 s after the signing began. |
| Twelve studies of four versions with `max_trainers = 2`, and one agent killed twice | All finished, and no task had other local tensors than its version's. The kills cost five rounds. The two other agents were never killed, and one that we looked at had no child process and ten open files left. |

## What stayed

`--study SERIES` still takes runs in turn, in the order of their starts, since hospitals with one GPU for each agent rely on that.

**The tests** are in [`test_all_studies.py`](../python/tests/test_all_studies.py), and beside `studies/place.rs` and `studies/interim.rs`, where every write is tried as the last.
