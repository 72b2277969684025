//! Looks at the run from outside, while it goes on and once it is over.

pub mod aftermath;
pub mod footprints;
pub mod load;
pub mod lookout;
pub mod meter;
pub mod readers;
