# The deterministic simulation runs the real node and the real agent

**The problem.** The [first simulation](deterministic-simulation.md) had its own node (1,163 lines), its own agent (377), and a list of entries in place of Raft.
An independent review found four places where that node had drifted from the real one. Its 100,000 seeds said nothing of the real batching, saving or recovery code,
and could not see a missing fsync or a missing recovery gate.

## Two designs

| | A core without I/O, which both drive | The real programs on a simulated runtime |
|---|---|---|
| How far it was built | One file, `intake/fold.rs`, in commit `b43acec`. It compiles, and nothing drives it. | Whole |
| Size | 146 lines of core for that file's 9 `await`s, before either driver. The whole file had 177 lines. The coordinator has 443 `await`s, and the replica 76. | 751 lines of simulated platform. The seams added 473 lines to the product and removed 152. |
| What it would leave untested | The driver of each effect, `openraft` and `redb`. So the unsynced log, the unsynced model and the skipped gate would stay out of sight. | TLS, sockets and races between threads |
| Processor time for a seed | Not measured. The old models, which had this shape, took 0.35 s in a debug build. | 1.0 s in a debug build, and 0.8 s in a release build |

We chose the simulated runtime, although a seed costs three times as much. Only it reaches the code in which the planted bugs lose saved models, and a change to the node needs no change to the simulation.
The runtime was built first. The spike of the core was written once that worked, to see whether it could be much cheaper than we expected.

## Choices within it

The other options in this table were weighed by reading, and not built.

| Choice | The other option | Why |
|---|---|---|
| One paused Tokio runtime for each machine, stepped in turn | `turmoil`, which works the same way, or `madsim` | Both simulate sockets, and `reqwest` cannot be given one of theirs without replacing Tokio under it. So we would have needed our own seam for requests anyway, and the stepping is about 40 lines. |
| The program replaces `clock_gettime` and `getrandom` | Passing a clock and a generator through all the code, and `--cfg tokio_unstable` to seed `select!` | It covers libraries, and code that is not written yet. The price is two `unsafe` functions in a test program, and Linux only. |
| A process for each seed | Many seeds in a process | Tokio seeds each runtime from a count that the whole process shares. A seed that panics or spins also harms no other. |
| The real agent | Keeping its model | It came with no new seam, and took less code: 246 lines for a trainer and a tap on its requests. |
| A crash in a write is a disk that fails first | Stopping the program at that instruction | The program never acknowledges what did not reach the disk, so nothing that it says afterwards has to be hidden. |

## Planted bugs

The ten patches and eleven of the models' bugs are now fail points in the real code. They are plain `if`s on a function that is constant without a cargo feature. We did not use the `fail` crate: its points are named by strings, and we need none of its actions.
Cargo unites features across a workspace, so only a dev-dependency asks for that one. The program that tests build has the fail points, but nothing in it can switch one on. That takes a second feature, which only `scripts/planted-bugs` names.

`cargo test --workspace --test seeds planted:: -- --nocapture` at `c321d1e` caught all 24 bugs, each within the first eight seeds. Those that the models could not have:

| Bug | First seed | What it broke |
|---|---|---|
| `log-not-synced` | 0 | `Agreement` |
| `no-gate` | 3 | `Agreement` |
| `one-copy`, `model-not-synced` | 0 | `FilesKept` |
| `model-served-before-saved` | 0 | `Chain` |

The simulator's trials run in real time, and one depends on a race. In the first run of `scripts/planted-bugs`, `no-gate` under `--random 1 --faults 1` broke eight rules, but not `versions.restart_catches_up`, which the script expects:
the node with the old disk stopped on one of `openraft`'s debug assertions. The script rightly called that a miss. The other eleven trials were caught. The second run, made because the code had changed, caught all twelve.

## Results

All times are from a machine with far more work than cores.

| Build | Seeds | Failed | Processor time for a seed |
|---|---|---|---|
| Debug, before `SpoiledRetry` and `CrashInAWrite` were added | 0..2300 | 0 | 1.0 s |
| Release, shortly before `c321d1e` | 0..3000 | 1, by a mistake in a new check (below) | 0.79 s |
| Release, at `c321d1e` | 0..10000 | 0 | 0.82 s |

So 100,000 seeds should take about 23 core-hours. We have not run that many. The suite `seeds` took 385 s on two busy cores.
A seed covers about 64 s of virtual time. Its profile is flat: no function has more than 4% of it.

The seeds have found no bug in the node or the agent so far.

## What went wrong

- **Replay was not exact at first.** Of 200 seeds that were each run twice, 2 differed. Every process drew the same name for its temporary folder, and the library took fresh entropy when three names were taken.
  So a long run depended on how many other seeds were running. The test of three seeds had not shown it. The folder is now made outside the simulation, the fingerprint covers the entropy that was used, and a test runs a seed alone and beside others.
- **Seed 1753 failed the new check of exports.** It asked a node whose disk still hung from the storm. See [the changed tests](changed-tests.md#the-deterministic-simulation-runs-the-real-programs).
- **The models overstated one danger.** A deposed leader's decision was ignored in 98 of 300 seeds with them, and in 11 with the real node.
