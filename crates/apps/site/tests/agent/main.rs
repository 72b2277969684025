//! The agent against fake nodes, in virtual time: every duration here is exact, however busy the machine is.

mod aggregators;
mod bounds;
mod credentials;
mod delays;
mod failover;
mod fake;
mod floods;
mod keeping_up;
mod large_models;
mod open_bugs;
#[path = "../../../../core/site-machine/tests/play/mod.rs"]
mod play;
mod policy;
mod privacy;
mod proofs;
mod receipts;
mod rig;
mod rounds;
mod tensors;
mod terms;
mod time_box;
mod transfers;
