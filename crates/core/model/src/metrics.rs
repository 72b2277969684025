//! The alliance's loss, AUROC and AUPRC, from the sum of the sites' evaluation words.

use serde::{Deserialize, Serialize};

use crate::Evaluation;
use crate::evaluation::{HEAD_WORDS, LIMB_BITS, LOSS_UNIT};

/// How the version that a round started from did on the counted sites' records. These are integers so that
/// they can be part of replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metrics {
    /// The sites that evaluated.
    pub sites: u32,
    pub records: u64,
    /// The mean over records.
    pub loss_millionths: Option<u64>,
    /// `None` unless the scores cover both classes.
    pub auroc_millionths: Option<u32>,
    /// Average precision.
    pub auprc_millionths: Option<u32>,
}

impl Metrics {
    /// A figure is withheld unless this many sites went into it. With one it would be that hospital's own,
    /// and with two, either could subtract its part and read the other's.
    pub const LEAST_SITES: u32 = 3;

    /// `None` if too few sites evaluated or no honest sites could have made these words. Metrics never
    /// fail a round.
    pub fn from_sum(words: &[u32]) -> Option<Self> {
        let (&head, histograms) = words.split_first_chunk::<HEAD_WORDS>()?;
        let [sites, with_loss, with_scores, records, loss_records, loss @ ..] = head;
        let most = sites.checked_mul(Evaluation::MAX_WORD)?;
        let plausible = words.len() == Evaluation::WORDS
            && words.iter().all(|&word| word <= most)
            && with_loss.max(with_scores) <= sites
            && loss_records <= records;
        if !plausible || sites < Self::LEAST_SITES {
            return None;
        }
        let (positives, negatives) = histograms.split_at(Evaluation::BINS);
        let areas = areas(positives, negatives).filter(|_| with_scores >= Self::LEAST_SITES);
        let loss = mean_loss(loss, loss_records).filter(|_| with_loss >= Self::LEAST_SITES);
        Some(Self {
            sites,
            records: records.into(),
            loss_millionths: loss.map(|loss| (loss * MILLION).round() as u64),
            auroc_millionths: areas.map(|(auroc, _)| (auroc * MILLION).round() as u32),
            auprc_millionths: areas.map(|(_, auprc)| (auprc * MILLION).round() as u32),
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

const MILLION: f64 = 1e6;

fn mean_loss(limbs: [u32; 3], records: u32) -> Option<f64> {
    let sum = limbs.iter().rev().fold(0, |sum, &limb| (sum << LIMB_BITS) + u128::from(limb));
    (records > 0).then(|| sum as f64 / LOSS_UNIT / f64::from(records))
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
