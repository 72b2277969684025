//! A whole alliance on one machine, for development, tests and the simulator.
//!
//! Its credentials are the real ones, but all private keys, the root's included, lie side by side in one folder.

mod alliance;
mod ports;
mod replica;

pub use alliance::{LocalAlliance, Plan};
pub use ports::free_ports;
pub use replica::Replica;
