# Folders that show the architecture, and the checks that keep them

An independent review of `875819e` found 22 crates side by side, with nothing to tell the product from its test rigs. The program that a hospital
installs held the simulator, its hostile sites and its faulty disk. The ledger depended on tokio and reqwest, because the `protocol` crate also held
the HTTP client. There were import cycles inside crates, and no contributor's guide, security policy, changelog or check of dependencies.

[The architecture](../spec/architecture.md#the-folders) describes the folders that we have now.

## Keeping the simulator out of the product

| Option | Outcome |
|---|---|
| A Cargo feature on the one program | Not tried. `wardround sim` must work after a plain `cargo build --release`, so the feature would be on by default. That build would then differ from the wheel's, and anyone who deployed it would deploy the simulator. |
| Two programs in one package, the second behind a feature | Not tried. Cargo would always build them together, but the product's manifest would still name the simulator, and the rule for the layers would need an exception. |
| A second package, to whose program `wardround sim` hands over | Chosen. No feature is involved, so every build of `wardround` leaves the simulator out. |

The price is that `cargo build -p wardround` leaves an older simulator in place, and that moving a build means copying two files.
The scenario tests moved to the simulator's package, so Cargo always builds the program that they run. `plan` stays in the product, with its own
copy of two one-line formulas.

We ran `pip install .` in a fresh environment, and then `cargo build --release`, both with optimization switched off to save time. The installed program
named no source file under `testing/`, `plan` worked, and `sim` said how to get the simulator. In the checkout, `sim` handed over.
`python/tests/test_packaging.py` makes the same checks on the debug build.

## The checks

**Dependencies.** We did not try `cargo-deny`. It would have to be compiled first, and its database of advisories lies outside the package registry,
which is all that `make test` may need. A short script over `cargo metadata` checks licences, sources and layers. Advisories are left to [a workflow of their own](../.github/workflows/advisories.yml).

The script's first run found that a merge had made `protocol` depend on the HTTP crate again, minutes after we had separated them.
It also showed a wrong guess: over all platforms, even `rand` reaches tokio, through WebAssembly's bindings. So it looks only at the host's platform.

**Import cycles.** Forbidding every cycle between files would forbid a file for each phase of a round, since the round holds each phase's state and each phase
adds methods to the round. The review wanted to keep that design. So the rule is that *sibling* modules form no cycle, and a module may use its parent.
The script follows re-exports and paths in code. It does not see calls of methods.

At `875819e` it finds 15 cycles in 7 crates. Most went by moving one type below the two modules that shared it. Some went by moving a file inside the module
whose type it extends, as with a holder's phases in the site's state machine. Those files still depend on their parent in both directions, but the folders now show it.

## `make quick`

Our first plan was to run the suites of `crates/core`. But the ledger's suite alone took 111 s on the busy machine, and none of them reaches the coordinator.
So `make quick` runs the Rust linters and four seeds of the deterministic simulation, which plays whole studies with the real nodes and agents.

Each figure is one run of `time make quick` on a warm build, after adding one line of comment to a file. The machine had 32 cores, and was very busy with other work.

| The changed crate | Load average at the start | Wall | CPU |
|---|---|---|---|
| `coordinator` | 343 | 33 s | 94 s |
| `ledger` | 373 | 28 s | 56 s |
| `secagg`, which nearly every crate depends on | 541 | 62 s | 161 s |

The last misses the target of a minute. We later measured it again on an 8-core VM that ran nothing else, with changes to code and not to comments. Each is one run.

| The change | Wall | CPU |
|---|---|---|
| None | 7 s | 10 s |
| A constant in `coordinator` | 28 s | 65 s |
| A constant in `ledger` | 25 s | 75 s |
| A constant in `secagg` | 31 s | 88 s |
| A new public method in `secagg` | 32 s | 118 s |

So the miss came from the busy machine, and nothing needed mending. The load average was 4 to 10 at the start of each run, left over from the run before.
We have not run it on two cores, where 118 s of CPU would take a minute or more.

## Counting

`scripts/count.py COMMIT...` counts the product's lines, its time constants and its policy fields. For `875819e` it gives the review's figures exactly:
33,750 lines, 120 named time constants, 18 replicated policy fields and 16 in the leader's memory. It also counts literal durations and timers that derive
from the round trip, so that a constant cannot vanish by losing its name. Policy fields come from a list of types in the script, to which a new one must be added.

## Speed before and after the restructuring

These are whole runs in seconds on an idle 32-core machine, three of each commit in turn, with `wardround sim scenarios/NAME.toml`. The ranges overlap in every scenario.
Commit `5ceb537` already has the new folders, the derived timers and the first split of the node, so this compares only the later half of the work.

| Scenario | `5ceb537` | `7144319` |
|---|---|---|
| `flat_out.toml` | 44.5, 34.4, 34.1 | 33.4, 35.9, 32.5 |
| `hostile.toml` | 13.1, 12.6, 13.2 | 13.0, 13.1, 12.7 |
| `small_rounds.toml` | 6.5, 6.9, 8.7 | 7.1, 8.3, 7.3 |
