//! The formats that this crate reads.

use std::ops::RangeInclusive;

/// The format of release 0.3.0. An entry that is applied in an earlier one has the effect that it had in release 0.2.0.
pub const FORMAT_7: u32 = 7;

/// The formats of releases 0.2.0 and 0.3.0.
pub const FORMATS: RangeInclusive<u32> = 6..=FORMAT_7;
