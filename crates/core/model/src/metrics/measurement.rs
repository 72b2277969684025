//! What one site measured for one metric.

use serde::{Deserialize, Serialize};

/// One site's figures for one named metric. Those that its kind does not have are ignored.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Measurement {
    /// The number of records behind a mean or a feature.
    pub records: u64,
    /// The sum, or the mean.
    pub value: f64,
    /// The mean of a feature's squared distances from its mean.
    pub variance: f64,
    /// A histogram, in row-major order.
    pub counts: Vec<u64>,
    /// The values behind a mean or a feature, each with its number of records, if there are at most two. Otherwise it has
    /// the value of most records, if there is one. It is `None` if the trainer has not seen the records' values.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub modes: Option<Vec<(f64, u64)>>,
}

/// The positive records, and then the negative ones.
pub(super) type ByClass<T> = [T; 2];
