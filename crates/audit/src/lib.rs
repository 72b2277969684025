//! The audit log outside the ledger.
//!
//! The ledger emits the log as JSON lines and remembers only the right edge of their Merkle tree. A line
//! without its newline is a leaf, and its `seq` is the leaf's index. Each node keeps the lines in a [`Store`].

mod line;
mod store;

pub use store::{Damage, Damaged, Rewound, Store};
