# Our targets, met and missed

We improved [the first version](first-version.md) in eight steps, and set the targets of each step before we began it. This page lists them with their newest figures. [The page on performance](../docs/performance.md) has only the main ones.

**Only the rows whose last column says 0.4.0 were measured [with proofs](cost-of-proofs.md).** Their runs of `flat_out` are from `fd189377`, before today's streaming. Every other figure is of release 0.3.0 or earlier, and so is its verdict. This release has another encoding and costs a site far more, so those figures may no longer hold.
Those rows name the commit that we measured or the one that recorded the figure. `7dc2ca0` is release 0.2.0. [Another entry](streamed-rounds-timed.md) has the targets that we set for 0.4.0.
"Tested" means that `make test` checks the row on every commit. The journal has [the conditions and the single runs of the release](benchmark-runs.md#release-020), and the links lead to those of the older rows.

Three older commits serve for comparison:

- `dfb7a2d` is the first version in which whole studies ran.
- `875819e` is the state before step 1.
- `7d6f251` is the state in the middle of step 3, before the present [rule for closing a round](../spec/scheduling.md).

In the commands, `sim NAME` is short for `wardround sim scenarios/NAME.toml --report r.json`, after `cargo build --release -p wardround -p wardround-sim`. `test NAME` is short for `cargo test --workspace --test NAME`.
A *fleet* is a run [on separate machines](../testing/sim/README.md#running-a-fleet), and `FOLDER` holds [the real intensive-care records](../examples/sepsis/README.md#on-real-records).
*Full size* is 300 sites and 20M parameters. The *ideal* is [a yardstick for a run's duration](../testing/sim/README.md#the-report) that is worked out from the scenario, and it is not a lower bound. [The glossary](../docs/glossary.md) has the other words.

## Step 1: close the privacy holes

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| A lie in any field that a site is told is refused, or turns the sum into noise, or is listed as harmless | Met | [Of 1,647 lies in 301 fields](binding.md#the-test-that-finds-fields-by-itself), 1,548 were refused, 17 gave noise, and 82 were in the 20 listed fields | `test binding` | `064c1d4`; tested |
| Each of the review's attacks fails, by a test that passes only with its fix | Met | All seven that were [tried again](second-review.md) failed. Only the site's own safeguards can still be removed one by one to check their tests | `test hostile`, `make safeguards` | `5b5339c`; tested |
| Our checks catch a model that is kept on one disk, and a skipped recovery gate | Met | Both are caught | `make planted-bugs` | Tested |
| A second independent attack, with what it finds mended | **Partly missed** | [Ten findings](second-review.md). Without differential privacy, a lying coordinator can still get one update from two rounds, and an operator can approximate one by revoking a site | `test hostile` | `5b5339c` |

## Step 2: the saved step is right, and no round is lost needlessly

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| `small_consortium` on five seeds needs no operator, and loses a round only at its two largest changes of scale or for want of a quorum | Met | 40 versions each. One or two rounds were lost, all for want of a quorum. Waiting for the missing sites makes a run take 2.2 to 3.9 times its ideal | `sim small_consortium`, seeds 41 to 45 | `7dc2ca0` |
| Each saved step is within 1e-3 of the weighted mean | Met | At most 8.0e-4 | `sim consortium`, `flat_out`, `far_rounds`, `small_rounds` | 0.4.0 |
| `failover` has no aborted round | Met | None in three runs | `sim failover` | `7dc2ca0` |
| `unusual_sites` on five seeds has no aborted round, and nobody is clipped | Met | None, and nobody | `sim unusual_sites`, seeds 64 to 68 | `7dc2ca0` |
| A full-size upload is at most 1% above 80 MB | **Missed in the first round** | 86 MB in the first round, and 69 MB in the second | `sim flat_out` | 0.4.0 |
| `time_boxed` gets no slower than at `875819e` | **Missed** | 93, 100 s, against 74, 78 s. A third pair was spoilt by other work on the machine | `sim time_boxed` | `7dc2ca0` |
| `larkspur` gets no slower than at `7d6f251` | **Missed** | 1.39, 1.41, 1.35 times the ideal. `7d6f251` took 1.27 to 1.36 on another day, and `875819e` took 1.30, 1.23, 1.26 in turn with these runs | `sim larkspur` | `7dc2ca0` |
| With 10% of the trainers poisoned, an AUROC of 0.81, later raised to 0.835 | Met | [0.843, 0.842 and 0.843](one-bound.md#hostile-trainers) under the three attacks | `python examples/sepsis/poison.py FOLDER OUT` | `336e0ec` |
| The defence costs at most 0.005 when nobody attacks | Met | 0.845 against 0.847 | The same | `336e0ec` |
| Nine real PyTorch studies come within 0.02 of plain averaging, with no repeated round | **Missed in one task** | [No repeat](unusual-hospitals.md#real-pytorch-training). One task of 21 in one study is 0.026 off, on the better side | The review's program is not in the repository. `make pytest/cluster` has one such study | `336e0ec` |
| A lying coordinator cannot switch median clipping off | **Partly missed** | [It can state a false median](one-bound.md#a-lying-coordinator-and-the-median), unless the charter signs a ceiling | | `336e0ec` |
| An independent attack on the encoding | Done | [Three faults were mended](attacking-the-encoding.md), and the limits that remain are documented | `test encoding` | Tested |

Step 8 has the newest run of 500 random worlds, which was also a target of this step.

## Step 3: one coordinator that is tested as it runs, and survives a sick node

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| The deterministic simulation runs the real node and catches the planted bugs, and a model checker covers the recovery gate | Met | | `make planted-bugs` | Tested |
| `make quick` takes under a minute after a small change | Met | [25 to 32 s](layout.md#make-quick) on 8 cores | `time make quick` | `cd1bddb` |
| Report the size of the product, before and after | Reported. **It grew** | From 33,750 to 57,123 lines, with the features of all eight steps. Named time constants fell from 120 to 50, and policy fields rose from 27 to 30 | `scripts/count.py 875819e 7dc2ca0` | `7dc2ca0` |
| Each heuristic is removed in turn, and kept only if something gets worse | Nearly met | [Of the last 31](heuristics.md#the-second-experiment), 4 were removed and 25 proved useful. Two stay although no harm showed | The switches were not kept | `690d1b9` |
| The restructuring costs no speed | Met for its later half | [The ranges overlap](layout.md#speed-before-and-after-the-restructuring) in three scenarios. Steps 2, 4 and 5 compare the final code with `875819e` | `sim flat_out`, `hostile`, `small_rounds` | `7144319` |
| An independent reader makes three small changes unaided | Met | [About 5 minutes](newcomers.md#as-a-new-maintainer), for an automated reader | | `d8152f2` |
| A node whose disk hangs, that cannot be reached, or that is 100 times slower: no gap of over 10 s, no aborted round, and 80% of the usual rate | Met, but for two cases | [At most 6.6 s, and at least 86%](sick-nodes.md#what-it-costs-fault-by-fault), in the cases that were repeated. In the wider table before that, single hung folders gave **11.0 s** once and **77%** once | `python bench/sick_nodes.py` | `6c7a44e` |
| The same for network and clock faults on separate machines, and everyone is back within 30 s of the clocks being put right | Met | [At most 6.6 s, and at least 85%](sick-nodes.md#on-separate-machines). A version came 2.4 s after the clocks were right | `python bench/sick_machines.py` | `48564ea` |
| The same for a path that loses only large packets | Met | [4.3 to 5.9 s](sick-nodes.md#a-path-that-drops-large-packets), at the usual rate | `python bench/sick_processes.py 3:follower:small_packets_sites --training 3` | `970e8d8` |
| The same for a node that is ten times slower | **Missed** | [55% and 68%](sick-nodes.md#a-keener-rule-which-we-did-not-take) of the rate | `python bench/sick_nodes.py 3:leader:slow_10 3:follower:slow_10` | `970e8d8` |
| Elections do not split at round trips of 800 ms | Met | [0 of 54](crossing-pre-votes.md#the-result), down from 19 | `sim slow_deaths` | `48564ea` |
| No election that a fault does not explain | **Missed** | 1 in three runs of `fanout`, and 0 in three of `larkspur`, on 32 cores. `real_rush` had [three](benchmark-runs.md#at-real-speed). On one overloaded 8-core machine, [**two of six runs** of `fanout`](thousands-of-sites.md#what-is-still-wrong-on-one-overloaded-machine) had some at `37b43d4` | `sim fanout`, `larkspur` | `7dc2ca0` |
| The tests catch ten bugs that an independent review plants | **Missed** | [They caught two](sick-nodes-review.md#ten-planted-bugs). New checks catch the other eight | | `5019d44` |

Step 8 has the newest run of 100,000 seeds, which was also a target of this step.

## Step 4: every healthy hospital is counted, and its training is kept

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| `real_rush`: 0.85 of the training kept, 0.75 in round 1, and no version over 630 s | Met in one run | [0.860, 0.841, and 608, 610 and 619 s](benchmark-runs.md#at-real-speed). [Three runs of `e67cded`](time-box.md#the-results) met it too. Since then, [a leader's death can lengthen a round by 74 s](bugs/punctual-site-left-out.md), which we have not timed | A fleet, with `bench/leader_dies.py` | `7dc2ca0` |
| `real_rush`: every region is counted at 0.9 of the best | Met in one run | 0.92 | The same | `7dc2ca0` |
| `real_rush`: the leader's death changes neither who is counted nor when the round closes | **Missed for the time** | All 273 sites that did not drop were counted, but that round took 9 to 10 s longer. The run also had **three elections that no fault explains** | The same | `7dc2ca0` |
| `big_hospitals`: 0.9 of the records counted, and each of the three largest hospitals in 0.8 of the rounds, within 90 s | Met | 0.977, and 0.92 to 1, in 84.7 to 85.6 s | `sim big_hospitals` | `7dc2ca0` |
| `crowded_links`: 0.8 of the training kept, 30 s a version, and every region counted at 0.9 of the best | Met | 0.82, 28.8 to 29.1 s, and 0.97 | `sim crowded_links` | `7dc2ca0` |
| `short_outages`: no aborted round, and no training lost | Met | None in three runs | `sim short_outages` | `7dc2ca0` |
| `blinking_links`: 95% of the sites in every round, and no slower than without the outages | Met | Every site. 163.7 to 164.1 s, against 163.7 to 164.0 s | `sim blinking_links`, with and without its `site_event` | `7dc2ca0` |
| `brief_dropouts`: no aborted round | Met | None in three runs | `sim brief_dropouts` | `7dc2ca0` |
| `brief_dropouts`: at most 1.5 times the ideal | **Missed** | 1.72, 1.73, 1.66. [The outages and each round's exchanges](late-rounds.md#brief_dropouts-no-rule-is-wrong) alone take it past 1.5 | The same | `7dc2ca0` |
| `larkspur`: at most 1.3 times the ideal, with more records counted than at `7d6f251` | **Missed** | 1.39, 1.41, 1.35, with 0.59, 0.64, 0.56 of the records. `7d6f251` counted 0.56 to 0.58 on another day | `sim larkspur` | `7dc2ca0` |
| `larkspur`: at most 1.2 when rounds close at the quorum | **Missed** | 1.40, 1.35, 1.35 | The same with `--set inclusion=0` | `7dc2ca0` |
| `time_boxed`: 0.9 of the versions an hour at `7d6f251`, no lower a product of that and the records counted, and no region counted less | **Missed** | 0.83 and 0.77 of the rate. The product was 764 and 711, and 830 to 909 for `7d6f251` on another day. No region was counted less. A third pair was spoilt by other work | `sim time_boxed` | `7dc2ca0` |
| `long_tail`: the same | **Narrowly missed** | 0.92, 0.86 and 0.89 of the rate. The product was 193, 192, 198, and 182 to 211 for `7d6f251` on another day. Rural sites were counted at 0.63 to 0.64, against 0.64 to 0.65 | `sim long_tail` | `7dc2ca0` |
| No stall of over 2 s when the leader dies, even if it restarts at once | Met | [1.0 s at the median, and 1.6 s at most](bugs/first-bugs.md#a-leader-that-restarted-at-once-stalled-a-round-for-over-3-s), in 252 deaths | `sim leader_deaths`, `leader_restarts` | `48564ea` |
| Report the accuracy of two studies whose largest hospitals are slow | Reported | [0.975 and 0.747](closing-rule.md#the-second-rule-the-time-box-is-a-promise), where plain averaging gives 0.983 and 0.747 | The review's program is not in the repository | `a02eb1e` |
| Report the time to an AUROC of 0.83 on real records | Reported. **It hardly moved** | [633 to 657 s](time-box.md#on-real-records), against 645 to 751 s at `7d6f251` | `python examples/sepsis/time_box.py`, with the options at that link | `cc0ab36` |

## Step 5: three nodes serve 10,000 sites, or twenty studies

A figure that begins with a ratio compares the medians of three runs with those of `875819e`. The rows of 0.4.0 hold its runs against runs of that commit on another day.

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| `small_rounds`: 2.5 times the versions a second | **Missed** | 1.03: 9.9, 9.9, 9.6, against 9.6, 8.6, 10.2 | `sim small_rounds` | 0.4.0 |
| `fanout`: a third of the nodes' CPU time | **Missed** | 0.87: 112, 103, 109 s, against 140, 125, 117 s | `sim fanout` | `7dc2ca0` |
| `fanout`: a fifth of the nodes' disk writes | **Missed** | 0.82: 672, 675, 678 MB, against 819, 823, 818 MB | `sim fanout` | `7dc2ca0` |
| `flat_out`: 0.7 of the nodes' CPU time | **Missed** | 1.55: 207, 168, 156 s a round, against 105, 108, 109 s a round | `sim flat_out` | 0.4.0 |
| `flat_out`: no more CPU time at a site | **Missed** | 8.5: 6.1, 5.7, 5.4 s a round, against 0.65, 0.68, 0.67 s a round | `sim flat_out` | 0.4.0 |
| `real_rush`: 0.4 of the nodes' CPU time, and no more at the sites | **Missed** | [1.24 to 1.34 at the nodes, and 1.5 to 2.0 at the sites](large-uploads.md#the-results-at-real-speed), in one round of 120 sites. The new round counts 109 sites, and the old one 80 | `sim real_rush`, cut down | `2262209` |
| 10,000 sites on three 8-core nodes, with the leader killed: 1.25 times the ideal, and no other election | Met in one run | [1.07, and no other election](thousands-of-sites.md#ten-thousand-sites-on-separate-machines) | A fleet, with `ten_thousand.toml` | Just before `37b43d4` |
| 3,000 sites and 20M parameters on three 4-core nodes: no election, and 2 GB on a node | **Missed** | [One election and 2.4 GB](large-uploads.md#three-thousand-sites). After a mend, an unfinished run had three elections and 2.2 GB | A fleet, with `many_sites.toml` | `2262209`, `4b1b4ed` |
| Twenty small studies beside a full-size one, with faults: each within 1.25 times its ideal | Met in one run | [0.99 to 1.05](fleet-runs.md#twenty-studies) | A fleet, with `twenty_studies.toml` | `aa80e65` |
| Twelve nodes carry three times the bytes a second of three | **Missed** | [2.6 times](large-uploads.md#twelve-nodes-against-three), before aggregators [stopped taking uploads](bugs/spoiled-sum.md) | A fleet, with `flat_out.toml` | `2262209` |

## Step 6: differential privacy that the sites enforce

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| An AUROC of 0.79 in each of three runs, with the patient as the unit and epsilon 3 | Met | [0.827, 0.825 and 0.823](earlier-figures.md#what-differential-privacy-costs-in-accuracy) | `python examples/sepsis/private.py FOLDER OUT --epsilon 3` | `2e3a1d4` |
| The same with the hospital as the unit, 400 sites and epsilon 8 | Met | 0.816 to 0.823 in four runs | The same with `--unit hospital --sites 400 --epsilon 8` | `2e3a1d4` |
| A site's noise for 20M parameters takes at most 10 s on four cores | **Missed** | [18 s](earlier-figures.md#what-differential-privacy-costs-in-accuracy), while the trainer works. The library's sampler alone takes 15.9 s | `cargo run --release -p wardround-privacy --example noise_cost` | `74f7af2`, `79ce9f9` |
| The accounting agrees with `dp-accounting` | Met | | `make pytest/privacy` | Tested |
| A membership attack stays under epsilon, and exceeds it without the noise | Met | [A lower bound of 0.6](privacy.md#the-attacks) at epsilon 3, and of 4.7 without noise | `make pytest/privacy` | `74f7af2`; tested |
| With noise, two rounds on one model no longer give a site's update | Met | | `test hostile noise` | Tested |
| Subtracting sums identifies at most 10 of 400 hospitals | **Missed** | [21 and 38](measured-leaks.md#with-differential-privacy), which is about what epsilon 8 allows. Without noise it is all 400 | `python examples/sepsis/private_attacks.py FOLDER OUT` | `74f7af2` |
| Solving many sums and crafting a model both fail | Met | 6 of 400 hospitals were matched, and no record was read | The same | `74f7af2` |
| Without noise, pooled metrics do not give one hospital's counts | **Partly missed** | [With one known count of 10,000](metrics.md), 62 of 1,000 other counts can be recovered. A known count that is close to them gives 66% | `test evaluation known_count -- --nocapture` | `082e991` |
| The trainer cannot read the agent's keys | Met | On a kernel with Landlock or user namespaces | `make pytest/confinement pytest/escapes` | Tested |
| An independent attack on the noise | Done | [Four faults were mended](attacking-the-noise.md), and three limits are documented. [Poison hidden in the noise](../docs/privacy.md#poison) was mended later | `test agent privacy::` | Tested |

## Step 7: a data scientist's daily work

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| An independent reader gets from nothing to a learning curve with their own model | Met | [2 min 54 s with PyTorch, and 17 s more with Flower](newcomers.md#as-a-data-scientist). The reader was automated, so a person would take longer | [The tutorial](../docs/guides/data-scientist.md) | `d8152f2` |
| Clients for Flower and NVIDIA FLARE run unchanged | Met | With [a few exceptions](../docs/guides/flower-and-flare.md) | `make pytest/frameworks` | Tested |
| A LoRA round sends about the adapter's size | **Missed** | [2.08 times the adapter](frozen-and-local.md#measured) goes up, and 1.05 times comes down. It was 25 times | `pytest -s python/tests/test_models.py -k lora` | `f3e52dc` |
| A ResNet with batch normalization trains from the study that `init` writes | Met | [An accuracy of 0.985](frozen-and-local.md#measured) with ResNet-18, and no repeated round | `make pytest/models` has a small one | `f3e52dc` |
| A wheel for glibc 2.28 | Built, but **untested there** | [It needs no newer symbol](wheel.md). The container image, the wheel for Arm and the release workflow have never run | `make wheel`, `scripts/check-wheel` | `429e952` |

## Step 8: documents, a stable release and a last check

| Target | Verdict | Figure | Command | Commit |
|---|---|---|---|---|
| An independent reader marks every sentence that they read twice | Met | [256 passages were rewritten](newcomers.md#a-later-reading-of-the-documents), and [187 more](newcomers.md#a-reading-before-the-first-release) before the release. This page and the one on performance came later | | `842b013` |
| Stored samples of every message, data folder and backup | Met | About 620 samples, and one whole alliance | `make pytest/stored_alliances` | Tested |
| Every promise holds in an independent record of real clients, while nodes fail | Met, after one mend | [Ten runs with 253 faults and 3,030 versions](promise-check.md#the-third-check) passed every rule. Two rules had been loosened after earlier runs, and one earlier run missed its limit on progress | `python bench/promises/run.py local DIR --seed 11 --faults 28 --disk-images` | `7dc2ca0`, and its mends |
| 100,000 seeds of the deterministic simulation pass | **Missed** | [Three failed](long-runs.md#the-sweeps-of-release-020): one split the log after a change of replicas, and two were faults of the simulation. After their mends, one of 42,750 more failed, and is mended too | `wardround-dst --seeds 6000000..6100000` | `7dc2ca0` |
| 500 fresh random worlds have no wrong average, and only documented stalls | No wrong average | [493 passed](long-runs.md#the-sweeps-of-release-020). Five drew an event that was never played, and **two did not finish** | `wardround sim --any N`, for 100000 to 100499 | `7dc2ca0` |
| Memory and open files stay flat over 3,000 versions | **Missed** | [A node's memory seemed to level off near 100 MB](long-runs.md#the-sweeps-of-release-020), but it [grows by a few kB a version](bugs/memory-grows.md). Its open files rose from 98 to 125, as revoked sites kept calling | `sim whole_study` | `7dc2ca0` |
| One more attack on privacy | Done | [Two faults were mended](last-attack.md), and further limits are documented | `test agent terms::` | `31093c8`, `3a3d1d5` |
| Measure steps 2, 4 and 5 again, three runs each, in turn with `875819e` and the first version | **Partly done** | [Four scenarios](benchmark-runs.md#release-020) ran in turn with both. The rows above with another commit were not repeated, and `real_rush` ran once |  | `7dc2ca0` |
| `make demo` works from a fresh clone | Met | 4 min 15 s, most of it the build | `make demo` | `7dc2ca0` |
| `make test` takes under 20 minutes on 32 cores, and passes on 2 | Met, but one test can fail at random | It passed from a fresh clone in 19 minutes, on a machine that was very busy with other work. In the next run [three tests failed](bugs/first-bugs.md#three-tests-that-failed-just-before-the-release), and two causes are mended. The last run took 10 minutes with a warm build, and [two other tests needed changes](changed-tests.md#a-path-that-only-a-bug-let-the-random-seeds-reach), after which they passed. Each of the 75 suites passed on two cores, in 65 minutes together without the build | `make test` | `ca712ec`, `551a011` |
