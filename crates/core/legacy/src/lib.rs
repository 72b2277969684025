//! The part of release 0.3.0 that reads what it and release 0.2.0 stored, in formats 6 and 7.
//!
//! It decodes their snapshots, backups, log entries and audit lines, and replays a log to the very bytes that the old
//! nodes wrote. Each module is what remains of the crate of that name.
//!
//! **This code is frozen.** Sites hold receipts for those bytes, so even a flaw in it must stay. It has its own copy of
//! every type, so that the running code is free to change. Only code that reads old data may use it.

pub mod audit;
pub mod ledger;
pub mod model;
pub mod privacy;
pub mod protocol;
#[cfg(test)]
mod samples;
pub mod secagg;
pub mod site;
