//! What the tasks of a node share: its memory, its cores, its link, and the signals that wake them.

pub(crate) mod budget;
pub(crate) mod buffers;
pub(crate) mod memory;
pub(crate) mod pieces;
pub(crate) mod signals;
pub(crate) mod study_queues;
pub(crate) mod throttle;
