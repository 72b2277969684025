//! The settings that a study's operator chooses, and the check that they keep to its `Charter`.

use crate::model::{BadMetric, BadSchedule, BadSums, Optimizer};
use crate::plan::PRECISIONS;
use crate::privacy::{BadPrivacy, Privacy};
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;

use crate::protocol::release::Format;
use crate::protocol::{BadBest, BadShownSites, Charter, ForbiddenChange, RoundLimits};

/// The most sites that one round may invite. It bounds every message.
pub const MAX_INVITED: u32 = 10_000;

/// The most colluders that a charter can tolerate. That is half of a large study's smallest committee, which then still
/// unmasks with a quarter of its holders gone.
pub const MAX_COLLUDERS: u32 = crate::secagg::LEAST_HOLDERS / 2;

/// A committee grows only while its round has no more encrypted shares than this, which is one for each site and
/// holder. Every node keeps them in memory, at 160 bytes each.
const MOST_CIPHERTEXTS: u32 = 1_440_000;
const MOST_CIPHERTEXTS_IN_FORMAT_8: u32 = 420_000;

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
    /// Round each step within the charter's precision, so that sites can fetch it in place of the whole model.
    pub compact_steps: bool,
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
    #[error("precision must be from 0.00001 to 0.3; leave it out for 0.001")]
    BadPrecision,
    #[error("max_samples is 0; set it to the most samples that one site may count for")]
    NoWeight,
    #[error("least_weight_cap must be from 1 to max_samples")]
    BadLeastCap,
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
    #[error("max_deadline_boxes must be from 1 to 10")]
    BadDeadlineLimit,
    #[error(transparent)]
    Sums(#[from] BadSums),
    #[error(transparent)]
    Schedule(#[from] BadSchedule),
    #[error(transparent)]
    Best(#[from] BadBest),
    #[error(transparent)]
    ShownSites(#[from] BadShownSites),
}

/// How many holders a round of this many sites asks for.
pub fn wanted_holders(invited: u32, colluders: u32, format: Format) -> u32 {
    let most = if format.is_8() { MOST_CIPHERTEXTS_IN_FORMAT_8 } else { MOST_CIPHERTEXTS };
    // A handful of further holders would cost a very large round much, and make it no safer.
    let affordable = most / invited.max(1) / 32 * 32;
    crate::secagg::committee_size(invited, colluders, affordable)
}

impl Settings {
    /// Whether the charter lets these settings take the place of `current` while the study runs.
    pub fn check_amendment(&self, current: &Self, charter: &Charter) -> Result<(), InvalidStudy> {
        self.check(charter)?;
        Ok(charter.hyperparameters.check_time_box(current.expected_training_ms, self.expected_training_ms)?)
    }

    /// Whether a study may begin with this time box. Before format 9, only `Self::check` was asked.
    pub fn check_first_time_box(&self, charter: &Charter) -> Result<(), InvalidStudy> {
        Ok(charter.hyperparameters.check_time_box_range(self.expected_training_ms)?)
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
            (PRECISIONS.contains(&charter.precision), InvalidStudy::BadPrecision),
            ((1..=MAX_COLLUDERS).contains(&colluders), InvalidStudy::BadColluders),
            (charter.max_weight > 0, InvalidStudy::NoWeight),
            (
                charter.least_weight_cap.is_none_or(|cap| (1..=charter.max_weight).contains(&cap)),
                InvalidStudy::BadLeastCap,
            ),
            (
                charter
                    .round_limits
                    .is_none_or(|it| RoundLimits::DEADLINE_BOXES.contains(&it.max_deadline_boxes)),
                InvalidStudy::BadDeadlineLimit,
            ),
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
        charter.check_sums()?;
        charter.disclosure.check()?;
        charter.schedule.map_or(Ok(()), |schedule| schedule.check(max))?;
        charter.check_shown_sites()?;
        if charter.shows_every_site() && self.target != Target::default() {
            return Err(BadShownSites::TargetWithoutPooling.into());
        }
        charter.check_best()?;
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
