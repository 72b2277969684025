# Hundreds of sites on one machine, with streaming

**The problem.** After [the streamed round](streamed-rounds-timed.md) had landed, one version of `flat_out` ran into a limit of 89 s, and `failover` seemed slower in test builds. Neither had been timed on a quiet machine.

**The method.** Commit `8c0911a3` and release 0.3.0 took turns, three times each, on 32 virtual AMD EPYC cores without IFMA. `flat_out` was cut to two versions. Every run saved all its versions, with no violation, abort or unexplained election.

```sh
target/release/wardround sim scenarios/NAME.toml --report NAME.json
```

| Figure | 0.3.0 | `8c0911a3` |
|---|---|---|
| **`failover`**: eight versions, s | 41.3, 41.6, 41.4 | 45.8, 45.0, 46.0 |
| The stall at the leader's death, s | 1.13, 1.00, 1.02 | 1.16, 1.05, 1.10 |
| The stall when all lose power for 3 s, s | 4.37, 4.33, 4.42 | 4.49, 4.44, 4.46 |
| A site's CPU a round, ms | 89, 89, 94 | 210, 212, 220 |
| Of that, proving, ms | | 73, 74, 78 |
| A node's peak memory, MB | 291, 308, 300 | 412, 431, 444 |
| **`flat_out`**: version 1, s | 21.5, 14.8, 15.1 | 86.1, 84.0, 84.6 |
| Version 2, s | 14.9, 14.2, 14.7 | 70.3, 68.8, 69.9 |
| A site's CPU a round, s | 1.17, 0.83, 0.88 | 6.45, 6.31, 6.49 |
| Of that, proving, s | | 4.76, 4.67, 4.82 |
| A site's peak memory, MB | 205, 205, 205 | 307, 307, 304 |
| The nodes' CPU for both versions, s | 234, 220, 228 | 377, 367, 374 |
| The nodes' disk writes for both, GB | 7.5, 7.8, 7.1 | 22.6, 21.0, 22.4 |
| A node's peak memory, MB | 1,274, 1,270, 1,274 | 1,018, 1,031, 1,013 |

**Both are slower than 0.3.0.** `failover` was to get no worse, and takes a tenth longer. Its stalls have hardly changed. Some 270 sites that each need 0.12 s more keep 32 cores busy for a second a round, which is more than the difference.

`flat_out` takes nearly five times as long, with all cores busy for three quarters of that time. Its version 2 also took 53 to 57 s [before streaming](cost-of-proofs.md), on another host. A site's CPU time explains about half of that rise, and we did not find the rest. The nodes then wrote 49 GB.

**The profile.** We ran `perf` over `flat_out` with 48 sites, on a busy machine with IFMA. The commitments' kernel took 35% of all samples, with its table. Linux took 20%, and 8% went on zeroing new pages. In a second profile, the largest part of the page faults was the simulator's own making of updates.
No other function reached 4%. We had hoped for a copy or an allocation that could go, found none, and changed nothing. [The kernel](proof-speed.md) has been tuned twice, and is at about half its roofline.
