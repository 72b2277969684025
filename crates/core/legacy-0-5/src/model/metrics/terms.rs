//! The metrics that a study asks for. The root signs them, so a hospital knows beforehand which figures it will send.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Every study may report a loss and scores. These are the metrics beyond those, and the rule for all of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetricTerms {
    pub named: BTreeMap<String, MetricKind>,
    /// Sites send their true counts. Otherwise each blurs them, so that many rounds' sums cannot be solved for them.
    pub exact: bool,
}

/// Which pooled figures may be logged and shown. It is the table `[disclosure]` of a study file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Disclosure {
    /// A count of fewer records than this is hidden. With 1, every cell is shown.
    pub least_cell: u32,
}

/// How the sites' figures are pooled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MetricKind {
    Sum,
    /// Weighted by each site's number of records.
    Mean,
    /// An array of counts, such as a confusion matrix.
    Histogram {
        shape: Vec<u32>,
    },
    /// The count, mean and variance of a column of the records, and its histogram in `bins` equal parts of `range`.
    Feature {
        range: [f64; 2],
        bins: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BadMetric {
    #[error("`{}` cannot name a metric; use 1 to 64 letters, digits and `_-./`", .0.escape_debug())]
    Name(String),
    #[error("`{0}` is a column of every study's history; rename the metric, or report it with task.evaluate")]
    Reserved(String),
    #[error("the histogram `{0}` needs a shape of 1 to 4 numbers, with 1 to {MOST_CELLS} cells in all")]
    Shape(String),
    #[error("the feature `{0}` needs at most {MOST_CELLS} bins, and a range of two finite numbers that rise")]
    Bins(String),
    #[error(
        "the feature `{0}` is sent exactly, and many rounds could be solved for one hospital's figures; \
         set rounds = 1, or accept that with exact_metrics = true"
    )]
    FeatureInManyRounds(String),
    #[error("[metrics] has over {MOST_METRICS} names or {MOST_CELLS_IN_ALL} histogram cells; ask for fewer")]
    TooMany,
    #[error("in [disclosure], least_cell is 0; set it to 1 to show every cell, or leave it out")]
    LeastCell,
}

/// The limits on a study's metrics. They bound a line of the audit log, which holds all of a version's figures.
const MOST_METRICS: usize = 500;
const MOST_CELLS_IN_ALL: usize = 20_000;
const MOST_CELLS: usize = 2_500;
const RESERVED: [&str; 10] =
    ["study", "version", "round", "seconds", "sites", "clipped_sites", "loss", "auroc", "auprc", "records"];

impl MetricTerms {
    pub fn check(&self) -> Result<(), BadMetric> {
        for (name, kind) in &self.named {
            let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "_-./".contains(letter);
            if !(1..=64).contains(&name.len()) || !name.chars().all(is_plain) {
                return Err(BadMetric::Name(name.clone()));
            }
            if RESERVED.contains(&name.as_str()) {
                return Err(BadMetric::Reserved(name.clone()));
            }
            kind.check(name, self.exact)?;
        }
        if self.fit_in_a_line(1) { Ok(()) } else { Err(BadMetric::TooMany) }
    }

    /// Whether so many sets of these figures keep to the limits together.
    pub fn fit_in_a_line(&self, sets: usize) -> bool {
        let cells = self.named.values().map(MetricKind::cells).fold(0, usize::saturating_add);
        self.named.len() <= MOST_METRICS / sets && cells <= MOST_CELLS_IN_ALL / sets
    }
}

impl Disclosure {
    pub fn check(self) -> Result<(), BadMetric> {
        if self.least_cell == 0 { Err(BadMetric::LeastCell) } else { Ok(()) }
    }
}

impl Default for Disclosure {
    fn default() -> Self {
        Self { least_cell: 5 }
    }
}

impl MetricKind {
    /// The number of counts in its histogram.
    pub fn cells(&self) -> usize {
        match self {
            Self::Sum | Self::Mean => 0,
            Self::Histogram { shape } => shape.iter().fold(1, |all, &side| all.saturating_mul(side as usize)),
            Self::Feature { bins, .. } => *bins as usize,
        }
    }

    fn check(&self, name: &str, exact: bool) -> Result<(), BadMetric> {
        let cells = self.cells();
        match self {
            Self::Sum | Self::Mean => Ok(()),
            Self::Histogram { shape } => {
                let fits = (1..=4).contains(&shape.len()) && (1..=MOST_CELLS).contains(&cells);
                if fits { Ok(()) } else { Err(BadMetric::Shape(name.into())) }
            }
            Self::Feature { range: [low, high], .. } => {
                if cells > MOST_CELLS || !(low < high && (high - low).is_finite()) {
                    return Err(BadMetric::Bins(name.into()));
                }
                if exact { Ok(()) } else { Err(BadMetric::FeatureInManyRounds(name.into())) }
            }
        }
    }
}
