//! Carries out what the director sets off: faults at coordinators, strikes at sites, garbage, and upkeep.
//! The operator also ends the waits that follow from them.

mod credentials;
pub mod faults;
pub mod senders;
pub mod strikes;
pub mod upkeep;
