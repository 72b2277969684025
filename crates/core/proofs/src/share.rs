//! The share of the first part's limit that values outside the layout use up.
//!
//! Those values have a proof of their own, which must show that the share is the sum of their weighted squares. Without
//! it a share could be negative, and the layout's proof would bound nothing.

use crate::group::{Point, Scalar};

/// What everybody knows of a share.
#[derive(Clone, Copy)]
pub struct Share {
    /// The share times `P`, under a blinding.
    pub commitment: Point,
    /// A hash of the other values' statement and commitments, and of `commitment`.
    pub digest: [u8; 32],
}

/// A share with what opens it.
pub struct OwnShare {
    pub public: Share,
    pub squares: u128,
    pub blinding: Scalar,
}
