//! Merkle trees as in RFC 6962 (section 2.1), with SHA-256, so that anyone's Certificate Transparency
//! library can check ours.
//!
//! A [`Frontier`] is enough to extend a tree and know its root. Paths need the hashes of its full
//! [`Subtrees`], which a [`Tree`] keeps in memory and the audit log keeps on disk. Nothing here panics,
//! whatever the input.

mod frontier;
mod hash;
mod subtrees;
mod tree;
mod verify;

pub use frontier::Frontier;
pub use hash::Hash;
pub use subtrees::Subtrees;
pub use tree::Tree;
pub use verify::{verify_consistency, verify_inclusion};
