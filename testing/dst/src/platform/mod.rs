//! What the real programs run on here, in place of an operating system.

pub mod disk;
pub mod logging;
pub mod machine;
pub mod network;
pub mod system;
