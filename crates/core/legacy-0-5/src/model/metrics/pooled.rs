//! The alliance's figures, from the sum of the sites' words.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// How the version that a round started from did on the counted sites' records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    /// The sites and the records behind the loss or the scores. Both are 0 if there is neither.
    pub sites: u32,
    pub records: u64,
    /// The loss, rounded, for readers of the JSON. In Rust, read `Self::loss` instead.
    pub loss_millionths: Option<u64>,
    /// `None` unless the scores cover both classes, and fix it to within `Self::MOST_AUROC_ERROR`.
    pub auroc_millionths: Option<u32>,
    /// Average precision.
    pub auprc_millionths: Option<u32>,
    /// Each metric that the charter names. It is `None` if too few sites reported it, or if it is hidden.
    #[serde(default)]
    pub named: BTreeMap<String, Option<Figure>>,
    /// The mean over records. Figures that were migrated from format 6 have neither this nor the provenance.
    pub loss: Option<f64>,
    pub provenance: Option<Provenance>,
    /// The own figures of the sites that have consented to that. Those sites are in none of the figures above.
    #[serde(default)]
    pub by_site: BTreeMap<String, SiteMetrics>,
}

/// One site's own figures. The fields mean what they do in `Metrics`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteMetrics {
    pub records: u64,
    pub loss: Option<f64>,
    pub auroc: Option<f64>,
    pub auprc: Option<f64>,
    pub named: BTreeMap<String, Option<Figure>>,
    pub provenance: Option<Provenance>,
}

/// What a round's figures describe, and how far they can be trusted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// The version that the sites evaluated.
    pub evaluated_version: u64,
    /// The sites that the round counted, apart from those whose own figures are shown.
    pub counted_sites: u32,
    /// How many of them are in each figure that is shown, by its name. The names include `loss`, `auroc` and `auprc`.
    pub sites: BTreeMap<String, u32>,
    /// How far the binning of the scores and the blur can have moved `auroc` and `auprc`. It is given for a withheld figure too.
    /// A named metric has an entry if its figure is only a bound, which stands in for a small count.
    pub errors: BTreeMap<String, f64>,
    /// Whether each site blurred its counts first. That moves a figure by up to about its sampling error.
    pub blurred: bool,
    /// The figures that are missing because they could tell of a few records or a single site.
    #[serde(default)]
    pub hidden: BTreeSet<String>,
}

/// One named metric, pooled over the counted sites. Its numbers are finite, and those that are hidden are `None`.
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
        counts: Vec<Option<u64>>,
    },
    /// The variance is that of all the records together, with `count` as its divisor.
    Feature {
        count: u64,
        mean: Option<f64>,
        variance: Option<f64>,
        histogram: Vec<Option<u64>>,
    },
}

impl Metrics {
    /// A figure is withheld unless this many sites have records for it. With one it would be that hospital's own,
    /// and with two, either could subtract its part and read the other's.
    pub const LEAST_SITES: u32 = 3;

    /// Whether the figure of this name is shown, and is known to cover every counted site.
    pub fn has_every_site(&self, name: &str) -> bool {
        self.provenance.as_ref().is_some_and(|it| it.sites.get(name) == Some(&it.counted_sites))
    }

    pub fn is_blurred(&self) -> bool {
        self.provenance.as_ref().is_some_and(|it| it.blurred)
    }

    /// The names of the pooled figures that are shown.
    pub fn shown(&self) -> impl Iterator<Item = &String> {
        self.provenance.iter().flat_map(|provenance| provenance.sites.keys())
    }

    /// How many of the counted sites are missing from the pooled figure of this name, if it is shown.
    pub fn silent_sites(&self, name: &str) -> Option<u32> {
        let provenance = self.provenance.as_ref()?;
        Some(provenance.counted_sites.saturating_sub(*provenance.sites.get(name)?))
    }

    /// The number of records behind the pooled figure of this name, as far as it is shown.
    pub fn records_of(&self, name: &str) -> Option<u64> {
        self.named.get(name).map_or(Some(self.records), |figure| figure.as_ref()?.records())
    }

    /// Hides the pooled figure of this name, if it is shown.
    pub fn hide(&mut self, name: &str) {
        let Some(provenance) = self.provenance.as_mut().filter(|it| it.sites.contains_key(name)) else {
            return;
        };
        provenance.sites.remove(name);
        provenance.errors.remove(name);
        provenance.hidden.insert(name.into());
        match name {
            "loss" => (self.loss, self.loss_millionths) = (None, None),
            "auroc" => self.auroc_millionths = None,
            "auprc" => self.auprc_millionths = None,
            _ => {
                self.named.insert(name.into(), None);
                return;
            }
        }
        // They are those of the loss, or else of the scores.
        if self.loss().is_none() {
            (self.sites, self.records) = (0, 0);
        }
    }

    /// The most by which the figure of this name can be off, as far as that is known.
    pub fn error(&self, name: &str) -> Option<f64> {
        self.provenance.as_ref()?.errors.get(name).copied()
    }

    pub fn loss(&self) -> Option<f64> {
        self.loss.or(self.loss_millionths.map(|loss| loss as f64 / MILLION))
    }

    pub fn auroc(&self) -> Option<f64> {
        self.auroc_millionths.map(|auroc| f64::from(auroc) / MILLION)
    }

    pub fn auprc(&self) -> Option<f64> {
        self.auprc_millionths.map(|auprc| f64::from(auprc) / MILLION)
    }
}

impl SiteMetrics {
    /// The loss, an area, or a named sum or mean, if it is shown.
    pub fn value(&self, name: &str) -> Option<f64> {
        match name {
            "loss" => self.loss,
            "auroc" => self.auroc,
            "auprc" => self.auprc,
            _ => self.named.get(name)?.as_ref()?.value(),
        }
    }

    /// The number of records behind this figure, if that is shown.
    pub fn records_of(&self, name: &str) -> Option<u64> {
        self.provenance.as_ref()?.sites.get(name)?;
        self.named.get(name).map_or(Some(self.records), |figure| figure.as_ref()?.records())
    }

    pub fn records_of_each(&self) -> BTreeMap<String, u64> {
        let shown = self.provenance.iter().flat_map(|provenance| provenance.sites.keys());
        shown.filter_map(|name| Some((name.clone(), self.records_of(name)?))).collect()
    }

    pub fn hide_all(&mut self) {
        (self.records, self.loss, self.auroc, self.auprc) = (0, None, None, None);
        self.named.values_mut().for_each(|figure| *figure = None);
        if let Some(provenance) = &mut self.provenance {
            provenance.errors.clear();
            provenance.hidden.extend(std::mem::take(&mut provenance.sites).into_keys());
        }
    }
}

impl From<Metrics> for SiteMetrics {
    fn from(metrics: Metrics) -> Self {
        let (loss, auroc, auprc) = (metrics.loss(), metrics.auroc(), metrics.auprc());
        let Metrics { records, named, provenance, .. } = metrics;
        Self { records, loss, auroc, auprc, named, provenance }
    }
}

impl Figure {
    /// The one number of a sum or a mean.
    pub fn value(&self) -> Option<f64> {
        match *self {
            Self::Sum { value } | Self::Mean { value, .. } => Some(value),
            Self::Histogram { .. } | Self::Feature { .. } => None,
        }
    }

    fn records(&self) -> Option<u64> {
        match self {
            Self::Mean { records, .. } | Self::Feature { count: records, .. } => Some(*records),
            Self::Histogram { counts, .. } => {
                Some(counts.iter().flatten().copied().fold(0, u64::saturating_add))
            }
            Self::Sum { .. } => None,
        }
    }
}

pub const MILLION: f64 = 1e6;
