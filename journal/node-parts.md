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
