# Losing a disk while a majority is down

**The problem.** An independent review planted two bugs. With `onecopy`, a version is saved while its bytes are on the leader's disk alone. With `nogate`, a restarted node trusts its disk and votes at once.
The simulator passed both builds, through 60 and 36 faults. It lost a disk only in a healthy cluster, where the other replicas hold the model in memory and the log is on a running majority.
The review also doctored a record so that a node back on an old disk called version 1 the newest after showing 5, and the checker passed it, because it excused every step back after a restart.

## What was added

- `disk_lost = "leader"` stops all nodes, which empties their memory, and wipes the leader's disk.
- `target = "all_but_laggards"` keeps a minority of followers behind for a round. It then stops the others, and brings one back at once on an old disk. [The simulator's page](../testing/sim/README.md#losing-a-disk-while-a-majority-is-down) has the details.
- `versions.node_goes_forward` no longer excuses a restart. The new rule `versions.restart_catches_up` requires a restarted node to have every version that any node had shown before it started.

| Choice | The other option | Why |
|---|---|---|
| The laggard fault is one event | Three ordinary events | They would have to hit three different nodes, and the partition must end exactly at the kill. Durations cannot say that. |
| Laggards are cut off | Killing them | A killed laggard would pass through the recovery gate itself, and could hide a fault in the gate of the node with the old disk. |
| `--random` adds versions for these faults at its end | Drawing them among the other faults | Every seed keeps the faults that it had, so the seeds that this journal cites still mean the same. |
| The first two in each seed come at `saved` | A random moment for all | Followers write a model from memory to disk within a second, so only a fault just after the save shows `onecopy`. Later ones are at random moments. |

## Results

Each is one run of a debug build, on 32 cores with a load average of about 50 to 130. `scripts/planted-bugs one-copy no-gate` repeats the first two columns.

| Build | `scenarios/lost_disks.toml` | `--random 1 --faults 1` | Others |
|---|---|---|---|
| `onecopy` | `durability.served` | `durability.served` | |
| `nogate` | `versions.restart_catches_up`, and nine more rules | `versions.restart_catches_up` | `--random 2 --replicas 5 --faults 1`: the same rule |
| Nothing planted | passes | passes | No violation in `--random 1` and `2` with 10 faults, `3` and `4` with 20 (the even ones on five replicas), or `--any 20004`, `20023` and `20024` |

`--random 2 --replicas 5 --faults 10` exited 1 all the same. In version 3, before any of the new faults, the round closed before the two uploads that an event was to delay, so that event is in `not_run`. We did not run it again.

## A bug that the new scenario found

Its first run kept every promise, but version 3 took 43 s and counted 16 sites of 24. After the blackout no node had the compact step, which lives only in memory. A node that was asked for it searched its peers, and the laggard's silence made
each search take 5 s. The searches for one file run one at a time, so every site waited for its own, behind all the others. Now those who waited for a search share its failure, and fetch the whole model.
The same version then took 5.7 s and counted all 24. The one search of 5 s remains.
