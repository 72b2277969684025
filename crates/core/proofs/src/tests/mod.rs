//! Whole rounds, with honest sites and with cheats. They are inside the crate because a cheat needs the prover's parts
//! without its checks, which the crate does not offer to anyone.

mod blame;
mod bounds;
mod cheat;
mod collusion;
mod layout;
mod math;
mod noise;
mod privacy;
mod ring_rows;
mod round;
mod sums;
