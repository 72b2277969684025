# Release 0.4.0, timed

*New* is the release's product code, `228019e6`. *Old* is release 0.3.0, `21b7af2`, and *first* is the first version, `dfb7a2d`. Each was played by its own simulator, with [the baseline's commands](baseline.md#method).
The two series each had a machine with 32 virtual AMD EPYC cores and **no AVX-512 IFMA**, whose host had other tenants.

Every simulated run exited with 0 and saved all its versions, with empty `violations` and `not_run`, and no aborted round, repeated round or election. Each cell has its runs in order, and the median decides a target.

## In turn with 0.3.0

To save time, **the scenarios that mostly wait ran side by side**. The old `consortium` and `far_rounds` shared the machine with both releases' `crowded_links`, `blinking_links`, `big_hospitals` and `slow_transfers`.
In the first two of those four, old and new ran at the same time, and in the others new ran before old. The new `consortium` had only the new `far_rounds` beside its first 35 s. `small_rounds` ran alone.

That may have cost the old release a little. [With less beside them](streamed-rounds-timed.md), its `far_rounds` took 1.61 to 1.64 s, and version 3 of its `consortium` had a median of 49.1 s. `consortium` was cut to three versions, without the leader's death.

| Figure | Old | New | Target |
|---|---|---|---|
| The cores waited for the host, s | 65, 15, 1 | 33, 23, 4 | |
| **`consortium`**: version 1, s | 60.4, 59.1, 59.2 | 48.4, 49.1, 48.8 | |
| Version 2, s | 50.0, 52.0, 50.7 | 32.6, 32.8, 32.7 | |
| Version 3, s | 50.5, 50.7, 48.3 | 31.2, 31.5, 31.4 | 33: met. Training and the thinnest link need 28 |
| Its last upload to saved, s | 10.7, 11.0, 8.5 | 1.38, 1.53, 1.40 | 2.5: met |
| Its bits up | | 23.1 in each | 23: missed |
| Its bits down | | 9.7 in each | 12: met |
| A node's peak memory, MB | 3,327, 3,329, 3,328 | 702, 717, 714 | 1,500: met |
| A node's peak scratch space, MB | 1,352, 1,208, 638 | 3,745, 4,341, 3,755 | |
| The nodes' CPU, s | 258, 231, 213 | 232, 245, 219 | |
| The nodes' disk writes, GB | 37.5, 38.0, 38.0 | 31.9, 32.2, 31.7 | |
| A site's CPU a round, s | 4.0, 3.4, 3.1 | 31.9, 32.7, 30.6 | |
| A simulated site's peak memory, MB | 916, 917, 916 | 1,094, 1,093, 1,089 | |
| Largest error | 1.2e-4 | 8.0e-4 | 1e-3: met |
| **At `precision = 0.1`, in one run**: versions 1, 2 and 3, s | | 48.8, 26.1 and 25.2 | 26 for version 3: met |
| Version 3's bits up and down | | 16.3 and 4.3 | 17 and 6: met |
| Largest error | | 0.074 | 0.1: met |
| **`far_rounds`**: median round, s | 1.76, 1.73, 1.72 | 0.494, 0.495, 0.485 | 0.55: met |
| **`small_rounds`**: versions a second | 6.4, 8.5, 6.5 | 9.8, 9.4, 10.4 | 20: missed |
| Median round, s | 0.118, 0.115, 0.115 | 0.098, 0.103, 0.093 | |
| **`slow_transfers`**: training kept, with all sites counted | 0.426, 0.426, 0.425 | 0.783, 0.784, 0.788 | 0.80: missed |
| Wall, s | 75.2, 75.1, 75.0 | 76.7, 76.5, 76.8 | 80: met |
| **`crowded_links`**: wall, s | 172.0, 173.1, 172.4 | 164.0, 163.8, 163.3 | No worse: met |
| Training kept | 0.818 in each | 0.845, 0.840, 0.843 | No worse: met |
| Updates counted | 279 in each | 279, 278, 278 | No worse: missed by one |
| **`big_hospitals`**: wall, s | 86.3, 87.6, 86.6 | 85.7, 85.0, 84.9 | No worse: met |
| Updates counted | 187, 191, 191 | 187, 191, 191 | No worse: met |
| **`blinking_links`**: wall, s | 163.8, 163.7, 163.9 | 163.1, 163.0, 163.1 | No worse: met |
| Training kept, with all sites counted | 0.935, 0.936, 0.936 | 0.937, 0.937, 0.938 | No worse: met |

In `consortium` and `links_100m`, the simulated sites write neither their models nor their uploads to disk.

## In turn with the first version

The larger scenario is `flat_out` with 100 sites, a quorum of 90, one normal tensor of 1M parameters and two versions. A tenth of the sites vanish after sharing their keys.

| Figure | First | New |
|---|---|---|
| The cores waited for the host, s | 0, 8, 3 | 2, 35, 9 |
| **`small_rounds`**: versions a second | 11.3, 9.0, 7.7 | 10.7, 8.4, 9.8 |
| Updates counted, of 1,440 | 1,386, 1,387, 1,405 | All |
| **100 sites and 1M parameters**: version 1, s | 0.59, 0.84, 0.62 | 2.35, 3.38, 2.92 |
| Version 2, s | 0.51, 0.82, 0.54 | 1.98, 2.67, 2.29 |
| Its last upload to saved, s | 0.16, 0.39, 0.19 | 0.33, 0.40, 0.39 |
| The nodes' CPU, s | 6.6, 13.9, 7.1 | 14.2, 18.3, 17.1 |
| The nodes' disk writes, MB | 61, 57, 63 | 329, 358, 341 |
| A site's CPU a round, s | 0.11, 0.14, 0.12 | 0.53, 0.66, 0.63 |

## Single runs

**Flower** 1.42 played that size with `bench/flower_secagg.py --sites 100 --params 1e6 --drop 0.1 --workers 12`, which has no network, disk or proofs. Its average was right.
The round took 52.6 s, of which 42.9 s were the server's unmasking, and would take 44.2 s with a machine for each site. It ran **at the same time** as FLARE's small load.

**FLARE** played the loads of `bench/flare/compare.py`. We ran only its chunked tuning for the large one, which was the faster in both earlier comparisons.

| Load | System | Median round, s | Server, GB | Site, GB | Error |
|---|---|---|---|---|---|
| 100M parameters, 4 sites | wardround | 8.34, of 12.02, 8.34 and 7.86 | 0.79 | 1.07 | 7.8e-4 |
| | FLARE | 11.53, of 11.53, 11.07 and 12.37 | 6.91 | 1.46 | 3.9e-6 |
| 1,000 parameters, 9 sites | wardround | 0.062 | 0.076 | 0.111 | 1.4e-6 |
| | FLARE | 0.410 | 0.821 | 0.234 | 4.6e-6 |

wardround takes 0.72 and 0.15 of FLARE's time, which **misses** the targets of a half and a tenth. It meets that of less memory. [The last tuning](tuning-large-rounds.md) gained nothing that shows here, since the large load took 8.39 s before it.

**`links_100m`** has twelve sites with 100M parameters and no training, and nodes and sites of 1 Gbit/s. Version 1 took 48.8 s. Version 2 took 25.9 s, which **meets** the target of 28 s, against a floor of 19 s. They were saved 7.0 and 4.8 s after their last uploads, and a node held 656 MB.

## What got slower or larger

Against 0.3.0, a site uses nine times the processor time in `consortium`, and three to six times in the four scenarios with models of middling size. In `consortium` it holds a fifth more memory, and a node three times the scratch space. `slow_transfers` takes 2% longer.
Against the first version, a round of 100 sites on one machine takes four times as long, and the nodes write over five times as much. Small rounds are no faster than they were then.

## Not run

We had no time for `flat_100`, so the nodes' processor time for each GB has no verdict. Nor did we run version 5 of `consortium`, a forest of 200 trees, or 0.3.0 on `links_100m` and FLARE's loads.
