//! What keeps a cluster running for weeks: nodes that come and go, space, archives and backups.
//!
//! `docs/operations.md` is the operator's side of it.

pub mod addresses;
pub mod archive;
pub mod backup;
pub mod kit_revocations;
pub mod leave;
mod moves;
pub mod readiness;
pub mod reconfiguration;
pub mod report;
pub mod reserve;
pub mod rotation;
pub mod seed;
pub mod silent_backups;
pub mod space;
pub mod tidy;
