//! Failover: which node to ask next, and how long to pause first.
//!
//! A site's agent and [`Client`](crate::Client) both decide by these two types. Neither type does I/O or reads a clock.

mod backoff;
mod picker;

pub use self::backoff::{Backoff, jittered};
pub use self::picker::Picker;
