//! The part of release 0.5.0 that reads what it and release 0.4.0 stored, in formats 8 and 9.
//!
//! It decodes their snapshots, backups, log entries and audit lines, replays a log to the very bytes that the old nodes
//! wrote, and judges those lines by the old rules. It also takes over from release 0.3.0, as 0.5.0 did, so the running
//! code has only this one predecessor. Each module is what remains of the crate of that name. A file that
//! had not changed since 0.3.0 is taken from that release's frozen crate.
//!
//! **This code is frozen.** Sites hold receipts for those bytes, so even a flaw in it must stay. It shares no type with the
//! running code but those of keys and hashes, so that code is free to change. Only code that reads old data may use it.

#![allow(
    clippy::len_without_is_empty,
    clippy::module_inception,
    clippy::new_without_default,
    reason = "it keeps the names and only the used parts of code whose items were private"
)]

pub mod audit;
pub mod ledger;
pub mod model;
pub mod plan;
pub mod privacy;
pub mod proofs;
pub mod protocol;
#[cfg(test)]
mod samples;
pub mod secagg;
pub mod site;
pub mod words;
