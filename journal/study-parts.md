# The parts of a study, and the size of the product

**The problem.** A review of 0.3.0 found that the import graph looked cleaner than the design was. `Study` had 31 fields, and by the time of this change 24 files added methods to it. Most could write every field.
Six types were called `Store`, "proof" had four meanings, and the modules of both simulators imported each other.

## Splitting `Study`

We considered three ways. Grouping the fields into plain structs would have changed nothing. Parts inside `study/` could still have used their parent, since `check_imports.py` allows that.
So each part is a module *beside* `study`, and a part that imports `Study` fails `make lint-structure`.

| Part | What it alone changes |
|---|---|
| `Versions` | The list, which version was built on which, and what is archived or deleted |
| `Rounds` | The open round, the failed attempts, each site's acceptances, and the rounds' times |
| `Suspicions` | Inquests and rejected sums, from which a site's standing follows |
| `OpenedSums` | The retry rule's record, and the cap on weights |
| `Course` | Settings, amendments, pauses, the target and the end |
| `Calibration` | The forecast of units and widths |
| `Scores` | Pooled figures, the best version and patience |

The review proposed three parts. We first put a site's participation with its standing, but only rounds write it, so every upload would have crossed the border. The weights went to the opened sums for the same reason.

Eight files now extend `Study`. Three change it: `steps.rs`, `operate.rs` and `succession.rs`. The other five only read. The split added about 540 lines, for accessors and the heads of files.
It is not complete. `Round` still shows several fields to the whole crate, `Rounds` lends the open round out to be changed, and `Suspicions` does the same with its inquests.

**The check.** No assertion of a test changed. Six seeds of the deterministic simulation tell the same story before and after, in all 4,027 lines.

## Names

Each store is named for what it holds: `AuditStore`, `LogStore`, `BatchStore`, `ShareStore`, `ArchiveStore`, and the agent's `MemoryFile`.
A *proof* is now a zero-knowledge proof. A signature on an entry is its `Authorship`, as the audit log always spelled it. A Merkle proof is a *path*, and a replica's evidence about its disk is a *claim*.
These keep the old word: the key `proof` in stored receipts and evidence, the frozen crate, `Tree::prove`, which that crate calls, and some names and comments about a replica's disk.

`opendp` already lay beneath the site alone. `ONLY_USERS` in `check_dependencies.py` enforces that.

## The test rigs

There were eight cycles: three in `testing/dst`, four in `testing/sim` and one in `testing/checker`. None is left, and `check_imports.py` now reads `testing/` too.
The largest joined 13 modules, because `Env` held the state of every fault and checker, and each of those used `Env`. That state now lies in `env/`, and the kinds of fault in `plan`.
The price is that the state's fields are public within the crate. Faults still add methods to `Env`, and the script does not see calls of methods.
The Python package's cycle of `_file` and `_ties` is gone too, but nothing checks for a new one.

## Lines

These are from `scripts/count.py 21b7af2 228019e6`, with comments and without tests.

| | 0.3.0 | Now |
|---|---|---|
| The frozen crate `legacy` | 0 | 13,784 |
| The crate `migration` | 0 | 1,471 |
| All other crates | 70,940 | 98,054 |
| Total | 70,940 | 113,309 |

So the product is 38% larger without the migration. It has fewer shared fields, but it has not become smaller.

A search for runs of six equal lines found one worth mending: the agent listed its options five times. The others that it ranked highest are signatures of functions, two traits of `rustls`, lists of variants and one-line accessors.
We found no code left that only lets an old program run. `doctor --data` stays because 0.3.0's help shows it. The word "parcel" stays in one key's label, which no user sees.
