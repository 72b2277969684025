//! The disks, clocks and random bytes that the real programs get here.

pub mod disk;
pub mod system;
