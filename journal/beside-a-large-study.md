# A small study beside a large one

## The question

Small uploads have memory of their own, studies take turns at the verifier and on the links, and a small sum does not wait for a large one's. Does that keep a small study's rounds within twice their time alone?

## The answer

**Yes, on average and in the median, but not in every round.** We changed nothing for it.

`bench/beside.py` plays `scenarios/beside_a_large_one.toml`. Nine sites save two versions of 31M parameters with no training time, on three replicas of 1 Gbit/s. Six of the same sites run 200 rounds of 1,000 parameters on the same links, with a round trip of 20 ms. The rounds after the large study's end are the ones *alone*.
These are three runs of commit `4bc2ff2b` on 32 AMD EPYC cores.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| The mean round alone and beside, ms | 175, 235 | 194, 331 | 223, 321 |
| Their ratio | 1.34 | 1.71 | 1.44 |
| The median, ms | 175, 223 | 193, 253 | 222, 258 |
| The 90th percentile, ms | 179, 297 | 203, 623 | 245, 481 |
| The slowest, ms | 184, 343 | 233, 866 | 268, 879 |
| The cores' wait for their host, with the benchmark before it, s | 3 | 389 | 555 |

In the one run that had its cores to itself, even the slowest round took under twice the mean alone. In the other two, at least a tenth of the rounds took longer than that.

On a shared machine we also timed each stage of each round. All stages slowed about alike, which suggests that the large study's provers took the cores, and not that one queue in a node held the rounds up. Real sites do not share a node's cores.

The simulator's links let connections take turns, and have no deep buffers. A real router may delay a small study's packets behind a large upload for longer. We did not try that, or a model of over 31M parameters.
