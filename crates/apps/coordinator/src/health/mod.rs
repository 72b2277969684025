//! Whether this node should step aside, and what it tells those who watch it.

pub(crate) mod monitor;
pub(crate) mod sickness;
