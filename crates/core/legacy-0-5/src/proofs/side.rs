//! The two sides of a noised upload.
//!
//! A site knows where its noise points before it uploads, so it could drop out whenever that does not suit it. It therefore
//! masks both its update plus its noise and its update minus its noise. A coin, which no site sees until the round is
//! over, says which side's sum is opened. Both sums together would have no noise, so the other must stay masked for good.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// One of the two halves of each row of a noised upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// The update plus the noise, under the self mask.
    Plus = 0,
    /// The update minus the noise, under the report mask. A noised upload has no size report that needs that mask.
    Minus = 1,
}

impl Side {
    /// In the order in which a row has them.
    pub const BOTH: [Self; 2] = [Self::Plus, Self::Minus];

    /// Which words of a row of so many values are this side's.
    pub fn words(self, values: usize) -> Range<usize> {
        let first = self as usize * values;
        first..first + values
    }
}
