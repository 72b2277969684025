# What proven uploads cost

Every upload now carries a proof, under a new encoding, and models live in a chunk store. We timed all of that together against release 0.3.0, so these runs cannot say what each change costs by itself.

A consortium with a large model got about 15% faster. A full-size round with all 300 sites on one machine takes four times as long. With a large model, a site needs about twice the memory and eight to ten times the processor time.

## Method

*Old* is release 0.3.0 (`21b7af2`). The commits took turns, old first, for three runs each with no warm-up, as in [the baseline](baseline.md). Each was played by its own simulator.
The machines had 32 virtual AMD EPYC cores and 128 GiB, and their hosts had other tenants. The second had no AVX-512 IFMA, which the fastest prover needs. We did not note whether the first had it.

```sh
cargo build --release --locked -p wardround -p wardround-sim
target/release/wardround sim scenarios/NAME.toml --report NAME.json
```

Every run that finished had empty `violations` and `not_run`, saved all its versions and had no unexplained election. The new commits aborted and repeated no round. Each cell below has runs 1, 2 and 3 in order.

## Twelve sites: `8042c6bb`

This commit is from **before [the prover's last tuning](proof-speed.md)**. To save time, `consortium`, `far_rounds` and `small_consortium` ran **at the same time**, and the old commit played only the first three versions of `consortium`, without the leader's death.
The baseline has its five. The old median round of `far_rounds` was 1.62 s there, so the company cost it about 5%.

| Figure | Old | New |
|---|---|---|
| Whole run: CPU, s | 1,021, 836, 841 | 2,735, 2,918, 2,975 |
| Its cores waited for the host, s | 87, 19, 1 | 17, 12, 17 |
| **`consortium`**: version 1, s | 60.5, 56.4, 58.5 | 56.7, 56.4, 61.0 |
| Version 2, s | 48.8, 48.4, 48.3 | 41.2, 42.1, 42.4 |
| Version 3, s | 48.2, 47.7, 49.7 | 39.8, 41.3, 39.4 |
| Version 4, with the leader's death, s | | 43.5, 39.9, 45.9 |
| Version 5, s | | 40.0, 41.0, 42.1 |
| Last upload to saved in version 3, s | 8.7, 8.3, 10.1 | 6.9, 5.5, 6.9 |
| The same in version 5, s | | 5.7, 5.8, 6.6 |
| The stall at the leader's death, s | | 1.9, 2.5, 2.5, with no accepted upload sent again |
| Stretch | | 4.40, 4.39, 4.59 |
| Bits up, by version | | 32.1, 25.1, 23.1, 23.1 and 23.1 in each run |
| Bits down, by version | | 32, 9.7, 9.7, 9.8 and 9.8 in each run |
| A site's upload a round, MB | 439, 439, 439 | 349, 352, 364 |
| A site's CPU a round, s | 4.2, 3.2, 3.3 | 29.0, 31.8, 31.4 |
| Of that, proving, s | | 25.3, 27.9, 27.5 |
| A site's peak memory, MB | 916, 916, 916 | 1,744, 1,749, 1,742 |
| A node's peak memory, MB | 3,324, 3,323, 3,331 | 3,079, 3,070, 3,070 |
| The nodes' CPU, s | 268, 190, 209 for three versions | 317, 316, 355 for five |
| The nodes' disk writes, GB | 36.6, 36.3, 38.8 for three versions | 52.5, 51.8, 55.2 for five |
| Between nodes, GB | | 28.1, 26.4, 29.8 |
| All cores were busy, s | not noted by the simulator | 40, 49, 46 |
| Largest error | 1.2e-4 | 8.0e-4 |
| **`far_rounds`**: wall, s | 85.5, 86.2, 85.3 | 89.8, 89.4, 89.2 |
| Median round, s | 1.70, 1.71, 1.68 | 1.73, 1.75, 1.76 |
| Slowest round, s | 1.93, 2.06, 2.00 | 2.27, 2.09, 2.14 |
| A site's upload a round, kB | 52, 53, 51 | 88, 88, 88 |
| A site's proving a round, ms | | 13, 13, 14 |
| The nodes' CPU, s | 34.8, 35.6, 31.5 | 37.4, 37.7, 39.1 |

**`small_consortium` has no verdict.** We allowed it 335 s, which was too little. In all six runs it had saved 35 of its 40 versions by then, and wrote no report.

## Many sites: `fd189377`

This commit has the tuned prover. The scenarios ran one after the other, and `flat_out` was cut to two versions on both commits. A third would have had shorter uploads.

| Figure | Old | New |
|---|---|---|
| Whole run: CPU, s | 1,405, 795, 746 | 4,237, 3,882, 3,673 |
| Its cores waited for the host, s | 4, 0, 0 | 3, 1, 1 |
| **`flat_out`**: version 1, s | 51.2, 13.6, 13.0 | 84.1, 63.2, 61.5 |
| Version 2, s | 14.6, 12.6, 12.9 | 55.3, 57.1, 53.1 |
| Aborted rounds | 1 (`too_few_uploads`, in version 1), 0, 0 | 0, 0, 0 |
| Last upload to saved in version 1, s | 1.5, 1.4, 1.5 | 10.1, 3.1, 4.0 |
| The same in version 2, s | 1.5, 1.6, 1.8 | 2.7, 2.2, 2.2 |
| The nodes' CPU from seal to end, both rounds, s | 23.0, 23.5, 23.5 | 48.1, 45.1, 46.6 |
| Bits up, by version | | 34.2 and 27.6 in each run |
| Bits down in version 2 | | 18.9, 18.6, 18.9 |
| A site's upload a round, MB | 80.1 | 77.4 |
| A site's CPU a round, s | 1.07, 0.75, 0.75 | 6.11, 5.69, 5.39 |
| Of that, proving, s | | 4.89, 4.59, 4.35 |
| A site's peak memory, MB | 204, 205, 204 | 409, 409, 411 |
| A node's peak memory, MB | 1,293, 1,268, 1,269 | 1,398, 1,367, 1,365 |
| The nodes' CPU, both rounds, s | 335, 202, 199 | 413, 335, 311 |
| A node's peak scratch space, GB | 0.24, 0, 0 | 10.5, 8.8, 11.4 |
| The nodes' disk writes, GB | 11.1, 7.6, 7.0 | 49.2, 50.3, 49.5 |
| All cores were busy, s | 25, 12, 10 | 120, 110, 104 |
| Largest error | 8.5e-5 | 8.0e-4 |
| **`small_rounds`**: wall, s | 7.03, 8.68, 6.78 | 8.24, 7.96, 7.48 |
| Median round, s | 0.114, 0.107, 0.112 | 0.135, 0.131, 0.123 |
| Slowest round, s | 0.27, 2.18, 0.15 | 0.19, 0.19, 0.19 |
| A site's upload a round, kB | 37, 38, 37 | 62, 62, 62 |
| A site's proving a round, ms | | 10, 10, 10 |
| The nodes' CPU, s | 23.0, 25.6, 23.6 | 28.9, 27.6, 25.5 |

## What explains the figures

- The time of `flat_out` is the sites' work. 300 sites at 5.4 to 6.1 s each keep 32 cores busy for 51 to 57 s. Real hospitals prove on their own machines.
- We had guessed 3 s for proving 20M values, and it took 4.4 to 4.9 s for each invited site. [The prover alone](../docs/performance.md#proofs) takes 2.8 to 3.6 s with AVX2 on another machine. Here every virtual core was busy, which may be the rest.
- The error grew tenfold in `flat_out` by design, since a step may now use all of its `precision` of 1e-3.

## What they do not explain

- **The nodes write about seven times as much to disk in `flat_out`.** The extra 42 GB are about the size of all its uploads. Our guess is that uploads which are sent while they are proven stay open for longer, and so go to scratch files. We did not check it.
- A site's memory has doubled in both large scenarios, and we did not find out what holds it.
- `consortium` still misses its targets of 33 s a version, 2.5 s from the last upload and 1.5 GB on a node. `far_rounds` misses its 0.55 s, and `small_rounds` its ten versions a second.

We did not run `larkspur`, `fanout`, `slow_transfers`, `larkspur_links` or the comparison with FLARE. Nor did we time the fixes that followed `fd189377`.
