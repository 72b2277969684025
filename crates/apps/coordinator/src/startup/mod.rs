//! The evidence on whose data a disk holds, and on whether that disk may vote.

pub(crate) mod cluster_id;
pub(crate) mod format;
pub(crate) mod milestone;
pub(crate) mod revocations;
pub(crate) mod stock_mark;
