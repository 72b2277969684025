# The baseline for 0.4.0

Release 0.4.0 is to make rounds cheaper for small consortia with large models, far sites or thin links. Before that work we wanted figures to start from, and to know whether the fixes since 0.3.0 have cost time.

## Method

*Old* is release 0.3.0 (`21b7af2`). *New* is `c5a1038b`, "tests: expect one figure for poison from plan", which is from before the cap on weights. They took turns, old first, for three runs each with no warm-up.
The machine had 32 virtual AMD EPYC cores, 128 GiB and one disk. It ran nothing else, but its host had other tenants. Each commit was played by its own simulator:

```sh
cargo build --release --locked -p wardround -p wardround-sim
target/release/wardround sim scenarios/NAME.toml --report NAME.json
```

A run played `small_rounds`, then `far_rounds` and `slow_transfers` **at the same time**, since both mostly wait, and then `consortium`.
Every one of them saved all its versions, with no violation, aborted round or unexplained election. A scenario's error was the same in all six runs, and at most 1.2e-4.

## Every run

Each cell has runs 1, 2 and 3 in order. The targets are those of `bench/targets.py`, held against the new median. The old simulator does not report stretch, overhead or the traffic between nodes.

| Figure | Old | New | Target |
|---|---|---|---|
| Whole run: CPU, s | 1,027, 1,041, 1,103 | 1,108, 1,104, not measured apart | |
| Whole run: its cores waited for the host, s | 1, 481, 27 | 41, 89, 328 with the runs beside FLARE | |
| **`consortium`**: wall, s | 251.0, 276.2, 263.1 | 252.7, 257.7, 256.6 | |
| The slower of versions 3 and 5, s | 49.7, 61.6, 53.2 | 49.1, 50.7, 53.9 | 33: missed |
| Its overhead, s | | 39.1, 40.6, 43.8 | |
| Last upload to saved, the slower of those two, s | 9.9, 21.2, 10.4 | 9.4, 10.2, 13.8 | 2.5: missed |
| Stretch | | 5.02, 5.12, 5.10 | |
| Between nodes, MB | | 36,002, 35,327, 35,630 | |
| A node's peak memory, MB | 3,331, 3,335, 3,542 | 3,764, 3,763, 3,329 | 1,500: missed |
| The nodes' CPU, s | 329, 384, 369 | 369, 373, 392 | |
| A site's CPU a round, s | 3.11, 3.52, 3.37 | 3.44, 3.55, 3.60 | |
| A site's peak memory, MB | 917, 917, 916 | 920, 919, 919 | |
| A site's upload a round, MB | 439, 439, 460 | 439, 465, 439 | |
| **`far_rounds`**: wall, s | 81.6, 81.8, 81.2 | 83.6, 82.5, 81.5 | |
| Median round, all of it overhead, s | 1.620, 1.625, 1.616 | 1.660, 1.643, 1.627 | 0.55: missed |
| Between nodes, MB | | 41.2, 40.9, 40.6 | |
| The nodes' CPU, s | 29.5, 30.2, 33.5 | 32.2, 33.5, 32.3 | |
| A site's CPU a round, s | 0.053, 0.085, 0.061 | 0.023, 0.024, 0.023 | |
| **`slow_transfers`**: wall, s | 74.5, 74.5, 75.2 | 74.6, 74.7, 74.6 | 80: met |
| Training kept | 0.424, 0.425, 0.426 | 0.427, 0.427, 0.425 | 0.8: missed |
| Median overhead, s | | 6.93, 6.93, 7.01 | |
| Stretch | | 1.97, 1.97, 1.99 | |
| Between nodes, MB | | 496, 495, 496 | |
| The nodes' CPU, s | 22.2, 21.3, 33.6 | 24.2, 25.8, 24.9 | |
| A site's CPU a round, s | 0.175, 0.166, 0.196 | 0.194, 0.216, 0.214 | |
| **`small_rounds`**: wall, s | 11.08, 6.60, 10.28 | 11.09, 12.35, 8.37 | |
| Versions a second | 5.4, 9.1, 5.8 | 5.4, 4.9, 7.2 | 10: missed |
| Median round, all of it overhead, s | 0.109, 0.107, 0.132 | 0.111, 0.152, 0.139 | |
| Between nodes, MB | | 50.2, 49.2, 50.6 | |
| The nodes' CPU, s | 27.8, 22.7, 29.9 | 28.7, 32.1, 27.3 | |
| A site's CPU a round, s | 0.082, 0.017, 0.056 | 0.080, 0.059, 0.020 | |

These are the seconds of `consortium`'s five versions. The leader is killed in the fourth.

| Run | Old | New |
|---|---|---|
| 1 | 57.7, 49.3, 48.4, 45.9, 49.7 | 59.0, 48.6, 48.3, 47.7, 49.1 |
| 2 | 56.6, 48.6, 61.6, 51.6, 58.0 | 59.2, 49.3, 50.0, 48.5, 50.7 |
| 3 | 57.3, 50.3, 50.0, 52.3, 53.2 | 58.1, 48.5, 49.3, 46.9, 53.9 |

## Measured once, on the new commit only

**`larkspur_links`** ran before the others. It saved its four versions in 197.2 s (40.0, 52.1, 60.7 and 44.5) with no violation, but **aborted two rounds, where the target is none**. We did not keep the reasons. All cores were busy for 31 s of it.
Its stretch was 1.55, and the versions' overheads were 11.5, 26.2, 9.4 and 22.5 s. The nodes sent each other 10,910 MB and used 593 CPU-seconds, and the largest held 1,371 MB.

**Beside NVIDIA FLARE** 2.9.0, with PyTorch 2.16.0, `bench/flare/compare.py --runs 1` ran last. wardround masks every update and has three replicas, and FLARE does neither.

| Load | System | Median round, s | Server, GB | Site, GB | Error |
|---|---|---|---|---|---|
| 100M parameters, 4 sites | wardround | 17.3 | 2.44 | 2.10 | 5.4e-5 |
| | FLARE, streamed | 15.3 | 3.86 | 1.42 | 1.7e-6 |
| | FLARE, chunked | 11.8 | 7.22 | 1.31 | 3.9e-6 |
| 1,000 parameters, 9 sites | wardround | 0.096 | 0.055 | 0.097 | 1.5e-6 |
| | FLARE, inline | 0.418 | 0.811 | 0.229 | 4.4e-6 |

So wardround takes 1.46 times FLARE's best time with the large model, and 0.23 times with the small one.

## What got worse

These new medians lie above the old range by more than a hundredth. We have not looked for the causes.

- A round of `far_rounds` takes 1.4% longer (23 ms). It is the only one of these in which every new run is worse than every old one.
- A node's peak memory in `consortium` is 13% higher. The 428 MB are about one copy of the model, and the third new run did not have them.
- The median round of `small_rounds` takes 27% longer. Its wall time is inside the old range, which is itself 6.6 to 11.1 s, so three runs cannot settle this.
- A site uses 5% more CPU in `consortium` and 22% more in `slow_transfers`, but 62% less in `far_rounds`. That figure includes the simulator's share, and the simulator changed too.

The lower median of `consortium`'s time is no gain: it is inside the old range, and the old commit's second run had a busy host.
