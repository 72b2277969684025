//! A hospital's agent. It only dials out, and trusts the coordinator with nothing but its time.
//!
//! [`machine`] decides: it checks all that the coordinator says, and keeps the site's write-ahead record through reboots.
//! [`Agent`] acts: it finds a working node, moves the bytes, runs the trainer and keeps the receipts.
//! [`studies`] runs an agent for each of a hospital's studies, and shares the machine among their trainers.
//! [`budget`] is the hospital's record of what studies with differential privacy have spent.
//! [`policy`] holds the hospital's own rules, and [`activity`] its record of what left the site.
//! [`approved_code`] is the kit's copy of the signed code that the hospital has approved, and [`mandates`] its record of
//! what each study lead has used.

pub mod activity;
mod agent;
pub mod approved_code;
pub mod budget;
pub mod mandates;
pub mod policy;
#[cfg(test)]
mod samples;
pub mod studies;
pub mod vitals;
mod workers;

pub use agent::{
    ACCUSATION, Agent, EVIDENCE_FILE, RECEIPTS_FILE, SpendingHold, Stopped, Storage, accept_restore,
    charter_served_by, check_state_owner, erase_round_secrets, give_up_local_tensors, has_served,
    has_worked_for, is_state_folder, memory_on, receipts_before_restores, stored_memory,
};
pub use wardround_client::failover::{Link, ModelPieces, UploadPieces};
pub use wardround_site_machine as machine;
pub use workers::proving_time;
