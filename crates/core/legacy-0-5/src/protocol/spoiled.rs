//! What people see of a version that has the update of a site which an inquest then convicted for that very upload.
//!
//! Only a study that was migrated from an earlier release has one. Today no such update is saved.

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

/// The newest version is spoiled, or was built on one that is. Nothing is withdrawn for that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spoiled {
    /// The earliest spoiled version that the newest rests on. The one before it has no such update.
    pub version: u64,
    /// The convicted sites whose updates the newest version has. Only operators and auditors are told, so others get an
    /// empty list.
    pub sites: Vec<Name>,
    /// Whether no round starts until an operator restores an earlier version or resumes the study.
    pub waits: bool,
}
