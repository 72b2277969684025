//! The room that a proof's limit must leave for random rounding.

/// Covers the arithmetic that clips and scales an update, and the noise that fills the last digits of a wide word.
const ARITHMETIC: f64 = 1.0 + 1e-6;

/// An honest site exceeds its limit with a chance of `exp(-2 * 6^2)`, by Hoeffding's inequality. That is below 1e-31.
const DEVIATIONS: f64 = 6.0;

/// Where two bounds are added, each fails with a chance of `exp(-73)`. Together that is below 1e-31 too.
const SURPRISE: f64 = 73.0;

/// What rounding can add to the weighted norm of some tensors.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Room {
    /// The sums over all values of their weights' second and fourth powers.
    squares: f64,
    fourth_powers: f64,
    largest_weight: f64,
}

impl Room {
    /// Takes each tensor's weight and length.
    pub fn of(tensors: impl IntoIterator<Item = (u64, usize)>) -> Self {
        tensors.into_iter().fold(Self::default(), |room, (weight, len)| {
            let (weight, len) = (weight as f64, len as f64);
            Self {
                squares: room.squares + weight * weight * len,
                fourth_powers: room.fourth_powers + (weight * weight) * (weight * weight) * len,
                largest_weight: room.largest_weight.max(weight),
            }
        })
    }

    /// The limit on the weighted squares of a site's integers, if their norm was at most `norm` before rounding.
    pub fn limit(self, norm: f64) -> u128 {
        if norm == 0.0 {
            return 0;
        }
        let worst = self.total_norm(norm, 1);
        let norm = norm * ARITHMETIC;
        // A value's variance is at most 1/4, and also at most its own magnitude.
        let (magnitudes, weight) = (norm * self.squares.sqrt(), self.largest_weight);
        let expected = norm * norm + (self.squares / 4.0).min(magnitudes);
        let spread = DEVIATIONS * (2.0 * weight * norm + self.fourth_powers.sqrt());
        // A light site's values are mostly far below one unit, so their squares are rare ones among zeros. Bernstein's
        // inequality bounds those, and Hoeffding's the others, whose squares have a range of at most thrice their magnitude.
        let of_small = weight * (2.0 * SURPRISE * magnitudes).sqrt() + 2.0 / 3.0 * SURPRISE * weight * weight;
        let of_large = 3.0 * weight * norm * (SURPRISE / 2.0).sqrt();
        (expected + spread.min(of_small + of_large)).min(worst * worst) as u128
    }

    /// A bound on the sum of the roots of so many sites' limits, if their norms add up to `norm`.
    pub fn total_norm(self, norm: f64, sites: u32) -> f64 {
        (norm + f64::from(sites) * self.squares.sqrt()) * ARITHMETIC
    }
}
