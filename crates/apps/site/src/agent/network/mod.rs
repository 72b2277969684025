//! Reaching the coordinator: which nodes there are, which of them works, and how long to wait for it.

mod addresses;
pub mod link;
pub mod nodes;
pub mod pace;
mod renewal;
pub mod route;
mod silence;
