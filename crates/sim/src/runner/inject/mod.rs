//! Carries out what the director sets off: faults at coordinators, strikes at sites, and garbage.

mod credentials;
pub mod faults;
pub mod senders;
pub mod strikes;
