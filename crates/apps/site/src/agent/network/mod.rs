//! Reaching the coordinator: which nodes there are, which of them works, and how long to wait for it.
//!
//! `nodes` keeps a long poll open at one node, and moves to the next when it fails. `route` takes every other request
//! to that node, and decides when to give up on it. `upkeep` runs beside both. The order of nodes and the pauses between
//! tries come from [`wardround_client::failover`].

mod addresses;
mod allowance;
pub mod link;
pub mod nodes;
mod renewal;
pub mod route;
mod silence;
pub mod upkeep;
