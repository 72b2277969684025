# Independent tests of the fixes after release 0.4.0

Each test used the unchanged programs as real processes, repeated every find, and showed that it passes without its trigger. The bugs' own entries give these ids.

| Ids | What was tested | On | New finds |
|---|---|---|---|
| F | The core, with a record of clients | Release 0.4.0 | 6 |
| G | The clients and connectors | Release 0.4.0 | 17 |
| J | The operator's tools | Release 0.4.0 | 8 |
| Q | The fixes of backups, commands and the agent | The first fixes | 10 |
| Y | The core, with a record of clients | `f4b4ad57` | 5 |
| Z | The clients and algorithms | `f4b4ad57` | 11 |
| S | The operator's tools and the upgrade | `f4b4ad57` | 8 |
| QB | The next fixes of the nodes and the agent | `1abe83df` | 5 |
| QC | The next fixes of metrics and connectors | `1abe83df` | 6 |
| QD | The next fixes of the gate, the cap and the encoding | `79bb4641` | 5 |
| YB | The core, with a record of clients | `c1c7f6c1` | 7 |
| ZB | The clients and algorithms | `c1c7f6c1` | 15 |
| SB | The operator's tools and the upgrade | `c1c7f6c1` | 3 |
| QE | The fixes of the gate, the figures and the best version | `2805b5d9` | 5 |
| QF | The fixes of the nodes and the agent | `2805b5d9` | 5 |
| QG | The fixes of the Python package | `2805b5d9` | 9 |
| QH | The sites' notes of other work, and the fixes of QE and QF | `b0920d25` | 5 |
| YC | The core, with a record of clients | `e87f86a5` | 7 |
| ZC | The clients and algorithms | `e87f86a5` | 18 |
| SC | The operator's tools and the upgrade | `e87f86a5` | 8 |
| QI | The fixes of the nodes and of series | `0355a3c8` | 8 |
| QJ | The fixes of the gate and the figures | `0355a3c8` | 7 |
| QK | The fixes of the best version and the Python package | `0355a3c8` | 11 |
| QL | The fixes of QJ and QK | `3c0417d4` | 7 |
| YD | The core, with a record of clients | `25da8e66` | 3 |
| ZD | The clients and algorithms | `25da8e66` | 11 |
| SD | The operator's tools and the upgrade | `25da8e66` | 3 |
| QM | The fixes of QI to QL | `25da8e66` | 8 |
| QN | The fixes of YD, and those of QM in the ledger and the agent | A draft of release 0.5.0 | 2 |

A few bugs were found twice. About half of the finds from Q on were caused by a fix, or were a gap in one. Most of those came from two fixes that were each tested alone, such as the check for a stale weight beside the site that only scores.

## Leads that nobody has tried

The fixes of SD and ZD were read independently, but not run. That reading left these leads.

- Any replica's `revoked.json` can now have every node refuse a member, even an operator. A revocation that only one kit holds may lapse while that replica is down, and a download under way ignores it.
- A forced start may miss a keep rule before a restored cluster's first round. A conviction that it loses stays in the kits, and a later restore may revoke that site.
- The hidden spare files may make an emptied data folder look used.
- After a restart, FLARE's training loss may again be ranked against the validation loss.
- Spawned generators may still give every patient the same numbers, and `newton` may take a missing derivative for zero.
- `task.evaluate` may refuse a small site whose several labels each have one case.
- Two SCAFFOLD studies of release 0.4.0 in one folder may delete each other's controls.

## The promises

| Record | Broken | Held | Not checked |
|---|---|---|---|
| F | 14 | 87 | 104 |
| Y | 12 | 120 | 73 |
| YB | 36 | 140 | 29 |
| YC | 37 | 150 | 18 |
| YD | 65, of which 51 follow from known issues | 101 | 39 |

Y broke B8, B15, D10, D15, D31, D38, N5, N16, N17, N41, N58 and N88, all through its five finds. *Held* means only that these runs, with 4 to 20 sites, did not break the promise. [The known issues](../README.md#known-issues) break more. None of about 1,400 versions that were saved under faults was lost or wrong.

YB's new finds broke 18 promises, and known issues alone broke 18 more. It saw no lost data and no wrong mean in 31 random studies with 59 restores and 12 upgrades.
SB ran the two earlier load scripts with fresh seeds. Of 83 backups, none lost a version, and two failed while an overloaded cluster had no leader for 75 s. We have not shown that the load was the cause, but YC got waits of 44 to 51 s just by starving the nodes of processor time. YC saw no wrong mean in 31 random studies under faults, and SC lost no version in 89 backups and 96 archivings over cut links.

On `e87f86a5`, 113 of the 131 reproductions of 0.4.0's bugs showed none. H1 is open, X11 is fixed only where `ssh` is the trainer's command, and the scripts of T11 and T14 misjudge the fixed behaviour. Three cases of U1 and U10 read a tensor that forests no longer have, and pass once they read its successor. L9 lacked a tool, and the other ten stop at a new refusal or wait.
On that commit, [the sepsis study](../examples/sepsis/README.md#on-real-records) also came through a keep rule, a leader's death, backups and a restore.

## What the fixes cost in time

We ran `wardround sim scenarios/NAME.toml` with release builds of 0.4.0 and of `79bb4641` in turn, on 32 EPYC cores without IFMA. Every run kept every promise. The third run of `consortium` with the fixes was left out for lack of time.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| `small_rounds` | The median version, ms | 91, 104, 97 | 107, 109, 118 |
| `far_rounds` | The median version, ms | 477, 487, 488 | 491, 491, 494 |
| `consortium` | Five versions, s | 185, 187, 184 | 190, 187 |

Small rounds are an eighth slower. We did not measure which fix causes that. [The gate's entry](one-gate.md) has the cost in waits for the root.

These are three alternating runs of 0.4.0 and of `4b2e277e`, which has the code of 0.5.0, on 32 quiet EPYC cores. Each figure is the time for all versions, in seconds.

| Scenario | 0.4.0 | 0.5.0 |
|---|---|---|
| `small_rounds` | 6.1, 5.9, 6.0 | 6.9, 6.9, 6.9 |
| `far_rounds` | 26.1, 26.1, 25.9 | 26.9, 26.2, 26.3 |
| `consortium` | 181.1, 179.4, 182.1 | 182.7, 183.8, 181.5 |
