//! Proven uploads, with no I/O, clock or source of randomness.

mod layout;
mod rows;
mod statement;

pub use layout::{Layout, LayoutError, Row, Run};
pub use rows::{Rows, Stopped};
pub use statement::{Limits, LimitsError, MAX_LIMIT, Statement};
