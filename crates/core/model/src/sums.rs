//! *Named sums*: arrays that the sites add up with no weights, clipping or optimizer, and get back in the next round.
//!
//! The totals are *pooled tensors* in the version's own file. So whatever stores, copies, hashes or downloads a version
//! does the same for its sums. See `journal/named-sums.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_plan::NamedSum;

use crate::layout::{POOLED_PREFIX, is_pooled};
use crate::{Base, BaseError, DType, Real, Tensor};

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

/// A site's value that is too large. It is for that site's own staff only.
#[derive(Debug, thiserror::Error)]
#[error(
    "the sum `{name}` has a value of size {largest:e}, and its limit is {limit:e}. Scale it down in the trainer, or have the \
     alliance sign a study with a higher limit in [sums]"
)]
pub struct BeyondSumLimit {
    name: String,
    largest: f64,
    limit: f64,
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

    /// Checks one site's values as the encoding will, but names the sum.
    pub fn check_values(&self, sums: &[Vec<f64>]) -> Result<(), BeyondSumLimit> {
        self.0.iter().zip(sums).try_for_each(|((name, array), values)| {
            let (largest, limit) = (wardround_encoding::peak(values), array.limit.0);
            if largest <= limit { Ok(()) } else { Err(BeyondSumLimit { name: name.clone(), largest, limit }) }
        })
    }

    /// What the encoding adds up: these sums in the order of their names, and then the `copies`.
    pub fn arrays(&self, copies: NamedSum) -> Vec<NamedSum> {
        let named = self.0.values().map(|array| NamedSum { len: array.values(), limit: array.limit.0 });
        named.chain((!self.is_empty()).then_some(copies)).collect()
    }

    /// The same model with pooled tensors of zeros for these sums, in place of any that it had from an earlier study.
    pub fn add_to(&self, model: Base) -> Result<Base, BaseError> {
        if self.is_empty() && !model.layout().tensors().iter().any(|tensor| is_pooled(&tensor.name)) {
            return Ok(model);
        }
        let tensor = |name: String, shape: &[usize]| Tensor::new(name, shape, DType::F64);
        let sums = self.0.iter().map(|(name, array)| tensor(format!("{POOLED_PREFIX}.{name}"), &array.shape));
        // This name sorts after those of the sums.
        let sites = (!self.is_empty()).then(|| tensor(format!("{POOLED_PREFIX}_sites"), &[]));
        model.only(|tensor| !is_pooled(&tensor.name)).with_zeros(&Vec::from_iter(sums.chain(sites)))
    }
}

impl SumArray {
    pub fn values(&self) -> usize {
        self.shape.iter().copied().fold(1, usize::saturating_mul)
    }
}
