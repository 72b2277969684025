# The first version's figures

Commit `dfb7a2d` is the first in which whole studies ran under the simulator. Later speed is measured against it.

The machine had 32 virtual cores of an AMD EPYC and ran nothing else, but shared its host. One core masked at 11.8 GB/s, hashed at 3.4,
encrypted at 4.1 and moved 2.6 over loopback (medians of three). Each scenario was run as `wardround sim scenarios/NAME.toml --report r.json`.

| | `smoke` | `flat_out` | `larkspur` |
|---|---|---|---|
| `wall_s` of each run | 9.45, 9.47, 9.28 | 51.3, 39.9, 32.8 | 75.2 |
| versions | 5 | 3 | 4 |
| `ideal_s` | 2.3 to 2.4 | 0 | 53.9 |
| a round, s | 0.6 at best, 3.5 at worst | 10.6 to 13.5; once 25.5 | 18.7 to 19.0 |
| last upload to saved, s | 0.04; up to 1.0 in the round with the fault | 1.4 to 2.0 | 2.0 to 2.1 |
| stall after the leader's death, s | 1.08, 0.96, 1.00 | | 1.03 |
| nodes' CPU-s a round | 0.4 to 0.6 | 112, 107, 90 | 124 |
| of which unmasking | 0.05 to 0.08 | 13, 15, 12 | 33 |
| a node's peak memory, MB | 33 to 35 | 2,142, 2,060, 2,064 | 2,126 |
| nodes' disk writes a round, MB | 4 | 349, 467, 394 | 572 |
| a site's CPU-s a round | 0.03 to 0.04 | 1.24, 0.90, 0.77 | 0.80 |
| a site's peak memory, MB | 16 | 189 | 190 |
| a site's upload, MB | 0.05 | 80.03 | 80.27 |
| largest relative error | 1.0e-5 | 1.5e-4 | 2.1e-4 |

No run broke a promise or aborted a round. The spread of `flat_out` is the host's: in the three series of runs, the virtual cores waited 109, 39 and 0.5 s for real ones.

What stood out: two rounds of `smoke` sat out a fixed wait of 3 s; nodes were over their 2 GB; sites were over their 0.6 CPU-seconds; and `larkspur`
took 1.40 times its ideal. [Bottlenecks](bottlenecks.md) follows these up.
