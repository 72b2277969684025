//! The inquest, which is a blame protocol: it finds the site that spoiled a sum or forged size histograms, without showing any
//! honest site's update.
//!
//! A [`Challenge`] that sites did not know when they uploaded selects a random [`Projection`] of each upload. The
//! masks that unmasking opened are subtracted from it. For every other mask, both ends of its [`Edge`] commit to its
//! projection, and must agree. What is left is a commitment to the projection of the site's own words, and a
//! [`Smallness`] proof shows that it is within [`Bounds`]. `docs/inquest.md` is the specification.

mod edge;
mod length;
mod probe;
mod projection;
mod proof_list;
mod ranges;
mod sketch;
mod smallness;
#[cfg(test)]
mod tests;

pub use edge::{Commitments, Edge};
pub use probe::{HistogramRow, HistogramRows, Probe, Scope, UpdateCheck};
pub use projection::{BLOCK_WORDS, Bounds, Challenge, Projection, Projections, Projector, ROWS, Shape};
pub use sketch::Sketch;
pub use smallness::{Claim, Smallness};
