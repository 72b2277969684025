# Where `make test` spends its time

It took 16 minutes on 32 cores. Cargo runs one test program at a time, the Python tests waited for all of those, and their packages were installed in between.
Most of the long suites wait for processes: `test_networks.py` takes 115 s on two cores, and uses 34 s of CPU.

| Option | Outcome |
|---|---|
| A `make` target for each suite, one at a time for every five cores | Chosen. It needs no new tool, Rust and Python share one budget, and two cores still run one suite at a time. |
| `cargo-nextest` and `pytest-xdist` | Not tried. Nextest would have to be compiled first, and its process for each test would undo the lock that keeps the simulator's scenarios apart. |
| A target for each crate | Not tried. `cargo test -p` chooses its dependencies' features anew, and so builds them again. |

Suites that run side by side could draw the same port while a node was down. So a port is now [claimed](../crates/apps/local/src/ports.rs) until its process ends.

Each figure is one run of `time make test`, and all passed. The machine had 32 cores and was busy with other work, at a load of 130 to 370.

| From | Cores | Wall | CPU |
|---|---|---|---|
| A fresh clone of `8840392`, with the packages' downloads cached | 32 | 11 min 36 s, of which 5 min 31 s to install and build | 68 min |
| A finished build, shortly before `c7deea2` | 32 | 4 min 37 s | 20 min |
| The same, under `taskset -c 30,31` and at a raised priority | 2 | 19 min 50 s | 20 min |

A fresh build costs 38 minutes of CPU, so two cores should need about 20 minutes more for it. That was not run.

## One test set the pace

In the first of those runs the suites took 362 s, and `seeds` alone took 361; the next longest took 121. Its planted bug `no-resend` showed in only one of the 1,000 seeds that the test may try,
and it tried them on one core. It now tries the same seeds on up to eight, and the suite took 127 s.

That margin is thin. A change that shifts the simulation's draws may leave no seed that shows the bug, and the test will then fail.

## Single tests, for release 0.6.0

By release 0.5.0 the run took 28 minutes from a fresh clone, and the aim was 14. We first ran each test of that release by itself, on 32 cores that were also busy with other work:

| Part | Processor time | Its largest share |
|---|--:|---|
| The build of all tests, with the installs | 97 min | |
| 2,731 Rust tests | 178 min | The seeds take 87 min, and the model of five voters 6.5. |
| 1,420 Python tests | 81 min | They wait for half of their time. |
| Checking all targets, as clippy must | 18 min | |

That is 374 minutes, so no schedule can bring 32 cores under 11.7. The earlier guess, that the suites mostly wait, had stopped being true as the seeds grew.

cargo-nextest and pytest-xdist now schedule single tests, 24 at a time each, with the longest Rust tests first. The linters have their own folder and a low priority, and nothing waits for them.
One runner for both languages would pack better, but it would be our own code. It was not tried. The gain of each change by itself was not measured.

| Mistake on the way | What it did |
|---|---|
| A group of three for the scenarios, each of which asks for two threads | Those threads count against the group, so one scenario ran at a time. |
| `nproc` for the number of jobs | It answers with `OMP_NUM_THREADS`, so one test ran at a time wherever that is set to 1. The former Makefile had the same fault. |
| pytest's `tmp_path_retention_policy = "none"` beside `--basetemp` | It deleted no test's folder, and 45 GB filled the disk. `"failed"` deletes each as its test passes. |

**The aim was missed.** From a fresh clone of `1a93f7ee`, one run took 19 min 37 s and 489 minutes of processor time, with the promises' check beside it for its first five minutes. cargo-nextest was already installed, and compiling it adds about seven minutes of processor time.
The build ended after 5.4 minutes and the installs after 6.6. The 1,632 Python tests then took 10.1 minutes, and the 2,608 Rust tests beside them 13.1. That much work needs 15.3 minutes of 32 cores, so a better schedule alone cannot reach 14. The seeds and the build must get cheaper.

A profile of twelve seeds is flat. The curve's arithmetic takes about 13%, allocating and copying about 12%, and openraft's own checks of its state 4%. No one change there would save a minute of the whole run, so we made none. The Rust tests no longer wait for the Python packages.

A fresh clone of `926366bf`, with 2,771 Rust and 1,669 Python tests, took 19 min 21 s and 500 minutes of processor time.

**A fresh clone of `1fba3e11` failed two Rust tests.** One was the fuzzer of scenarios, which new files had led to a huge number of rounds. We first blamed the turnout's quadratic count, mended that, and did not run the test again. The cause was a loop over all versions, and an overflow lay behind it. The reader now limits both numbers.
The other was `status_readiness_and_metrics_name_a_node_whose_port_forwarder_has_failed`. The node had stepped aside, but its metric did not give the network as the cause. Two simulations were running beside the suite. It passed in eight other runs, we did not find the cause, and the test is unchanged.

**A fresh clone of `6e92d96d` took 18 min 20 s, and failed one Python test.** In `test_dev_can_be_run_again_and_leaves_nothing_running`, all three replicas died of SIGKILL within 11 ms, in mid-round. We do not know who sent it. The test had passed in the two runs before, and is unchanged.
One suspect is a kill of a process group whose id had been used again, since the machine has only 32,768. The promise checker's stage could do that at its end, and no longer does. We have not shown that it was the cause.

A likelier sender turned up later. The tests of the guides killed each shell's process group when the test ended, minutes after that shell had exited. The replicas of `dev` share one group, so one such signal would end all three at once.
Those shells now run in a group whose leader lives until the hang-up. We cannot make the machine reuse an id on demand, so no test shows it.

## Cheaper builds

The seeds and the build are the largest shares, so we built `wardround-dst` in three ways and played the seeds 0 to 7. These are single runs on a busy machine, in processor time.

| Profile | Its build, min | Eight seeds, s |
|---|--:|--:|
| The tests' profile, with line tables | 45.6 | 22.8 |
| No line tables, and no debug assertions in dependencies | 41.9 | 20.6 |
| The release profile | 37.3 | 17.0 |

**We dropped the line tables, and kept the assertions.** Those include openraft's checks of its own state, which a test of faults should have. The release profile has none of ours either, and no checks for overflow.
Even that profile would save only a quarter of the seeds' time, which is under a minute of the whole run. So 14 minutes would take fewer seeds or fewer checks, and we chose neither.

The build also has a thin end. In a fresh clone of `fe71415f`, its last 90 s used few cores, and the fuzzer's test program compiled alone for the last 44. No test can start before that. We did not try to shorten it.

## A run beside the promise check

A fresh clone of `ec287600` ran beside the whole promise check, at 20 to 40 times more work than cores. We stopped its Rust tests, and ran the 2,580 that are not seeds, scenarios, floods or models of recovery by themselves, which passed. Four tests failed, and all four are unchanged.

| Test | What happened |
|---|---|
| `test_new_code_takes_one_command_to_start_and_one_at_each_of_six_hospitals` | The first version took 13.7 s, against 10. |
| `test_one_migrated_folder_beside_empty_ones_starts_no_cluster` | `status` gave the advice for two silent nodes. The test asks without waiting for them to start. |
| `a_saved_version_survives_losing_one_disk_while_a_majority_is_down` | Stopping the run lost its message. It passed when we ran it again to see that, so we do not know which check failed. |
| `each_tensor_stays_accurate_through_jumps_of_scale_and_bad_trainers` | It failed twice, and the message of the second time shows one repeated training. Six runs of its scenario with less load had none. Our guess is a dropout whose place went to another site. |

A fresh clone of `fe71415f` took 24 min 45 s, with seeds beside it on about five cores, and its build beside the end of that run. [Two of its tests failed](changed-tests.md#two-failures-of-a-fresh-clone-of-060). The four above passed.
