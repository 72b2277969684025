//! Deterministic simulation: whole studies in virtual time, each decided by one seed.
//!
//! The ledger, the conductor, the unmasking, the sites' state machine and all cryptography are the real ones. The
//! shells around them are models: `node` of the coordinator, `site` of the agent, and `log` of Raft. A run has a storm
//! of faults, and then a calm in which the study must finish. Small checkers, one for each promise, judge it.
//!
//! To follow a change of protocol: give a new effect an arm in `site`, or a new duty of the leader one in
//! `node::lead`; keep what a checker needs in `history`; add that checker to `check`, and a [`Bug`] that it catches.

mod cast;
mod check;
mod coverage;
mod env;
mod faults;
mod history;
mod log;
mod network;
mod node;
mod operator;
mod plan;
mod site;
mod sweep;
mod world;

pub use check::{Promise, Violation};
pub use coverage::Coverage;
pub use plan::{Bug, Plan};
pub use sweep::{Summary, sweep};
pub use world::{Run, simulate};
