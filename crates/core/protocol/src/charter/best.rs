//! The signed rule that says which version is the best, and when a study has waited long enough for a better one.

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_model::{Ballot, MetricKind, Metrics, SiteMetrics, Vote, short_figure};

use super::Charter;

/// The table `[best]` of a study file, as it is signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BestRule {
    /// `loss`, `auroc`, `auprc`, or a sum or a mean that the charter names.
    pub metric: String,
    /// Set if this shown site alone votes.
    pub site: Option<Name>,
    pub mode: Mode,
    /// The study stops training once this many versions in a row have lost their vote.
    pub patience: Option<u32>,
    /// A site votes for a version only if its own figure has improved by more than this.
    pub min_delta: f64,
}

/// Whether the least or the greatest figure is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Min,
    Max,
}

/// The version that the sites have voted the best so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Best {
    pub version: u64,
    pub metric: String,
    pub site: Option<Name>,
    /// Its figure as the audit log has it, unless that is hidden. It has no part in the choice.
    pub value: Option<f64>,
}

/// How long a study has waited for a better version.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Patience {
    /// How many votes in a row were lost. The first after a renewal does not count, since its version has usually had one
    /// before, or is a copy.
    pub lost: Option<u32>,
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
    /// The figure that a round's sites have reported together, or that of the one site that votes.
    pub fn shown_figure(&self, metrics: &Metrics) -> Option<f64> {
        match &self.site {
            Some(site) => metrics.by_site.get(site.as_str())?.value(&self.metric),
            None => SiteMetrics::from(metrics.clone()).value(&self.metric),
        }
    }

    /// By how much `figure` is better than `other`, beyond the least improvement that counts.
    pub fn gain(&self, figure: f64, other: f64) -> f64 {
        match self.mode {
            Mode::Min => other - figure - self.min_delta,
            Mode::Max => figure - other - self.min_delta,
        }
    }
}

impl Patience {
    /// Takes the vote of a round that has saved a version.
    pub fn note(&mut self, vote: Vote) {
        self.lost = Some(self.lost.filter(|_| vote == Vote::Lost).map_or(0, |lost| lost.saturating_add(1)));
    }

    pub fn has_run_out(&self, charter: &Charter) -> bool {
        charter.best.as_ref().and_then(|rule| rule.patience).is_some_and(|most| self.lost >= Some(most))
    }
}

impl Charter {
    /// A shown site votes only if the rule names it. It is there to validate the model, and its vote would be no secret.
    pub fn may_vote(&self, site: &Name) -> bool {
        let is_pooled = || !self.shown_sites.contains(site);
        self.best.as_ref().is_some_and(|rule| rule.site.as_ref().map_or_else(is_pooled, |only| only == site))
    }

    /// Reads the sum of these counted sites' ballots. With fewer voters than a pooled figure needs, the result could be one
    /// site's vote, so there is none.
    pub fn tally<'a>(&self, ballots: [i64; 2], counted: impl Iterator<Item = &'a Name>) -> Option<Vote> {
        let least_voters = if self.best.as_ref()?.site.is_some() { 1 } else { Metrics::LEAST_SITES };
        Ballot::tally(ballots, counted.filter(|site| self.may_vote(site)).count() as u32, least_voters)
    }

    pub(crate) fn check_best(&self) -> Result<(), BadBest> {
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

impl std::fmt::Display for Best {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { version, metric, site, value } = self;
        match value {
            Some(value) => {
                write!(f, "version {version}, with {} {}", metric.escape_debug(), short_figure(*value))
            }
            None => write!(f, "version {version}, by its hidden {}", metric.escape_debug()),
        }?;
        site.iter().try_for_each(|site| write!(f, " at {site}"))
    }
}
