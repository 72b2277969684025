//! The signed rule that says which version is the best, and when a study has waited long enough for a better one.

use crate::model::{MetricKind, Metrics, SiteMetrics};
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use super::Charter;

/// The table `[best]` of a study file, as it is signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BestRule {
    /// `loss`, `auroc`, `auprc`, or a sum or a mean that the charter names.
    pub metric: String,
    /// Set if the figure is this site's own, and not the pooled one.
    pub site: Option<Name>,
    pub mode: Mode,
    /// The study stops training once this many figures in a row have not improved.
    pub patience: Option<u32>,
    /// Only an improvement by more than this renews the patience.
    pub min_delta: f64,
}

/// Whether the least or the greatest figure is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Min,
    Max,
}

/// The best version so far, and the figure that makes it so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Best {
    pub version: u64,
    pub metric: String,
    pub site: Option<Name>,
    pub value: f64,
}

/// A version's figure that counts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ranked {
    /// As the audit log shows it.
    pub figure: f64,
    /// What versions are compared by. It is the figure without the jumps at which sites came or went.
    pub score: f64,
    /// It is unset while a lack of progress may be only such a jump.
    pub uses_patience: bool,
    /// Its sites gave the figure before it too, and it beats all of their earlier ones.
    pub renews_patience: bool,
}

/// How long a study has waited for a better figure.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Patience {
    /// The last figure that renewed it.
    pub to_beat: Option<f64>,
    /// How many figures have come since.
    pub waited: u32,
}

/// Why a charter's terms for scoring and choosing versions cannot be kept.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BadBest {
    #[error("best.metric is `{}`; name loss, auroc, auprc, or a sum or a mean in [metrics]", .0.escape_debug())]
    Metric(String),
    #[error("best.site is {0}, whose own figures are not shown; add it to disclosure.shown_sites")]
    Site(Name),
    #[error("every site shows its own figures, so there is no pooled one; set best.site")]
    NothingPooled,
    #[error("best.patience must be at least 1; leave it out to train for all the rounds")]
    Patience,
    #[error("best.min_delta must be a finite number of at least 0, and needs best.patience")]
    MinDelta,
    #[error("a study with train = false has only one model; remove [best] and score_last")]
    WithoutTraining,
    #[error(
        "sites send no metrics in a study with [privacy], because its epsilon would not cover them; remove [best] and score_last"
    )]
    WithPrivacy,
}

impl BestRule {
    /// The figure by which a round's evaluation is ranked. A pooled one must cover every counted site, since the site
    /// that is missing may be the one on which the model fails.
    pub fn figure(&self, metrics: &Metrics) -> Option<f64> {
        let value = match &self.site {
            Some(site) => metrics.by_site.get(site.as_str())?.value(&self.metric),
            None if metrics.has_every_site(&self.metric) => {
                SiteMetrics::from(metrics.clone()).value(&self.metric)
            }
            None => None,
        };
        value.filter(|value| value.is_finite())
    }

    /// By how much `figure` is better than `other`.
    pub fn gain(&self, figure: f64, other: f64) -> f64 {
        match self.mode {
            Mode::Min => other - figure,
            Mode::Max => figure - other,
        }
    }
}

impl Ranked {
    /// For a figure that is compared as it is.
    pub fn as_shown(figure: f64) -> Self {
        Self { figure, score: figure, uses_patience: true, renews_patience: false }
    }
}

impl Patience {
    /// Takes the figure of a round that has saved a version.
    pub fn note(&mut self, rule: &BestRule, ranked: Ranked) {
        if self.to_beat.is_none_or(|to_beat| rule.gain(ranked.score, to_beat) > rule.min_delta) {
            *self = Self { to_beat: Some(ranked.score), waited: 0 };
        } else if ranked.renews_patience {
            self.waited = 0;
        } else if ranked.uses_patience {
            self.waited = self.waited.saturating_add(1);
        }
    }

    pub fn has_run_out(&self, charter: &Charter) -> bool {
        charter.best.as_ref().and_then(|rule| rule.patience).is_some_and(|most| self.waited >= most)
    }
}

impl Charter {
    pub fn check_best(&self) -> Result<(), BadBest> {
        if self.best.is_some() || self.scores_last {
            if self.privacy.is_some() {
                return Err(BadBest::WithPrivacy);
            }
            if !self.trains() {
                return Err(BadBest::WithoutTraining);
            }
        }
        let Some(BestRule { metric, site, mode: _, patience, min_delta }) = &self.best else { return Ok(()) };
        let is_a_number = Mode::usual_for(metric).is_some()
            || matches!(self.metrics.named.get(metric), Some(MetricKind::Sum | MetricKind::Mean));
        let is_delta_sound =
            *min_delta == 0.0 || (patience.is_some() && (0.0..f64::INFINITY).contains(min_delta));
        match site {
            _ if !is_a_number => Err(BadBest::Metric(metric.clone())),
            Some(site) if !self.shown_sites.contains(site) => Err(BadBest::Site(site.clone())),
            None if self.shows_every_site() => Err(BadBest::NothingPooled),
            _ if *patience == Some(0) => Err(BadBest::Patience),
            _ if !is_delta_sound => Err(BadBest::MinDelta),
            _ => Ok(()),
        }
    }
}

impl Mode {
    /// The mode of a figure that every study has.
    pub fn usual_for(metric: &str) -> Option<Self> {
        match metric {
            "loss" => Some(Self::Min),
            "auroc" | "auprc" => Some(Self::Max),
            _ => None,
        }
    }
}
