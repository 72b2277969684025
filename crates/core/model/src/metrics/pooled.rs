//! The alliance's figures, from the sum of the sites' words.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::limbs::{self, SQUARES_WORDS, TOTAL_WORDS, UNIT_BITS};
use super::terms::HEAD_WORDS;
use super::{Evaluation, MetricKind, MetricTerms};

/// How the version that a round started from did on the counted sites' records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    /// The sites and the records behind the loss or the scores. Both are 0 if there is neither.
    pub sites: u32,
    pub records: u64,
    /// The mean over records.
    pub loss_millionths: Option<u64>,
    /// `None` unless the scores cover both classes.
    pub auroc_millionths: Option<u32>,
    /// Average precision.
    pub auprc_millionths: Option<u32>,
    /// Each metric that the charter names. It is `None` if too few sites reported it.
    #[serde(default)]
    pub named: BTreeMap<String, Option<Figure>>,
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

    /// Reads the sum of `counted` sites' words. `None` if there is nothing to show. Metrics never fail a round.
    pub fn from_sum(mut words: &[u32], terms: &MetricTerms, counted: u32) -> Option<Self> {
        let mut next = |length: usize| open(words.split_off(..length)?, counted);
        let loss = next(MetricKind::Mean.words()).and_then(|(sites, mut words)| {
            let (loss, records) = read_mean(&mut words).filter(|(loss, _)| *loss >= 0.0)?;
            Some((sites, records, loss))
        });
        let scores = next(Evaluation::SCORE_WORDS).map(|(sites, words)| {
            let (positives, negatives) = words.split_at(Evaluation::BINS);
            (sites, words.iter().copied().map(u64::from).sum(), areas(positives, negatives))
        });
        let figure = |(name, kind): (&String, &MetricKind)| {
            (name.clone(), next(kind.words()).and_then(|(_, words)| Figure::read(kind, words)))
        };
        let named: BTreeMap<_, _> = terms.named.iter().map(figure).collect();
        let extent = loss.map(|it| (it.0, it.1)).or(scores.map(|it| (it.0, it.1)));
        let (sites, records) = extent.or((!named.is_empty()).then_some((0, 0)))?;
        let areas = scores.and_then(|(_, _, areas)| areas);
        Some(Self {
            sites,
            records,
            loss_millionths: loss.map(|(_, _, loss)| (loss * MILLION).round() as u64),
            auroc_millionths: areas.map(|(auroc, _)| (auroc * MILLION).round() as u32),
            auprc_millionths: areas.map(|(_, auprc)| (auprc * MILLION).round() as u32),
            named,
        })
    }

    pub fn loss(&self) -> Option<f64> {
        self.loss_millionths.map(|loss| loss as f64 / MILLION)
    }

    pub fn auroc(&self) -> Option<f64> {
        self.auroc_millionths.map(|auroc| f64::from(auroc) / MILLION)
    }

    pub fn auprc(&self) -> Option<f64> {
        self.auprc_millionths.map(|auprc| f64::from(auprc) / MILLION)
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
fn short(value: f64) -> String {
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

/// AUROC and average precision, lowering the threshold a bin at a time. Records in one bin are in random order.
fn areas(positives: &[u32], negatives: &[u32]) -> Option<(f64, f64)> {
    let (mut hits, mut false_alarms, mut ordered_pairs, mut precisions) = (0.0, 0.0, 0.0, 0.0);
    for (&positive, &negative) in positives.iter().zip(negatives).rev() {
        let (positive, negative) = (f64::from(positive), f64::from(negative));
        ordered_pairs += negative * (hits + positive / 2.0);
        // The precision at the bin's middle record. That at its last would be biased low.
        let (hits_there, ranked_there) =
            (hits + positive / 2.0, hits + false_alarms + (positive + negative) / 2.0);
        precisions += positive * (hits_there + 0.5) / (ranked_there + 0.5);
        hits += positive;
        false_alarms += negative;
    }
    (hits > 0.0 && false_alarms > 0.0).then(|| (ordered_pairs / (hits * false_alarms), precisions / hits))
}
