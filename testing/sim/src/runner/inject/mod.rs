//! Carries out what the director sets off: faults at coordinators, strikes at sites, garbage, and upkeep.
//! The root also signs the revisions that a waiting study asks for.

mod credentials;
pub mod faults;
pub mod root;
pub mod senders;
pub mod strikes;
pub mod upkeep;
