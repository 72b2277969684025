//! What the log records of keeping a cluster running for weeks: its lineup, its archive and its backups.

mod archive;
mod backup;
mod lineup;
mod rotation;

pub use backup::Backup;
