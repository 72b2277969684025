//! *Named sums*: arrays that the sites add up with no weights, clipping or optimizer, and get back in the next round.
//!
//! The totals are *pooled tensors* in the version's own file. So whatever stores, copies, hashes or downloads a version
//! does the same for its sums. See `journal/named-sums.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::model::Real;

/// The study file's `[sums]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SumTerms(pub BTreeMap<String, SumArray>);

/// One named sum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SumArray {
    /// It is empty for a single number.
    #[serde(default)]
    pub shape: Vec<usize>,
    /// The largest magnitude of each value at one site.
    pub limit: Real,
}

/// Why a study cannot have these sums.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BadSums {
    #[error("[sums] has more than {MOST_SUMS} entries; join some into one array")]
    TooMany,
    #[error("[sums] has more than {MOST_VALUES} values in all; send fewer in each round")]
    TooLarge,
    #[error("a name in [sums] must be 1 to {LONGEST_NAME} letters, digits, dots, hyphens or underscores")]
    Name,
    #[error(
        "in [sums], the shape of `{0}` must be at most {MOST_DIMENSIONS} numbers above 0, such as [14, 14]"
    )]
    Shape(String),
    #[error("in [sums], the limit of `{0}` must be a number from 1e-30 to 1e30")]
    Limit(String),
    #[error(
        "a study with [privacy] cannot have [sums], because its epsilon would not cover them; remove one of them"
    )]
    WithPrivacy,
}

/// A hospital must be able to read them all before it approves.
const MOST_SUMS: usize = 250;
/// A trainer and its agent each hold all of them, in float64.
const MOST_VALUES: usize = 1 << 27;
const LONGEST_NAME: usize = 100;
const MOST_DIMENSIONS: usize = 8;

impl SumTerms {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn check(&self) -> Result<(), BadSums> {
        if self.0.len() > MOST_SUMS {
            return Err(BadSums::TooMany);
        }
        for (name, SumArray { shape, limit }) in &self.0 {
            let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it));
            if !is_plain || !(1..=LONGEST_NAME).contains(&name.len()) {
                return Err(BadSums::Name);
            } else if shape.len() > MOST_DIMENSIONS || shape.contains(&0) {
                return Err(BadSums::Shape(name.clone()));
            } else if !(1e-30..=1e30).contains(&limit.0) {
                return Err(BadSums::Limit(name.clone()));
            }
        }
        let values = self.0.values().map(SumArray::values).fold(0, usize::saturating_add);
        if values > MOST_VALUES { Err(BadSums::TooLarge) } else { Ok(()) }
    }
}

impl SumArray {
    pub fn values(&self) -> usize {
        self.shape.iter().copied().fold(1, usize::saturating_mul)
    }
}
