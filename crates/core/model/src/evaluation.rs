//! What one site measured on the version that it received, as words that are masked with its update.

use std::fmt;

/// One site's measurements. They leave the site only inside the masked sum.
#[derive(Clone, PartialEq)]
pub struct Evaluation {
    records: u64,
    loss_sum: Option<f64>,
    positives: Vec<u64>,
    negatives: Vec<u64>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    #[error(
        "the loss is negative, not a number or above a million a record; report a finite loss of 0 or more"
    )]
    Loss,
    #[error("a score is not between 0 and 1; report probabilities, not logits")]
    Score,
    #[error("a histogram does not have {} bins; count scores by `Evaluation::bin`", Evaluation::BINS)]
    Bins,
}

impl Evaluation {
    /// Bins in each of the two score histograms.
    pub const BINS: usize = 512;
    /// The length of [`to_words`](Self::to_words).
    pub const WORDS: usize = HEAD_WORDS + 2 * Self::BINS;
    /// No word exceeds this, so the sum over 4,096 sites cannot wrap.
    pub const MAX_WORD: u32 = (1 << LIMB_BITS) - 1;

    /// An evaluation on `records` records, with the sum (not the mean) of their losses if it was measured.
    pub fn new(records: u64, loss_sum: Option<f64>) -> Result<Self, EvaluationError> {
        let most = records as f64 * f64::from(Self::MAX_WORD);
        if loss_sum.is_some_and(|sum| !(0.0..=most).contains(&sum)) {
            return Err(EvaluationError::Loss);
        }
        Ok(Self { records, loss_sum, positives: vec![0; Self::BINS], negatives: vec![0; Self::BINS] })
    }

    /// Adds each record's predicted probability and whether it is truly positive.
    pub fn with_scores(
        mut self,
        scores: impl IntoIterator<Item = (f64, bool)>,
    ) -> Result<Self, EvaluationError> {
        for (score, positive) in scores {
            let histogram = if positive { &mut self.positives } else { &mut self.negatives };
            let count = &mut histogram[Self::bin(score)?];
            *count = count.saturating_add(1);
        }
        Ok(self)
    }

    /// Sets the scores from histograms that were counted elsewhere by the rule of [`bin`](Self::bin).
    pub fn with_histograms(self, positives: Vec<u64>, negatives: Vec<u64>) -> Result<Self, EvaluationError> {
        if positives.len() != Self::BINS || negatives.len() != Self::BINS {
            return Err(EvaluationError::Bins);
        }
        Ok(Self { positives, negatives, ..self })
    }

    /// The bin of a probability: `floor(256 * (1 + z / (|z| + 8)))`, where `z` is its logit, held within ±1000.
    /// Bins of equal width would lump together the low scores that a rare disease gives nearly everyone.
    pub fn bin(score: f64) -> Result<usize, EvaluationError> {
        if !(0.0..=1.0).contains(&score) {
            return Err(EvaluationError::Score);
        }
        let logit = (score / (1.0 - score)).ln().clamp(-1000.0, 1000.0);
        Ok(((1.0 + logit / (logit.abs() + 8.0)) * (Self::BINS / 2) as f64) as usize)
    }

    /// The words to upload: all zero for a site that did not evaluate. A site with more than
    /// [`MAX_WORD`](Self::MAX_WORD) records is scaled down to that many.
    pub fn to_words(evaluation: Option<&Self>) -> Vec<u32> {
        let Some(Self { records, loss_sum, positives, negatives }) = evaluation.filter(|e| e.records > 0)
        else {
            return vec![0; Self::WORDS];
        };
        let counts = || positives.iter().chain(negatives).copied();
        let shrink = (f64::from(Self::MAX_WORD) / counts().fold(*records, u64::max) as f64).min(1.0);
        let word = |count: u64| (count as f64 * shrink).round() as u32;
        let loss = (loss_sum.unwrap_or(0.0) * shrink * LOSS_UNIT).round() as u64;
        let limb = |index: u32| (loss >> (index * LIMB_BITS)) as u32 & Self::MAX_WORD;
        let records = word(*records);
        let with_loss = u32::from(loss_sum.is_some());
        let with_scores = u32::from(counts().any(|count| count > 0));
        let head: [u32; HEAD_WORDS] =
            [1, with_loss, with_scores, records, with_loss * records, limb(0), limb(1), limb(2)];
        head.into_iter().chain(counts().map(word)).collect()
    }
}

impl fmt::Debug for Evaluation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Evaluation(redacted)")
    }
}

/// The words before the histograms: whether the site evaluated, measured a loss, and gave scores; its
/// records; those that the loss covers; and the loss in three limbs, lowest first.
pub(crate) const HEAD_WORDS: usize = 8;
pub(crate) const LIMB_BITS: u32 = 20;
/// The loss travels as a whole number of 2^-20ths.
pub(crate) const LOSS_UNIT: f64 = (1 << LIMB_BITS) as f64;
