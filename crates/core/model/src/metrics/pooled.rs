//! The alliance's figures, from the sum of the sites' words.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::limbs::{self, SQUARES_WORDS, TOTAL_WORDS, UNIT_BITS};
use super::scores::{Areas, Estimate};
use super::terms::HEAD_WORDS;
use super::{Evaluation, MetricKind, MetricTerms};

/// How the version that a round started from did on the counted sites' records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    /// The sites and the records behind the loss or the scores. Both are 0 if there is neither.
    pub sites: u32,
    pub records: u64,
    /// The loss, rounded, for readers of the JSON. In Rust, read [`Self::loss`] instead.
    pub loss_millionths: Option<u64>,
    /// `None` unless the scores cover both classes, and fix it to within [`Self::MOST_AUROC_ERROR`].
    pub auroc_millionths: Option<u32>,
    /// Average precision.
    pub auprc_millionths: Option<u32>,
    /// Each metric that the charter names. It is `None` if too few sites reported it.
    #[serde(default)]
    pub named: BTreeMap<String, Option<Figure>>,
    /// The mean over records. Figures that were migrated from format 6 have neither this nor the provenance.
    pub loss: Option<f64>,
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
    /// A figure is withheld unless this many sites have records for it. With one it would be that hospital's own,
    /// and with two, either could subtract its part and read the other's.
    pub const LEAST_SITES: u32 = 3;

    /// An area is withheld if it could be off by more than this. The order within a bin matters more to the AUPRC.
    pub const MOST_AUROC_ERROR: f64 = 0.01;
    pub const MOST_AUPRC_ERROR: f64 = 0.02;

    /// Reads the sum of `counted` sites' words about `version`. `None` if there is nothing to show. Metrics never fail a round.
    pub fn from_sum(mut words: &[u32], terms: &MetricTerms, counted: u32, version: u64) -> Option<Self> {
        let mut next = |length: usize| open(words.split_off(..length)?, counted);
        let mut provenance = Provenance {
            evaluated_version: version,
            counted_sites: counted,
            sites: BTreeMap::new(),
            errors: BTreeMap::new(),
            blurred: !terms.exact,
        };

        let loss = next(MetricKind::Mean.words()).and_then(|(sites, mut words)| {
            let (loss, records) = read_mean(&mut words)?;
            provenance.sites.insert("loss".into(), sites);
            Some((sites, records, loss))
        });
        let scores =
            next(Evaluation::SCORE_WORDS).and_then(|(sites, words)| Some((sites, Areas::read(words)?)));
        let (auroc_millionths, auprc_millionths) = scores.as_ref().map_or((None, None), |(sites, areas)| {
            (
                provenance.area("auroc", *sites, areas.auroc, Self::MOST_AUROC_ERROR),
                provenance.area("auprc", *sites, areas.auprc, Self::MOST_AUPRC_ERROR),
            )
        });
        let figure = |(name, kind): (&String, &MetricKind)| {
            let figure = next(kind.words()).and_then(|(sites, words)| {
                Figure::read(kind, words).inspect(|_| _ = provenance.sites.insert(name.clone(), sites))
            });
            (name.clone(), figure)
        };
        let named: BTreeMap<_, _> = terms.named.iter().map(figure).collect();

        let extent = loss.map(|it| (it.0, it.1)).or(scores.map(|(sites, areas)| (sites, areas.records)));
        let (sites, records) = extent.or((!named.is_empty()).then_some((0, 0)))?;
        let loss = loss.map(|(_, _, loss)| loss);
        let loss_millionths =
            loss.filter(|loss| (0.0..1e13).contains(loss)).map(|loss| (loss * MILLION).round() as u64);
        let provenance = Some(provenance);
        Some(Self {
            sites,
            records,
            loss_millionths,
            auroc_millionths,
            auprc_millionths,
            named,
            loss,
            provenance,
        })
    }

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

    pub fn auroc(&self) -> Option<f64> {
        self.auroc_millionths.map(|auroc| f64::from(auroc) / MILLION)
    }

    pub fn auprc(&self) -> Option<f64> {
        self.auprc_millionths.map(|auprc| f64::from(auprc) / MILLION)
    }
}

impl Provenance {
    /// Notes an area, and returns it in millionths unless it must be withheld.
    fn area(&mut self, name: &str, sites: u32, estimate: Option<Estimate>, most_error: f64) -> Option<u32> {
        let Estimate { value, error } = estimate?;
        let millionths = (value * MILLION).round();
        // The rounding counts too. The slack keeps the last bits of a float from making an exact figure look inexact.
        let error = (error * MILLION + (millionths - value * MILLION).abs() - 1e-6).max(0.0).ceil() / MILLION;
        self.errors.insert(name.into(), error);
        (error <= most_error).then(|| {
            self.sites.insert(name.into(), sites);
            millionths as u32
        })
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

    fn read(kind: &MetricKind, mut words: &[u32]) -> Option<Self> {
        let words = &mut words;
        let read_counts = |words: &mut &[u32]| (0..kind.cells()).map(|_| limbs::read_count(words)).collect();
        match kind {
            MetricKind::Sum => {
                Some(Self::Sum { value: limbs::from_units(&limbs::read(words, TOTAL_WORDS)?, UNIT_BITS) })
            }
            MetricKind::Mean => read_mean(words).map(|(value, records)| Self::Mean { value, records }),
            MetricKind::Histogram { shape } => {
                let counts: Option<_> = read_counts(words);
                Some(Self::Histogram { shape: shape.clone(), counts: counts? })
            }
            MetricKind::Feature { .. } => {
                let count = limbs::read_count(words).filter(|&count| count > 0)?;
                let (total, squares) = (limbs::read(words, TOTAL_WORDS)?, limbs::read(words, SQUARES_WORDS)?);
                // In whole numbers this difference is exact, however small the spread is beside the mean.
                let spread = limbs::from_units(&(squares * count - &total * &total), 2 * UNIT_BITS);
                Some(Self::Feature {
                    count,
                    mean: limbs::from_units(&total, UNIT_BITS) / count as f64,
                    variance: spread.max(0.0) / (count as f64).powi(2),
                    histogram: read_counts(words)?,
                })
            }
        }
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MOST_COUNTS_SHOWN: usize = 25;
        match self {
            Self::Sum { value } | Self::Mean { value, .. } => f.write_str(&short(*value)),
            Self::Histogram { counts, .. } if counts.len() > MOST_COUNTS_SHOWN => {
                let total: u128 = counts.iter().copied().map(u128::from).sum();
                write!(f, "{total} in {} cells", counts.len())
            }
            Self::Histogram { shape, counts } => {
                let rows = counts.chunks(shape.last().map_or(1, |&side| side.max(1) as usize));
                f.write_str(&Vec::from_iter(rows.map(|row| format!("{row:?}"))).join(" "))
            }
            Self::Feature { count, mean, variance, .. } => {
                write!(f, "count {count}, mean {}, variance {}", short(*mean), short(*variance))
            }
        }
    }
}

const MILLION: f64 = 1e6;

/// A number with at least three significant digits.
pub fn short(value: f64) -> String {
    match value.abs() {
        size if size < 1e15 && size.fract() == 0.0 => format!("{value}"),
        0.01..1e6 => format!("{value:.4}"),
        _ => format!("{value:.3e}"),
    }
}

/// How many sites have records for a metric, and its words after the head. `None` if they are too few, or if a site
/// has covered the words with random ones, whose two first are almost never equal and small.
fn open(words: &[u32], counted: u32) -> Option<(u32, &[u32])> {
    let (&[sites, again], rest) = words.split_first_chunk::<HEAD_WORDS>()?;
    (sites == again && (Metrics::LEAST_SITES..=counted).contains(&sites)).then_some((sites, rest))
}

/// A mean and its number of records.
fn read_mean(words: &mut &[u32]) -> Option<(f64, u64)> {
    let records = limbs::read_count(words).filter(|&records| records > 0)?;
    Some((limbs::from_units(&limbs::read(words, TOTAL_WORDS)?, UNIT_BITS) / records as f64, records))
}
