//! The encoding's inputs that stay fixed for a whole study. They follow from the charter and the model's layout.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The values of `precision` that a study may sign. Below these, the rounding of an update to float32 would matter.
pub const PRECISIONS: RangeInclusive<f64> = 1e-5..=0.3;

/// Which updates are scaled down before they are averaged. The alliance's root signs this, because it changes the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClipNorm {
    /// Clips only updates that are far larger than the rest, and at most as many as there may be colluders.
    #[default]
    Outliers,
    /// Clips each whole update, to the median L2 norm of those that the last version counted, which is kept from
    /// `floor` to `ceiling`.
    Median { floor: f32, ceiling: f32 },
    /// Clips each whole update, to this L2 norm.
    Fixed(f32),
    /// Clips no update, so the step is the plain weighted mean.
    None,
}

impl ClipNorm {
    /// Whether its numbers are finite, are in order, and leave a norm above zero.
    pub fn is_valid(self) -> bool {
        let is_norm = |norm: f32| norm.is_normal() && norm > 0.0;
        match self {
            Self::Median { floor, ceiling } => is_norm(ceiling) && (0.0..=ceiling).contains(&floor),
            Self::Fixed(norm) => is_norm(norm),
            Self::Outliers | Self::None => true,
        }
    }

    /// Whether it has one norm for all updates, which ordinary ones may well exceed.
    pub fn applies_to_all(self) -> bool {
        matches!(self, Self::Median { .. } | Self::Fixed(_))
    }
}
