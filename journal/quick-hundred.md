# Quick studies of 100 sites

**The problem.** In `platform`, a tiny round of 80 sites added 1.25 s, against a goal of 0.3 s (SP-7). Only studies of up to 60 sites had [the shortcuts of small rounds](few-commits.md), because a stage's answers had to fit in one entry of the log.

**The options.** An entry has at most 64 commands, and the indexes that the ledger sees derive from that number, so raising it would change the stored format. Two proposals, one after the other, would cost each stage another round trip between the replicas.
We let a proposal have 128 commands. The leader writes them as two entries in a row, in one step, so they travel together. If it dies in between, only the first may be committed. That is safe, since the ledger judges each command by itself and the callers try again.

**The gain.** We played `far_rounds` with 80 sites and 20 rounds, twice each and in turn. All 83 processes shared four cores, so the times are far above the network's floor.

| | Median round | Nodes' CPU | Between nodes | A node's peak memory |
|---|--:|--:|--:|--:|
| Limit of 60 | 2.73 and 2.63 s | 36 and 37 s | 99 MB | 108 MB |
| Limit of 100 | 2.13 and 1.86 s | 24 and 23 s | 72 MB | 156 MB |

The leader now holds all the sites' connections. We did not measure `platform` itself, so the goal of 0.3 s is not shown.
