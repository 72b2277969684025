# The parts of a node

## The problem

One `Node` struct had 15 fields, and 35 of the coordinator's files reached through it. A function's signature did not say what it could touch, and no part could be built without a whole node.
Seventeen files imported each other in a circle, and so did 21 in the replicated log.

## Options

| Option | Why, or why not |
|---|---|
| Pass each function the parts that it uses | It is the plainest, and small files do this. The leader's functions would each have had six such arguments. |
| A trait for each view of the node | It adds a layer with one implementation, and the deterministic simulation runs the real parts anyway. |
| Tasks that exchange only messages | Every read of the ledger would become a round trip between tasks. |
| **A struct for each task, holding only the parts that it uses** | The struct is the list of its dependencies, and the compiler enforces it. It costs some wiring in `node.rs`. |

Only the last was built. Request handlers ask for their parts by type, as is usual with axum. `Node` now has private fields, and only the crate's two entry points import it.
The crate's [front page](../crates/apps/coordinator/src/lib.rs) lists the layers, and `scripts/check_imports.py` finds any new cycle.

The replicated log still has one struct for the state that its tasks share. Its cycles went by moving types and the start-up code to files of their own.

## `Log` became the next hub

A later review found that `Log` had taken the place of `Node`. Its fields were public, so any part that read the ledger could also propose commands, change Raft's voters and sign with the cluster key.

| Option | Why, or why not |
|---|---|
| Each part holds the `Machine` and the `Replica` itself | Nearly every part would hold both, so nothing would be narrower. |
| A trait for each use | As above, each would have one implementation. |
| **A read-only `LogView`, and a `Log` that can also propose** | Most parts only read. The few that steer Raft or read audit lines hold the `Replica` or the `Machine` as well, so their structs say so. |

| In the coordinator | Before | After |
|---|--:|--:|
| Files that import `Log` | 33 | 16 |
| Files that import `LogView` | 0 | 19 |
| Lines outside the log's own files that reach through it to the machine or the replica | 62 | 0, since the fields are private |

Nine files besides the log's own name the `Replica`, and two of those only pass it on. The change added 141 lines.
We first renamed the field `log` to `view` wherever its type changed. That touched far more lines and collided with a site's *view* of the audit log, so only the type differs.
Request handlers still all get a `Log` with their `Call`, since any of them may have to record a refusal.

## The two thread-local seams stay

`wardround_net` and `wardround_threads` each have a thread-local value by which the deterministic simulation replaces the network and the threads. The same review listed them as test hooks in the product.
Passing them as arguments would add one to every function that does blocking work. A cargo feature would have the simulation run other code than we ship, and every build of the whole workspace would switch it on anyway.
So they stay. `make lint` now fails if anything in `crates/` calls either setter, and `nm` finds neither setter in a release build of `wardround`.
