# Rerunning the cases that lost data

An independent review reran the scripts that first showed the worst bugs of release 0.2.0, on real processes and a busy machine. It ran each ten times on commit `571845cb`, since several depend on who wins an election,
and once more after [its own changes to the gate](bugs/restart-with-one-gone.md#an-independent-review). No run showed its bug.

| Case | What happened in every run | Change to the script |
|---|---|---|
| A folder from before a restore (R1, C1; two scripts) | The other replicas kept every version, and the node on that folder served nothing | One script counts versions, since their numbers now jump |
| A folder of another alliance (R1, C1; two scripts) | The same, and that node stopped | |
| A survivor's folder beside a restored one | No node served. Once that folder was emptied, all served one audit log | It required that they serve at once. It now empties the folder first |
| A backup of an empty cluster (C2) | It was refused, and the earlier backup could be restored | |
| Growing to five while a replica is down (R2; two of its four variants) | The fifth was held back, so the rest of the script had nothing to try | |
| Growing after a replacement (R2) | It was refused until the removed node is confirmed to be destroyed | That refusal ends the script |
| Two processes with one id (R3; both cases) | The old process stopped | |
| One replica gone and a restart (R5) | There was a leader after each restart, and none with an old disk | It took the last for a stall, and now requires it |
| `--trust-disk` and the runbook (R6; all five cases) | Four cases waited or stopped. Two empty folders beside a survivor kept every version | The last was reported as a fault of the old runbook, and is now required |

The cases of a spare kit and an aggregator's (S1), a revoked node (R4), a long address (S2, C3) and a replaced founder (K22) are tests of the `alliance` suite. Those five passed ten times each.
The cases of missing logs (K5) ran once, with `test_disks.py`. The reviewer did not rerun the check of the promises, from which P1 to P3 came.
