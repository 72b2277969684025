# Figures of release 0.4.0 and before

The manual has only [the present release's figures](../docs/performance.md). These stood there before, and have not been measured again. [The old targets](targets.md) have more.

## What differential privacy costs in accuracy

These are runs of [`examples/sepsis/private.py`](../examples/sepsis/README.md#with-differential-privacy) on real nodes and agents, with 32,672 real ICU stays and logistic regression. Each figure is one run's AUROC on held-out patients, at a delta of 1e-6. They are older than release 0.3.0.
Every site is invited, the quorum is 90%, and 5% may collude. For comparison, the example's neural network reaches 0.845 without noise or clipping.

| | Epsilon 1 | Epsilon 3 | Epsilon 8 | Almost no noise |
|---|---|---|---|---|
| **The patient as the unit**, 100 sites, 50 rounds | 0.817 | **0.827, 0.825, 0.823** | 0.829 | 0.831 |
| The same, if each site added all the noise | 0.734 | 0.778 | 0.802 | |
| **The hospital as the unit**, 400 sites, 30 rounds | 0.796 | 0.818 | **0.816, 0.823, 0.816, 0.820** | 0.826 |
| The same, if each site added all the noise | 0.565 | 0.631 | 0.754 | |

![AUROC against epsilon for both units, beside local noise and almost no noise](figures/privacy.png)

## The sepsis example

Release 0.3.0 (`50299ff`) reached an AUROC of 0.8468, and a plain replay of the same counted sites 0.8463. These curves are from before release 0.2.0 (`5d72115`), where they reached 0.8454 and 0.8457.

![The learning curves](figures/sepsis-learning-curve.png)

## On separate machines

All runs were on AMD EPYC virtual machines, and each figure is from one run unless it says otherwise. *Ideal* is [the simulator's yardstick](../testing/sim/README.md#the-report) for a scenario's duration. **Misses are in bold.**
Each link leads to the conditions and the single runs in the journal.

| What | Result | Target | Commit |
|---|---|---|---|
| [Ten-minute rounds](benchmark-runs.md#at-real-speed) of 300 sites and 20M parameters on hospitals' links, with the leader killed | A version every 608 to 619 s, with 86% of the training kept. There were **three other elections** | 630 s and 85% | `7dc2ca0` |
| [Ten thousand sites](thousands-of-sites.md#ten-thousand-sites-on-separate-machines) and 100,000 parameters on three 8-core nodes, with the leader killed | 1.07 times the ideal, and no other election | 1.25, and no other election | Just before `37b43d4d` |
| [Twenty small studies](fleet-runs.md#twenty-studies) beside a large one, with nodes killed and paused | Each small study took 0.99 to 1.05 times its ideal | 1.25 | `aa80e65` |
| [A node that cannot be reached, or whose clock is a day off](sick-nodes.md#on-separate-machines) | At most 6.6 s without a version, and at least 85% of the usual rate | 10 s and 80% | `48564ea` |
| [Twelve nodes in place of three](large-uploads.md#twelve-nodes-against-three), for 300 sites and 20M parameters | 11.7 s a round in place of 30.6 s, which is **2.6 times** the bytes a second | 3 times | `22622099` |
| [Three thousand sites](large-uploads.md#three-thousand-sites) and 20M parameters on three 4-core nodes | A round of 283 s, with **one election** and up to **2.4 GB** on a node. After a mend, an unfinished run had **three elections** and up to **2.2 GB** | No election, and 2 GB | `22622099`, `4b1b4ed2` |
| [Four sites and 1.3B parameters](billion.md) in bfloat16, with the leader killed in mid-upload and the nodes' uploads on a `tmpfs` | Two checked versions, with up to 1.1 GB of memory and 31 GB of files on a node. **Round 1 stalled until we gave the nodes more room** | It finishes, within 1.5 GB | `dd7543cf` |

The last column names the commit that we measured or, where that was not noted, the commit that wrote the figure down. All but the last are older than release 0.3.0.
**The figures for twelve nodes no longer hold,** here and below. Nine of those nodes were aggregators, which [take no uploads since release 0.3.0](bugs/spoiled-sum.md).
The following runs are older than the present encoding and closing rule, and we have not repeated them:

- [Twelve nodes](fleet-runs.md#headroom-and-real-speed) saved a version from 3,000 sites in about 100 s, and one of 200M parameters in 200 s.
- [Power losses, partitions, a destroyed machine and a full disk](fleet-runs.md#real-faults) broke no promise and aborted no round. While a majority was up, the longest gap in a round was 3.9 s.

One of the two runs in the fourth row does not pass the checker. It breaks a rule that compares different machines' clocks, which we had not synchronised. [The journal](sick-nodes.md#on-separate-machines) has the details.

For a study of ten thousand sites, raise the limit on open files above 20,000. Each node held about 12,900 connections, and took up to 3.7 GB of memory.

## Slow hospitals

![Versions an hour against sites never counted](figures/long-tail.png)

`long_tail.toml` has 400 sites, a quarter of them on 2 Mbit/s links that break. `time_boxed.toml` is the same with trainers that can stop.
Below, training is *whole* if it always runs to its end, and *boxed* if it stops on time.
These are runs of commit `73e8a37`. Whole training ran on 8-core virtual machines, and boxed training on 32 cores, with nothing else running.
`python bench/long_tail.py target/release/wardround REPORTS PICTURE` repeats them. [The journal](benchmark-runs.md#slow-sites) has newer runs of the two rows with the default.

| Training, `inclusion` | Versions an hour | Records counted | Never counted | Counted share of invitations: city, rural |
|---|---|---|---|---|
| Whole, 0 | 420 | 0.48 | 24 | 0.69, 0.61 |
| Whole, 1 (the default), three runs | 376 to 405 | 0.51 to 0.53 | 19 to 21 | 0.70 to 0.71, 0.64 to 0.65 |
| Whole, 3 | 299 | 0.62 | 5 | 0.76, 0.73 |
| Whole, 8 | 147 | 0.87 | 1 | 0.86, 0.85 |
| **Boxed, 1**, three runs | **687 to 750** | **0.99** | **0** | 0.92, 0.88 to 0.89 |

About 8% of invitations are lost to dropouts whatever the rule. The boxed runs kept 0.81 to 0.82 of the training.

A small model's upload takes [eight bytes for each parameter](../spec/encoding.md), so a rural site needs 2 s of the 3 s box to send it, and the round waits for that.
Both scenarios were faster before that change, and counted fewer records. [The journal](closing-rule.md#the-targets) has each run, and the targets that this missed.

**With a few large hospitals,** which are also the slowest, the default counts them. `big_hospitals.toml` counts 0.98 or more of the records in 85 s. An earlier rule, which weighed sites and not records, counted 0.31 in 67 s.
In real training on ICU records, with 74% of them at one of five hospitals, the present rule took the AUROC from 0.660 to 0.747.

A site that sits a round out [fetches its step meanwhile](compact-steps.md#keeping-up-while-sitting-out), which gave 7% more versions an hour on 10 Mbit/s links.

**On real records,** with 100 hospitals, a box of half the median training time reached an AUROC of 0.80 in about half the time that whole training took. A box of the median gained less, and with one seed of three it gained nothing.
A shorter box pays for as long as the transfers are small beside it. [The journal](time-box.md#how-short-a-box-should-be) has the command and each run.

## Planning

`wardround plan` forecasts a study from its numbers. For the two scenarios above, it was given
`--parameters 50900 --training-s 3 --link 300:50:200:25 --link 100:2:10:120 --dropouts 0.08 --node-mbit 1000`:

| | Forecast | Simulated |
|---|---|---|
| Whole training: a round, sites counted, records counted | 7.9 s, 201, 0.61 | 8.9 to 9.6 s, 206 to 207, 0.51 to 0.53 |
| Time-boxed: the same | 3.7 s, 276, 1.00 | 4.8 to 5.2 s, 272 to 273, 0.99 |
| Time-boxed: training kept | 0.79 | 0.81 to 0.82 |

It closes its rounds with the leader's own rule, and takes `--inclusion`. It leaves out broken connections, faults, and the exchange of keys and shares, which takes over a second and so matters in a box of 3 s.
It also knows nothing of the scenario's two giant hospitals, which are seldom in time without a box.

## Earlier releases

**These figures are from before proofs, and this release may be slower.** [The page on separate machines](#on-separate-machines) has more of them, for 10,000 sites and for twenty studies at once.
The *ideal* is [a yardstick](../testing/sim/README.md#the-report) worked out from the scenario, and not a lower bound.

| What | Result | Release |
|---|---|---|
| [Full size with ten minutes for training](benchmark-runs.md#at-real-speed), on hospitals' links, with the leader killed | A version every 608 to 619 s in one run, with every online site counted and 86% of the possible training kept | 0.2.0 |
| [Full size with dropouts, slow sites and the leader's death](benchmark-runs.md#release-020), sped up 100 times (`larkspur`) | 1.35 to 1.41 times the ideal | 0.2.0 |
| Three rounds of 3,000 sites and a small model (`fanout`) | 103 to 112 s of the nodes' CPU time | 0.2.0 |
| Four full-size versions on unequal links (`larkspur_links`), once | 197 s, with two rounds aborted, where the target is none | 0.3.0 with later fixes (`c5a1038b`) |

## The yardsticks

**The floor** is the masking, hashing, encrypting, adding and sending that a round needs, at one core's rates times 32, plus three synced copies of the model (`bench/targets.py`).
It assumes 48 neighbours, which is more than `flat_out`'s high quorum needs. On the other hand, 32 virtual cores are not 32 times one:

| GB/s | mask | hash | encrypt | add | loopback |
|---|---|---|---|---|---|
| one core | 11.8 | 3.4 | 4.1 | 9.3 | 2.3 |
| all at once | 206 | 57 | 47 | 38 | 21 |

At the second row's rates the same work takes 11.7 s, and a round of release 0.3.0 took 13 to 15 s. The floor leaves out the proofs, which are now most of a round's work.

**Flower** 1.42's SecAgg+ unmasks on one core. `python bench/flower_secagg.py --sites 300 --drop 0.1` times it, with `flwr==1.42.0` and `psutil` installed:

| Run | Options | Unmasking, s | of which shares |
|---|---|---|---|
| A whole round, once, on another machine. It held 44 GB, and uploaded 160 MB a site | `--params 2e7` | 232 | |
| A whole round here, three times | `--params 2e7 --workers 30` | not known: we stopped each at 13 minutes | |
| Full-size unmasking here, three runs side by side | `--params 1e5 --unmask-params 2e7 --workers 10` | 333, 343, 335 | 121 to 122 |
| A tenth of the size here, once | `--params 2e6 --workers 30` | 99 | 84 |

The third row pads a small round's masked sum to 20M words, gives that to Flower's unchanged last stage, and checks the real part of the result.
It is probably too high: rebuilding shares does not depend on the model's size, yet took 1.44 times as long as in the last row, so those runs slowed each other or had a busier host.
Our target therefore stays a hundredth of the lowest full-size figure.

## Recovery

![Seconds to remove the masks, with 0, 10 and 33% of the sites absent](figures/recovery.png)

Each absent site costs at most one mask for each of its neighbours, and the ring widens only slowly with the cohort. On the complete graph it costs one for every counted site.
Rebuilding the secrets first takes 0.13 CPU-seconds with 100 of 300 absent, and 2.3 with 1,000 of 3,000.
The figures are from before release 0.4.0. They are one run of `cargo run --release -p wardround-secagg --example costs`, and `bench/plot.py` draws them.

## Other processors

Builds name no processor. The cipher, the hash, the curve and our own loops choose their instructions at run time. We have run on AMD EPYC and Intel Xeon.

**Arm has only been emulated, so it has no figures.** Commit `d1e7db5` was cross-compiled for `aarch64-unknown-linux-gnu` with Debian's Rust 1.96, in the `dev` profile and with no warning.
Under `qemu-aarch64`, three nodes and three sites saved two versions with the right weights. Both sets of test vectors matched, and the tests of the encoding,
the optimizers, compact steps and the site's state machine passed. The other tests have not run there.

## Release 0.4.0

### Rounds

The simulated sites and three replicas run the real software on one 32-core AMD EPYC machine. Its processor lacks the IFMA instructions that halve a proof's cost.
Each cell is the range of three runs, in which the releases took turns and every saved step was checked. Scenarios that mostly wait [ran side by side](release-0.4.0-timed.md). To play a scenario, or to compare two builds:

```sh
cargo build --release && target/release/wardround sim scenarios/NAME.toml --report report.json
make bench BENCH="--only NAME --against OTHER_BINARY"
```

| Scenario | Figure | 0.4.0 | 0.3.0 |
|---|---|---|---|
| `consortium`: 12 sites, 109M parameters, 10 s of training | Round 3, s | 31.2 to 31.5 | 48 to 51 |
| | The same at `precision = 0.1`, in one run | 25.2 | |
| | Round 1, s | 48 to 49 | 59 to 60 |
| | From the last upload to the save, s | 1.4 to 1.5 | 8.5 to 11 |
| | Bits for each parameter | 23.1 up, 9.7 down | 32 up |
| | A node's peak memory, GB | 0.70 to 0.72 | 3.3 |
| | A node's peak scratch space, GB | 3.7 to 4.3 | 0.6 to 1.4 |
| | A site's CPU time a round, s | 31 to 33 | 3.1 to 4.0 |
| `slow_transfers`: transfers outlast the time box | Training kept | 78% to 79% | 43% |
| | Five versions, s | 77 | 75 |
| `far_rounds`: a tiny model between regions | The median round, s | 0.49 | 1.7 to 1.8, or 1.6 alone |
| `small_rounds`: 24 sites and a tiny model | Versions a second | 9.4 to 10.4 | 6.4 to 8.5 |
| `flat_out`: 300 sites prove 20M parameters on those 32 cores | Round 2, s | 69 to 70 | 14 to 15 |
| `failover`: 300 sites, a small model and six faults | Eight versions, s | 45 to 46 | 41 to 42 |
| | The pause when the leader dies, s | 1.1 to 1.2 | 1.0 to 1.1 |

With 300 sites and full links, [six aggregators](aggregators-take-uploads.md#measurements) beside three replicas carried 1.6 to 1.9 times the bytes a second. A small study's average round took [1.3 to 1.7 times as long](beside-a-large-study.md) beside a large study as alone.

At 150 ms and 50 Mbit/s between the replicas, [100 rounds had no election](bugs/needless-elections.md). In one run, a replica with a link of 20 Mbit/s [slowed only the first round](thin-link.md).

### Faults

In [`soak`](soak.md), ten small studies save 1,000 versions each beside one of 20M parameters, with no operator. These are the small studies' delays in one run.

| Fault | Times | Median, s | Worst, s |
|---|---|---|---|
| The leader dies | 100 | 1.1 | 1.7 |
| A hospital reboots in half a second | 100 | 0.6 | 1.1 |
| A follower's disk fills | 1 | 0.0 | 0.0 |
| A hospital spoils a sum | 1 | 0.4 | 0.4 |

On four machines, [21 power cuts and 6 partitions](real-power-cuts.md) cost a study of 20M parameters no round.

### Algorithms

With twelve sites and 1.26 million records on that machine, [single runs](timing-the-algorithms.md) took 6 s for logistic regression, 9 s for Cox regression, 8 s for a Table 1 and 21 s for 60 rounds of SCAFFOLD.
A boosted tree of depth 6 on 183 features took 3.8 s, so 200 should take about 13 minutes.
