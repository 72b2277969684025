//! The keys of `study.toml` that choose among versions: `[best]` and `score_last`.

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use super::{StudyFile, StudyFileError};
use crate::{BadBest, BestRule, InvalidStudy, Mode};

/// [`BestRule`] explains the keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { metric = \"auroc\", patience = 5 }")]
pub struct BestTable {
    pub metric: String,
    pub site: Option<Name>,
    /// Only the loss and the two areas have a default.
    pub mode: Option<Mode>,
    pub patience: Option<u32>,
    #[serde(default)]
    pub min_delta: f64,
}

impl StudyFile {
    pub(super) fn best_rule(&self) -> Result<Option<BestRule>, StudyFileError> {
        let Some(BestTable { metric, site, mode, patience, min_delta }) = self.best.clone() else {
            return Ok(None);
        };
        match mode.or(Mode::usual_for(&metric)) {
            Some(mode) => Ok(Some(BestRule { metric, site, mode, patience, min_delta })),
            None if self.metrics.contains_key(&metric) => Err(StudyFileError::NoMode),
            None => Err(InvalidStudy::from(BadBest::Metric(metric)).into()),
        }
    }

    pub(super) fn scores_last(&self) -> bool {
        self.score_last.unwrap_or(self.best.is_some())
    }
}
