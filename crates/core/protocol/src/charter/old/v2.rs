//! The charter as releases 0.4.0 and 0.5.0 signed it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Time};
use wardround_model::{Disclosure, MetricTerms, Schedule, SumTerms, TensorTerms, UpdateLimits};
use wardround_privacy::Privacy;

use crate::{BestRule, Hyperparameters, Members, Risk, RoundLimits, Series};

/// A charter of format 8 or 9. [`crate::Charter`] explains the fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CharterV2 {
    pub(super) name: Name,
    pub(super) signed_at: Time,
    pub(super) first_model: Digest,
    pub(super) model_bytes: u64,
    pub(super) tensors: TensorTerms,
    pub(super) blur: Vec<String>,
    pub(super) layout: Digest,
    pub(super) fixed_part: Digest,
    pub(super) least_quorum: u32,
    pub(super) colluders: u32,
    pub(super) max_weight: u32,
    pub(super) least_weight_cap: Option<u32>,
    pub(super) limits: UpdateLimits,
    pub(super) precision: f64,
    pub(super) max_rounds: u64,
    pub(super) least_training_ms: u64,
    pub(super) round_limits: Option<RoundLimits>,
    pub(super) hyperparameters: Hyperparameters,
    pub(super) schedule: Option<Schedule>,
    pub(super) best: Option<BestRule>,
    pub(super) scores_last: bool,
    pub(super) privacy: Option<Privacy>,
    pub(super) members: Members,
    pub(super) series: Option<Series>,
    pub(super) metrics: MetricTerms,
    pub(super) sums: SumTerms,
    pub(super) disclosure: Disclosure,
    pub(super) shown_sites: BTreeSet<Name>,
    pub(super) accepted_risks: BTreeSet<Risk>,
}

impl CharterV2 {
    /// The domain of the root's signature.
    pub const DOMAIN: &str = "wardround charter v2";
}
