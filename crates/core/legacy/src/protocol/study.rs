//! A study: the limits that the alliance signs, and the settings that its operator chooses within them.

use std::collections::BTreeSet;

use crate::model::{BadMetric, MetricTerms, Optimizer, TensorTerms, UpdateLimits};
use crate::privacy::{BadPrivacy, Privacy};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Statement, Time};

use crate::protocol::{FirstModel, ForbiddenChange, Hyperparameters, Members, Risk, Series, risks};

/// The most sites that one round may invite. It bounds every message.
pub const MAX_INVITED: u32 = 10_000;

/// The most colluders that a charter can tolerate. That is half of the largest committee, which then still unmasks with
/// a quarter of its holders gone.
pub const MAX_COLLUDERS: u32 = crate::secagg::MAX_HOLDERS / 2;

/// The terms of a study, signed by the offline root. The ledger, the sites and `audit verify` all enforce them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
// The traits are implemented in `charter_risks.rs`, around the derived functions.
#[serde(remote = "Self")]
pub struct Charter {
    /// A cluster takes each name once.
    pub name: Name,
    /// Tells two charters with the same terms apart.
    pub signed_at: Time,
    pub first_model: Digest,
    /// The length of the first model's file, and so of every version's. No site fetches more on a node's word.
    pub(crate) model_bytes: u64,
    /// Which tensors are frozen or local, and so are not uploaded.
    pub tensors: TensorTerms,
    /// The `layout_digest` of the first model, and so of every version. Without it a coordinator could hand out the
    /// model in a coarser number format, or rename a tensor so that another limit applies to it.
    pub layout: Digest,
    /// The `fixed_part_digest` of the first model, and so of every version. Without it a coordinator could craft the
    /// frozen tensors, or write a header that a trainer reads differently from its agent, or that makes it crash.
    pub fixed_part: Digest,
    /// The least quorum. No sum of fewer sites is ever unmasked.
    pub least_quorum: u32,
    /// How many sites may side with a lying coordinator before privacy is lost.
    pub colluders: u32,
    /// A site with more samples weighs this much.
    pub max_weight: u32,
    /// How far one site may move the model in one round.
    pub limits: UpdateLimits,
    /// The most versions that the study may save. The more sums there are, the more they reveal of each site.
    pub max_rounds: u64,
    /// The least training time. No trainer is asked to stop before it has had this long. Otherwise a coordinator could
    /// silence all sites but one.
    pub least_training_ms: u64,
    pub hyperparameters: Hyperparameters,
    /// Set if the sites add noise for differential privacy.
    pub privacy: Option<Privacy>,
    /// It has no effect, but is signed. In release 0.2.0 a blocked retry went on after this time, and exposed a site.
    pub answer_deadline_s: u64,
    pub members: Members,
    /// Set if the root's signature covers further runs of this study.
    pub series: Option<Series>,
    /// The figures that sites send beside their updates.
    pub metrics: MetricTerms,
    /// What the alliance allows although it can expose a hospital's update.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty", deserialize_with = "risks::only_from_text")]
    pub accepted_risks: BTreeSet<Risk>,
}

/// The settings in force. The operator chooses them, within the charter.
///
/// Before adding one, ask whether it could help to isolate a site. If so, the charter must limit it:
/// `journal/charter.md` gives the answer for each of these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Versions to save.
    pub rounds: u64,
    pub invite: u32,
    pub quorum: u32,
    /// How long training usually takes. It is also the round's time box: trainers that can stop early are asked to have
    /// their updates in by then.
    pub expected_training_ms: u64,
    /// After the time box: how much longer a round may take for 1% more records, in hundredths of a percent. At 0 a
    /// round closes at its quorum, even within the time box.
    pub inclusion_hundredths: u32,
    /// Round each step of a large tensor to 15 bits, so that sites can fetch it in place of the whole model.
    pub compact_steps: bool,
    /// The share of saved rounds whose sites must prove that they kept to their bounds.
    pub spot_check_millionths: u32,
    pub graph: Graph,
    pub optimizer: Optimizer,
    /// Pause once the sites' evaluation reaches this.
    pub target: Target,
    /// A JSON object that every trainer gets.
    pub trainer_settings: String,
}

/// Who masks with whom.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Graph {
    /// Each site masks with as few neighbours as the colluders allow.
    #[default]
    Ring,
    /// Every site masks with every other. That is no safer, and recovery is quadratic. It is kept for comparison.
    Complete,
}

/// Reached when any of its figures is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub auroc_millionths: Option<u32>,
    pub auprc_millionths: Option<u32>,
    pub loss_millionths: Option<u64>,
}

/// A saved model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub number: u64,
    /// BLAKE3 of the safetensors file.
    pub hash: Digest,
    pub bytes: u64,
}

/// Why a study cannot run as it is defined.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum InvalidStudy {
    #[error("rounds is 0; set it to the number of versions to save")]
    NoRounds,
    #[error("quorum ({quorum}) is more than invite ({invite}); invite more sites or lower the quorum")]
    QuorumAboveInvite { quorum: u32, invite: u32 },
    #[error("invite is above {MAX_INVITED}; invite fewer sites to each round")]
    TooManyInvited,
    #[error("`sites` names fewer sites than the quorum of {quorum}; name more, or lower the quorum")]
    TooFewSites { quorum: u32 },
    #[error("quorum ({quorum}) is below the signed least quorum ({least}); raise it or sign a new study")]
    QuorumBelowCharter { quorum: u32, least: u32 },
    #[error(
        "a quorum of {quorum} hides nobody from {colluders} colluding site(s); \
         set quorum to at least colluders + 2"
    )]
    QuorumTooSmall { quorum: u32, colluders: u32 },
    #[error("colluders must be from 1 to {MAX_COLLUDERS}; leave it out for the default")]
    BadColluders,
    #[error("every max_abs_update must be a number from 1e-30 to 1e30, such as 1.0")]
    BadUpdateLimit,
    #[error("a number in clip_norm must be above 0, and clip_norm_range needs 0 <= floor <= ceiling")]
    BadClipNorm,
    #[error("max_samples is 0; set it to the most samples that one site may count for")]
    NoWeight,
    #[error("rounds ({rounds}) is above the signed max_rounds ({max}); lower it or sign a new study")]
    RoundsAboveCharter { rounds: u64, max: u64 },
    #[error(
        "expected_training_s is below the signed least training time of {} s; raise it or sign a new study",
        *least_ms as f64 / 1e3
    )]
    TrainingBelowCharter { least_ms: u64 },
    #[error(transparent)]
    Privacy(#[from] BadPrivacy),
    #[error("invite is above {most}, the most sites whose noise fits in a sum; lower it or sign a new study")]
    TooManyForNoise { most: u32 },
    #[error(
        "a study with [privacy] uploads at a fixed time; set expected_training_s and least_training_s above 0"
    )]
    PrivacyWithoutTime,
    #[error(
        "sites send no metrics in a study with [privacy], so no target could be reached; remove [target]"
    )]
    PrivacyWithTarget,
    #[error(
        "sites send no metrics in a study with [privacy], because its epsilon would not cover them; remove [metrics]"
    )]
    PrivacyWithMetrics,
    #[error(transparent)]
    Metric(#[from] BadMetric),
    #[error("{0}; undo the change, or sign a new study")]
    Forbidden(#[from] ForbiddenChange),
}

impl Charter {
    /// The charter of another run of the same series, if the series has that run.
    pub fn of_run(&self, run: u32) -> Option<Self> {
        let series = self.series.as_ref()?;
        let FirstModel { hash: first_model, fixed_part } =
            *series.first_models.get(usize::try_from(run.checked_sub(1)?).ok()?)?;
        let name = Series::name_of_run(&series.name, run)?;
        let series = Some(Series { run, ..series.clone() });
        Some(Self { name, first_model, fixed_part, series, ..self.clone() })
    }

    /// The charter of run 1, if this is a true run of a series. That is the one which the root signs.
    fn first_of_series(&self) -> Option<Self> {
        let is_true_run = self.of_run(self.series.as_ref()?.run)? == *self;
        self.of_run(1).filter(|_| is_true_run)
    }

    /// Names the study in everything that sites sign.
    pub fn digest(&self) -> Digest {
        Digest::of_value("wardround study v1", self)
    }

    /// Whether sites may change the model. A study that gathers statistics or scores a model does not.
    pub fn trains(&self) -> bool {
        self.limits != UpdateLimits::no_training()
    }

    /// Whether its noise, if it has any, gives the privacy that it promises.
    pub fn check_privacy(&self) -> Result<(), BadPrivacy> {
        let honest_sites = self.least_quorum.saturating_sub(self.colluders);
        self.privacy.map_or(Ok(()), |privacy| privacy.check(honest_sites))
    }
}

impl Statement for Charter {
    const DOMAIN: &'static str = "wardround charter v1";

    fn signed_digest(&self) -> Digest {
        Digest::of_value(Self::DOMAIN, self.first_of_series().as_ref().unwrap_or(self))
    }
}

impl Settings {
    /// Whether the charter lets these settings take the place of `current` while the study runs.
    pub fn check_amendment(&self, current: &Self, charter: &Charter) -> Result<(), InvalidStudy> {
        self.check(charter)?;
        Ok(charter.hyperparameters.check_time_box(current.expected_training_ms, self.expected_training_ms)?)
    }

    pub fn check(&self, charter: &Charter) -> Result<(), InvalidStudy> {
        let (quorum, least, colluders) = (self.quorum, charter.least_quorum, charter.colluders);
        let (rounds, max, least_ms) = (self.rounds, charter.max_rounds, charter.least_training_ms);
        let named_sites = charter.members.sites.as_ref().map(|sites| sites.len());
        let rules = [
            (self.rounds > 0, InvalidStudy::NoRounds),
            (quorum <= self.invite, InvalidStudy::QuorumAboveInvite { quorum, invite: self.invite }),
            (self.invite <= MAX_INVITED, InvalidStudy::TooManyInvited),
            (named_sites.is_none_or(|sites| sites >= quorum as usize), InvalidStudy::TooFewSites { quorum }),
            (quorum >= least, InvalidStudy::QuorumBelowCharter { quorum, least }),
            (least >= colluders.saturating_add(2), InvalidStudy::QuorumTooSmall { quorum: least, colluders }),
            (charter.limits.are_encodable(), InvalidStudy::BadUpdateLimit),
            (charter.limits.clip_norm.is_valid(), InvalidStudy::BadClipNorm),
            ((1..=MAX_COLLUDERS).contains(&colluders), InvalidStudy::BadColluders),
            (charter.max_weight > 0, InvalidStudy::NoWeight),
            (rounds <= max, InvalidStudy::RoundsAboveCharter { rounds, max }),
            (self.expected_training_ms >= least_ms, InvalidStudy::TrainingBelowCharter { least_ms }),
        ];
        rules.into_iter().try_for_each(|(holds, otherwise)| if holds { Ok(()) } else { Err(otherwise) })?;
        if let Some(series) = &charter.series {
            charter.hyperparameters.check_time_box(series.expected_training_ms, self.expected_training_ms)?;
        }
        charter.hyperparameters.check_optimizer(&self.optimizer)?;
        charter.hyperparameters.check_trainer_settings(&self.trainer_settings)?;
        charter.metrics.check()?;
        self.check_privacy(charter)
    }

    fn check_privacy(&self, charter: &Charter) -> Result<(), InvalidStudy> {
        charter.check_privacy()?;
        match charter.privacy {
            Some(Privacy { most_sites: most, .. }) if self.invite > most => {
                Err(InvalidStudy::TooManyForNoise { most })
            }
            Some(_) if charter.least_training_ms == 0 => Err(InvalidStudy::PrivacyWithoutTime),
            Some(_) if self.target != Target::default() => Err(InvalidStudy::PrivacyWithTarget),
            Some(_) if !charter.metrics.named.is_empty() => Err(InvalidStudy::PrivacyWithMetrics),
            _ => Ok(()),
        }
    }
}
