//! The pooled figures of a study's versions: the latest, and which have been shown.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use wardround_model::Metrics;

use crate::disclosure::shown_figures::ShownFigures;
use crate::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Scores {
    latest: Option<Metrics>,
    /// The last version that a scoring round has evaluated.
    scored: Option<u64>,
    pub shown: ShownFigures,
}

impl Scores {
    pub fn import(old: &import::Study) -> Self {
        let import::Scores { latest, scored, shown, .. } = old.scores.clone();
        Self { latest, scored, shown }
    }

    pub fn latest(&self) -> Option<&Metrics> {
        self.latest.as_ref()
    }

    pub fn shown_figures(&self) -> Cow<'_, ShownFigures> {
        Cow::Borrowed(&self.shown)
    }

    /// Whether the last scoring round was of this version.
    pub fn has_scored(&self, version: u64) -> bool {
        self.scored == Some(version)
    }

    /// Takes what a round's sites have reported of the version that they received.
    pub fn note(&mut self, version: u64, metrics: Option<Metrics>) {
        self.shown.note(version, metrics.as_ref(), self.has_scored(version));
        self.latest = metrics;
    }

    /// That round has only scored this version.
    pub fn note_scored(&mut self, version: u64) {
        self.scored = Some(version);
    }

    pub fn go_back(&mut self) {
        (self.latest, self.scored) = (None, None);
    }
}
