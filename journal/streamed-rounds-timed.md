# What streaming and fewer commits gained

After [the proofs were timed](cost-of-proofs.md), models came to stream through bounded memory, small rounds lost most of their commits, and sites began to train until the true deadline. We timed all of that together against release 0.3.0, so these runs cannot say what each change gains by itself.

## Method

*Old* is release 0.3.0 (`21b7af2`). The commits took turns, old first, for three runs each with no warm-up. Each was played by its own simulator, with [the baseline's commands](baseline.md#method).
Both machines had 32 virtual AMD EPYC cores and 128 GiB, and their hosts had other tenants. **Neither had AVX-512 IFMA**, which halves a proof's cost.

Every run in the tables had empty `violations` and `not_run`, saved all its versions, and had no aborted round or unexplained election. Each cell has runs 1, 2 and 3 in order. The median decides a target.

## Twelve sites: `53701cb1`

`slow_transfers` mostly waits, so it ran **at the same time** as the first 80 s of `consortium`. To save time, `consortium` was cut to three versions without the leader's death, except in the first new run, which played all five.

| Figure | Old | New | Target |
|---|---|---|---|
| The cores waited for the host, s | 9, 27, 1 | 3, 74, 87 with `flat_out` | |
| **`consortium`**: version 1, s | 61.1, 58.3, 56.7 | 50.2, 50.7, 51.9 | |
| Version 2, s | 48.3, 48.8, 50.8 | 35.6, 35.1, 36.0 | |
| Version 3, s | 54.7, 49.1, 49.0 | 32.8, 34.0, 33.8 | 33: missed |
| Version 4, with the leader's death, s | | 32.7, with a stall of 2.0 s and no accepted upload sent again | |
| Version 5, s | | 33.4 | 33: missed |
| Last upload to saved in version 1, s | 10.6, 9.9, 8.2 | 1.93, 1.91, 1.98 | |
| In version 2, s | 9.0, 9.2, 11.3 | 1.56, 1.49, 1.83 | |
| In version 3, s | 9.6, 9.2, 9.1 | 1.38, 1.54, 1.50 | 2.5: met |
| In versions 4 and 5, s | | 1.31 and 1.58 | 2.5: met |
| A node's peak memory, MB | 3,334, 3,326, 3,324 | 731, 732, 751 | 1,500: met |
| A node's peak scratch space, MB | 2,252, 872, 872 | 3,828, 3,496, 3,864 | |
| The nodes' CPU, s | 309, 213, 216 | 344 for five versions, 248, 257 | |
| The nodes' disk writes, GB | 36.4, 38.0, 38.4 | 50.2 for five, 32.2, 32.5 | |
| Between nodes, GB | | 23.9 for five, 15.6, 15.5 | |
| A site's CPU a round, s | 4.7, 3.3, 3.4 | 27.4, 32.3, 32.7 | |
| Of that, proving, s | | 22.8, 27.0, 27.3 | |
| A simulated site's peak memory, MB | 916, 916, 916 | 1,094, 1,092, 1,092 | |
| Largest error | 1.2e-4 | 8.0e-4 | |
| **`slow_transfers`**: training kept, with all 12 sites counted | 0.427, 0.426, 0.425 | 0.783, 0.785, 0.781 | 0.80: missed |
| Wall, s | 75.4, 74.6, 74.6 | 76.7, 78.4, 78.7 | 80: met |
| The nodes' disk writes, MB | 764, 773, 753 | 553, 566, 574 | |

The new `consortium` kept all cores busy for 29 to 35 s, of which 15 to 20 s fell within `slow_transfers`. That may have cost the latter some time or training, and we did not run it alone.

## Small rounds: `7f1cc98b`

These ran one after the other. The old commit played only 12 of the 50 versions of `far_rounds`, and its median agrees with the baseline's.

| Figure | Old | New | Target |
|---|---|---|---|
| **`far_rounds`**: median round, s | 1.63, 1.61, 1.64 | 0.491, 0.492, 0.490 | 0.55: met. The network's floor is 0.47 |
| Slowest round, s | 1.89, 1.83, 1.96 | 1.75, 1.69, 1.75 | |
| **`small_rounds`**: versions a second | 6.2, 8.2, 8.1 | 9.9, 9.9, 9.6 | 20: missed |
| Median round, s | 0.122, 0.119, 0.122 | 0.098, 0.097, 0.101 | |
| Slowest round, s | 2.26, 0.17, 0.18 | 0.20, 0.23, 0.22 | |
| The nodes' CPU, s | 27.8, 24.3, 25.8 | 15.0, 15.0, 15.8 | |
| The nodes' disk writes, MB | 314, 309, 311 | 219, 218, 213 | |
| A node's peak memory, MB | 102, 68, 69 | 111, 112, 110 | |

## Beside FLARE, once: `7f1cc98b`

This is `bench/flare/compare.py --runs 1`. wardround masks and proves every update and has three replicas, and FLARE does none of that.

| Load | System | Median round, s | Server, GB | Site, GB | Error |
|---|---|---|---|---|---|
| 100M parameters, 4 sites | wardround | 8.39 | 0.79 | 1.07 | 7.8e-4 |
| | FLARE, streamed | 12.7 | 3.73 | 1.45 | 1.6e-6 |
| | FLARE, chunked | 12.4 | 6.37 | 1.44 | 3.9e-6 |
| 1,000 parameters, 9 sites | wardround | 0.063 | 0.075 | 0.111 | 1.4e-6 |
| | FLARE, inline | 0.416 | 0.819 | 0.234 | 4.6e-6 |

wardround takes 0.68 and 0.15 of FLARE's best time, which misses the targets of a half and a tenth. It meets the target of less memory at a node and at a site.

## What got worse

In `consortium`, against 0.3.0, a site uses about nine times the processor time and a fifth more memory. The nodes use about 17% more processor time than the old median, which is inside the old range, and four times the scratch space. `slow_transfers` takes 5% longer, and a node in `small_rounds` holds 40 MB more.

## What has no verdict

**`flat_out`, cut to one version, wrote no report in the 89 s that we had left for it.** That version took 62 to 84 s at `fd189377`, without the setup and the checks, so the limit was probably too short. The cores were busy nearly throughout. We cannot rule out that it has become slower, and its disk writes are unmeasured.

We did not run `failover`, `larkspur_links`, `fanout`, `links_100m`, or `consortium` at `precision = 0.1`. [The run of 1.3B parameters](billion.md) has its own entry.
