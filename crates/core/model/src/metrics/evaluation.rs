//! What one site measured on the version that it received.

use std::collections::BTreeMap;
use std::fmt;

use super::limbs::{COUNT_LIMIT, VALUE_LIMIT};
use super::scores::{self, Scores};
use super::terms::{HEAD_WORDS, MEAN_WORDS};
use super::{Measurement, MetricKind, MetricTerms, OwnFigure, blur_errors};

/// One site's measurements. They leave the site only inside the masked sum. The default has measured nothing.
#[derive(Clone, Default, PartialEq)]
pub struct Evaluation {
    pub(super) loss: Option<Measurement>,
    pub(super) scores: Option<Scores>,
    pub(super) named: BTreeMap<String, Measurement>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    #[error("the loss is not a number, or is above 1e19 in size; report a finite loss")]
    Loss,
    #[error("a score is not between 0 and 1; report probabilities, not logits")]
    Score,
    #[error("the study's [metrics] has no `{}`", .0.escape_debug())]
    Undeclared(String),
    #[error("`{0}` has {1} counts, and the study's [metrics] gives it {2}")]
    Cells(String, usize, usize),
    #[error("`{0}` is out of range; values must be below 1e19 in size, and counts below 1e14")]
    OutOfRange(String),
}

impl Evaluation {
    /// The words of the loss and the scores, which every upload has. Those of the named metrics follow them.
    pub const WORDS: usize = HEAD_WORDS + MEAN_WORDS + blur_errors::WORDS + Self::SCORE_WORDS;
    pub(super) const SCORE_WORDS: usize = HEAD_WORDS + scores::WORDS;

    /// An evaluation on `records` records, with the mean of their losses if it was measured.
    pub fn new(records: u64, loss: Option<f64>) -> Result<Self, EvaluationError> {
        if records == 0 {
            return Ok(Self::default());
        }
        if loss.is_some_and(|loss| loss.is_nan() || loss.abs() >= VALUE_LIMIT) {
            return Err(EvaluationError::Loss);
        }
        if records >= COUNT_LIMIT {
            return Err(EvaluationError::OutOfRange("records".into()));
        }
        let loss = loss.map(|value| Measurement { records, value, ..Measurement::default() });
        Ok(Self { loss, ..Self::default() })
    }

    /// Adds each record's predicted probability and whether it is truly positive.
    pub fn with_scores(
        mut self,
        scores: impl IntoIterator<Item = (f64, bool)>,
    ) -> Result<Self, EvaluationError> {
        for (score, positive) in scores {
            if !(0.0..=1.0).contains(&score) {
                return Err(EvaluationError::Score);
            }
            self.scores.get_or_insert_with(Scores::new).add(score, positive);
        }
        Ok(self)
    }

    /// Takes the loss and the scores of `other`, and keeps its own named metrics.
    pub fn set_loss_and_scores(&mut self, other: Self) {
        (self.loss, self.scores) = (other.loss, other.scores);
    }

    /// Sets one of the metrics that `terms` name, unless the site has no records for it.
    pub fn report(
        &mut self,
        terms: &MetricTerms,
        name: String,
        measurement: Measurement,
    ) -> Result<(), EvaluationError> {
        let Some(kind) = terms.named.get(&name) else {
            return Err(EvaluationError::Undeclared(name));
        };
        let (Measurement { records, value, variance, counts, modes, .. }, cells) =
            (&measurement, kind.cells());
        if counts.len() != cells {
            return Err(EvaluationError::Cells(name, counts.len(), cells));
        }
        let fits = value.abs() < VALUE_LIMIT
            && (0.0..VALUE_LIMIT * VALUE_LIMIT).contains(variance)
            && counts.iter().chain([records]).all(|&count| count < COUNT_LIMIT)
            && modes.iter().flatten().all(|(value, _)| value.abs() < VALUE_LIMIT)
            && modes.iter().flatten().map(|&(_, count)| count).fold(0, u64::saturating_add) <= *records;
        if !fits {
            return Err(EvaluationError::OutOfRange(name));
        }
        if has_records(kind, &measurement) {
            self.named.insert(name, measurement);
        }
        Ok(())
    }

    /// The loss, an area, or a named sum or mean. A site that lacks either class has no area.
    pub fn own_figure(&self, name: &str) -> Option<OwnFigure> {
        let classes = self.scores.as_ref().map(Scores::totals);
        let area = |index: usize| Some(self.scores.as_ref()?.kept.areas(classes?)?[index]);
        let (value, named) = match name {
            "loss" => (self.loss.as_ref()?.value, None),
            "auroc" => (area(0)?, None),
            "auprc" => (area(1)?, None),
            _ => self.named.get(name).map(|it| (it.value, Some(it.records)))?,
        };
        // The records of a named mean may depend on the model, as those of a precision do.
        let records =
            self.loss.as_ref().map(|it| it.records).or(classes.map(|it| it[0] + it[1])).or(named)?;
        let cases = classes.filter(|_| name == "auroc").map(|it| it[0].min(it[1]));
        Some(OwnFigure { value, records, cases })
    }

    pub fn has_reported(&self, name: &str) -> bool {
        self.named.contains_key(name)
    }
}

/// A report of no records hides nobody else's, so the site must treat it as it treats a metric that was not reported.
fn has_records(kind: &MetricKind, measurement: &Measurement) -> bool {
    match kind {
        MetricKind::Sum => true,
        MetricKind::Mean | MetricKind::Feature { .. } => measurement.records > 0,
        MetricKind::Histogram { .. } => measurement.counts.iter().any(|&count| count > 0),
    }
}

impl fmt::Debug for Evaluation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Evaluation(redacted)")
    }
}
