//! Converts what releases 0.2.0 and 0.3.0 stored.

pub mod old_log;
