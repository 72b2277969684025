//! Whole clusters in one process, on real files.

mod elections;
mod figures;
mod forced_starts;
mod members;
mod old_machines;
mod open_bugs;
mod pipeline;
mod proofs;
mod proposals;
mod random_faults;
mod random_moves;
mod recovery;
mod rig;
mod snapshots;
mod twins;
