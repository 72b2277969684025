//! How large a part of an update is.

use crate::noise::Sizes;

/// The sum of the squares and the largest magnitude of some values. The squares include the noise. In a slow half-precision
/// trainer that is a good part of them, so they are what the clipping must go by.
#[derive(Clone, Copy, Default)]
pub(crate) struct Measure {
    /// Those from before the noise was added.
    pub sizes: Sizes,
    pub squares: f64,
    pub peak: f64,
}

impl Measure {
    pub fn and(self, other: Self) -> Self {
        Self {
            sizes: self.sizes.and(other.sizes),
            squares: self.squares + other.squares,
            peak: self.peak.max(other.peak),
        }
    }
}
