//! What the ledger takes over from the data of earlier releases.

pub mod format_8;
pub mod import;
