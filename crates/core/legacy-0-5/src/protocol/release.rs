//! What this release can speak and read. `testing/samples/README.md` says when and how each number is raised.

use serde::{Deserialize, Serialize};

/// The format in which a cluster works at some point of its log. It says which rules hold there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format(pub u32);

impl Format {
    /// That of release 0.4.0. `wardround migrate` converts older data to it, and a node then upgrades it by itself.
    pub const OLDEST: Self = Self(8);
    pub const NEWEST: Self = Self(9);

    /// Whether the rules of release 0.4.0 still hold.
    pub fn is_8(self) -> bool {
        self.0 <= 8
    }
}
