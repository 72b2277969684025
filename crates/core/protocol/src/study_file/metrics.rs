//! The keys of `study.toml` that say what sites measure, and what is shown: `[metrics]`, `exact_metrics` and `[disclosure]`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use toml::Value;
use wardround_identity::Name;
use wardround_model::{Disclosure, MetricKind, MetricTerms};

use super::{StudyFile, StudyFileError};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DisclosureTable {
    /// A count of fewer records than this is hidden. Default: 5.
    pub least_cell: Option<u32>,
    /// The sites whose own figures are shown. Default: none.
    pub shown_sites: BTreeSet<Name>,
}

impl DisclosureTable {
    pub(super) fn rule(&self) -> Disclosure {
        self.least_cell.map(|least_cell| Disclosure { least_cell }).unwrap_or_default()
    }
}

impl StudyFile {
    /// The metrics that this file asks for. [`Settings::check`](crate::Settings::check) checks their names and sizes.
    pub fn metric_terms(&self) -> Result<MetricTerms, StudyFileError> {
        let entry = |(name, value): (&String, &Value)| match read_kind(value) {
            Some(kind) => Ok((name.clone(), kind)),
            None => Err(StudyFileError::Metric(name.clone())),
        };
        // The sum of a single round is one equation, which cannot be solved for any site's part.
        let has_one_round =
            self.max_rounds.unwrap_or(self.rounds) == 1 && self.runs.is_none() && !self.scores_last();
        Ok(MetricTerms {
            named: self.metrics.iter().map(entry).collect::<Result<_, _>>()?,
            exact: self.exact_metrics.unwrap_or(has_one_round),
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    kind: String,
    shape: Option<Vec<u32>>,
    range: Option<[f64; 2]>,
    bins: Option<u32>,
}

/// Reads a table with a `kind`, or the kind by itself.
fn read_kind(value: &Value) -> Option<MetricKind> {
    let Entry { kind, shape, range, bins } = match value {
        Value::String(kind) => Entry { kind: kind.clone(), shape: None, range: None, bins: None },
        table => table.clone().try_into().ok()?,
    };
    match (kind.as_str(), shape, range, bins) {
        ("sum", None, None, None) => Some(MetricKind::Sum),
        ("mean", None, None, None) => Some(MetricKind::Mean),
        ("histogram", Some(shape), None, None) => Some(MetricKind::Histogram { shape }),
        ("feature", None, None, None) => Some(MetricKind::Feature { range: [0.0, 1.0], bins: 0 }),
        ("feature", None, Some(range), Some(bins)) => Some(MetricKind::Feature { range, bins }),
        _ => None,
    }
}
