# Snapshots are spaced out by their size

**The problem.** Each finished study added to what every later round wrote. A node compacts its log after each round, at most once a second, in order to erase the released shares. That writes the whole ledger to both files of the log, and a finished study has about 9 kB in it.

**The decision.** After a snapshot, the next that is asked for waits for as long as the last would take at 256 kB/s, and at most 30 s. No request is lost, and a log that has grown large is still compacted at once.

These are the bytes that a node wrote for each version of a study of 24 parameters, in one run each.

| Finished studies | 0 | 100 | 300 |
|---|--:|--:|--:|
| 0.5.0 | 393 kB | 578 kB | 1,042 kB |
| Now | 402 kB | 427 kB | 383 kB |

Each figure covers about ten seconds, so the last may hold one snapshot too few. That would add about 50 kB.

**What it does not do.** It limits the rate, and does not make a snapshot smaller. A round that is longer than the pause still writes the whole ledger once, which is 5 MB for 300 studies. From about 850 finished studies on, the rate grows again, a thirtieth as fast as before.

**The cost.** With a large ledger, a round's released shares stay in the log's files for up to 30 s after it ends, where they stayed for about a second. Below 256 kB nothing changes. The files also grow further between two snapshots, to 11 MB from 5.7 MB in that run.

**The other option** is to keep finished studies in a file of their own, which a snapshot names by its hash. That ends the growth altogether. But the file needs repair, copies at peers, a place in backups, and a way back for a study that is amended. We did not think a few megabytes in a slow round worth that. [A shelf](shelf.md) later ended the growth without those needs.
