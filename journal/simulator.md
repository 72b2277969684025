# The simulator: making a fault hit its moment

## The problem

"The leader dies with 250 updates in" is a moment that lasts milliseconds when the quorum is 255. A simulator that watches a log and then kills a process
tests some later moment, and reports the one that was asked for.

## What was chosen

Only this design was built, so the alternatives below have reasons and no numbers.

- **Sites stop and ask.** A wrapper around each agent's link stops at ten points of a round until the runner answers, and the runner does one thing at a time. The
  agent and the coordinator hold no test hooks. Hooks inside the coordinator would be exact too, but then the code under test would not be the code that ships.
- **Gates keep the round from running ahead.** While a fault waits for `uploads:N`, only max(N, Q - 1) uploads may finish, so the round is still open and some
  uploads are in flight. Holding every upload after the Nth would have tested an idle cluster.
- **`before_saved` comes after the last share is logged**, not before it is sent. Holding the share would be certain, but the old leader would never have
  started on a model, and two leaders each with a model is the case worth testing. The price is a race, which the report's `notes` show: the fault
  lost it once in 32 times.
- **Proxies in user space**, since the simulator must run without root, and only on paths that the scenario shapes or cuts. A site's own link is shaped
  inside its process, so the runner needs no socket for each site and node.
- **An upload outlives its agent's patience.** A silent site's agent gives up after a few seconds. If that closed the connection, the node would learn
  that the site was gone, which a dead link never tells it.

## First results

2027-01-01, 32 cores shared with other work at a load of 120 to 450. The times show that the runs complete, and little else. All passed.

| `wardround sim scenarios/...` | Build | `wall_s` | `ideal_s` | Largest error | Aborts |
|---|---|---|---|---|---|
| `failover.toml` | release | 60.2 | 16.8 | 7.4e-5 | 1, when all nodes lose power with the batches in memory |
| `larkspur.toml` | release | 94.3 | 51.2 | 3.2e-4 | 0 |
| `flat_out.toml` | release | 80.2 | 0 | 1.4e-4 | 0 |
| `long_tail.toml` | release | 194.6 | 143.6 | 1.2e-4 | 0 |
| `fanout.toml` | release | 125.7 | 26.7 | 6.8e-5 | 0 |

In `failover.toml` the four faults of the leader alone stalled the round for 1.05 to 1.35 s, and no accepted upload was sent again. The `larkspur.toml` and
`long_tail.toml` runs came before the promise checker and the closing rule.

### 500 random faults

`wardround sim --random SEED --replicas R` for seeds 1 to 10 and R of 3 and 5, five runs at a time, with the promise checker: 500 coordinator faults and 244 site
events, no violation, 14 aborted rounds, largest error 1.2e-4. `stalled_s` for a fault of the leader alone in a healthy cluster:

| Action | Faults | Median | Longest |
|---|---|---|---|
| `kill` | 33 | 1.19 | 1.78 |
| `power_loss` | 20 | 1.16 | 1.93 |
| `partition` | 15 | 1.19 | 1.65 |
| `partition_one_way` | 14 | 1.15 | 1.79 |
| `pause` | 18 | 1.24 | 4.44 |

The two longest pauses, 3.9 and 4.4 s, came at `before_keys` and `invited`. What the runs found is in `bugs.md`.

## A wrong guess

`peak_scratch_mb` was first the size of each node's scratch folder, and was always 0: scratch files have no names. It is now read from the nodes' open files,
and `flat_out.toml` shows 1,508 MB.
