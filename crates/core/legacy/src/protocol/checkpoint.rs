//! A point in the audit log, which the cluster key signs.

use serde::{Deserialize, Serialize};
use wardround_identity::Statement;
use wardround_merkle::Hash;

/// The root of the audit tree over its first `size` lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub size: u64,
    pub root: Hash,
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "wardround checkpoint v1";
}
