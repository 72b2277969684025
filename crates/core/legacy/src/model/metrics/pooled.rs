//! The alliance's figures, from the sum of the sites' words.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How the version that a round started from did on the counted sites' records.
///
/// These attributes give its form in JSON. Log entries and snapshots use [`stored`](super::stored).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    /// The sites and the records behind the loss or the scores. Both are 0 if there is neither.
    pub sites: u32,
    pub records: u64,
    /// The loss as format 6 has it. Read [`Self::loss`] instead.
    pub loss_millionths: Option<u64>,
    /// `None` unless the scores cover both classes, and fix it to within `Self::MOST_AUROC_ERROR`.
    pub auroc_millionths: Option<u32>,
    /// Average precision.
    pub auprc_millionths: Option<u32>,
    /// Each metric that the charter names. It is `None` if too few sites reported it.
    #[serde(default)]
    pub named: BTreeMap<String, Option<Figure>>,
    /// The mean over records. Format 6 has neither this nor the provenance.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provenance: Option<Provenance>,
}

/// What a round's figures describe, and how far they can be trusted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// The version that the sites evaluated.
    pub evaluated_version: u64,
    /// The sites whose updates the round counted.
    pub counted_sites: u32,
    /// How many of them are in each figure that is shown, by its name. The names include `loss`, `auroc` and `auprc`.
    pub sites: BTreeMap<String, u32>,
    /// How far the binning of the scores can have moved `auroc` and `auprc`. It is given for a withheld figure too.
    pub errors: BTreeMap<String, f64>,
    /// Whether each site blurred its counts first. That moves a figure by about its sampling error, beyond `errors`.
    pub blurred: bool,
}

/// One named metric, pooled over the counted sites. Its numbers are finite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Figure {
    Sum {
        value: f64,
    },
    Mean {
        value: f64,
        records: u64,
    },
    /// `counts` is in row-major order.
    Histogram {
        shape: Vec<u32>,
        counts: Vec<u64>,
    },
    /// The variance is that of all the records together, with `count` as its divisor.
    Feature {
        count: u64,
        mean: f64,
        variance: f64,
        histogram: Vec<u64>,
    },
}

impl Metrics {
    /// Whether the figure of this name is shown, and is known to cover every counted site.
    pub fn has_every_site(&self, name: &str) -> bool {
        self.provenance.as_ref().is_some_and(|it| it.sites.get(name) == Some(&it.counted_sites))
    }

    /// The most by which the figure of this name can be off, as far as that is known.
    pub fn error(&self, name: &str) -> Option<f64> {
        self.provenance.as_ref()?.errors.get(name).copied()
    }

    pub fn loss(&self) -> Option<f64> {
        self.loss.or(self.loss_millionths.map(|loss| loss as f64 / MILLION))
    }
}

const MILLION: f64 = 1e6;
