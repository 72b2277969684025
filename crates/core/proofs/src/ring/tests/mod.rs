//! These tests are inside the crate, so that cheating provers can use its parts.

mod bounds;
mod bytes;
mod cheat;
mod cheats;
mod collisions;
mod excesses;
mod kernels;
mod knapsack;
mod layout;
mod round;
mod sums;
