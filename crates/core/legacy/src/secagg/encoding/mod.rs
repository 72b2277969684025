//! What the log and the audit lines say about the encoding of updates.

mod calibration;
mod classes;
mod exposure;
mod stored;
mod terms;
mod weights;
mod width;

pub use calibration::{Calibration, Clipping, RepeatCause};

pub use exposure::is_lopsided;

pub use terms::ClipNorm;
pub use weights::Weights;
pub use width::Width;
