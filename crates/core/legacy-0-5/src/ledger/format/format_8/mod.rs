//! What the ledger needs to apply the entries, and read the snapshots, that release 0.4.0 stored.
//!
//! A replica that replays its log must write the same audit lines again. So the rules of format 9 begin only at the entry
//! `Command::Upgrade`, and a rule that has changed asks `Format::is_8` which one holds.
//! Where the old rule is more than a line or two, it lives in this folder.
//!
//! `Format::is_8`: crate::protocol::release::Format::is_8

pub mod deletion;
pub mod since_9;

pub use self::deletion::LastBackup;
pub use self::since_9::{Since9, SnapshotLayout};
