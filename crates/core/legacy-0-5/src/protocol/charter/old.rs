//! The charter as releases 0.2.0 and 0.3.0 signed it. The root is offline, so such a charter stays valid for good.
//!
//! Its bytes and its JSON are frozen. It shares the types of its fields with today's charter, so before one of those
//! changes, copy it here. `tests/old_charters.rs` fails otherwise.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::model::{Disclosure, MetricTerms, TensorTerms, UpdateLimits};
use crate::privacy::Privacy;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wardround_identity::{Digest, Name, Time};

use super::Charter;
use crate::protocol::{Hyperparameters, Members, Risk, Series};

/// A charter of format 6 or 7. `Charter` explains the fields. To check its signature, verify its `Self::terms`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
// The traits are implemented below, around the derived functions.
#[serde(remote = "Self", deny_unknown_fields)]
pub struct OldCharter {
    pub name: Name,
    pub signed_at: Time,
    pub first_model: Digest,
    pub model_bytes: u64,
    pub tensors: TensorTerms,
    pub layout: Digest,
    pub fixed_part: Digest,
    pub least_quorum: u32,
    pub colluders: u32,
    pub max_weight: u32,
    pub limits: UpdateLimits,
    pub max_rounds: u64,
    pub least_training_ms: u64,
    pub hyperparameters: Hyperparameters,
    pub privacy: Option<Privacy>,
    /// In release 0.2.0 a blocked retry went on after this time. The verifier holds that release's audit lines to it.
    pub answer_deadline_s: u64,
    pub members: Members,
    pub series: Option<Series>,
    pub metrics: MetricTerms,
    /// In the binary encoding these are high bits of `answer_deadline_s`, which no study file could set.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty", deserialize_with = "only_from_text")]
    pub accepted_risks: BTreeSet<OldRisk>,
}

impl OldCharter {
    /// The domain of the root's signature.
    pub const DOMAIN: &str = "wardround charter v1";

    /// What it means today. Each term that it lacks gets its value here, and no later release may change that value.
    pub fn terms(&self) -> Charter {
        let old = self.clone();
        Charter {
            name: old.name,
            signed_at: old.signed_at,
            first_model: old.first_model,
            model_bytes: old.model_bytes,
            tensors: old.tensors,
            layout: old.layout,
            fixed_part: old.fixed_part,
            least_quorum: old.least_quorum,
            colluders: old.colluders,
            max_weight: old.max_weight,
            limits: old.limits,
            max_rounds: old.max_rounds,
            least_training_ms: old.least_training_ms,
            hyperparameters: old.hyperparameters,
            privacy: old.privacy,
            members: old.members,
            series: old.series,
            metrics: old.metrics,
            accepted_risks: old.accepted_risks.into_iter().map(OldRisk::today).collect(),
            read_from: Some(Arc::new(self.clone())),

            best: None,
            blur: Vec::new(),
            disclosure: Disclosure { least_cell: 5 },
            least_weight_cap: None,
            precision: 0.001,
            round_limits: None,
            schedule: None,
            scores_last: false,
            shown_sites: BTreeSet::new(),
            sums: Default::default(),
        }
    }

    /// Names the study in approvals, and in everything that sites sign.
    pub fn digest(&self) -> Digest {
        Digest::of_value("wardround study v1", self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OldRisk {
    SameModel,
    FewValues,
}

/// The longest `answer_deadline_s` beside which risks can be stored.
const LONGEST_DEADLINE_S: u64 = (1 << 48) - 1;
const HAS_RISKS: u64 = 1 << 63;

impl OldRisk {
    const ALL: [Self; 2] = [Self::SameModel, Self::FewValues];

    fn bit(self) -> u64 {
        (LONGEST_DEADLINE_S + 1) << self as u32
    }

    fn today(self) -> Risk {
        match self {
            Self::SameModel => Risk::SameModel,
            Self::FewValues => Risk::FewValues,
        }
    }
}

impl Serialize for OldCharter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() || self.accepted_risks.is_empty() {
            return OldCharter::serialize(self, serializer);
        }
        let bits = self.accepted_risks.iter().fold(HAS_RISKS, |bits, risk| bits | risk.bit());
        let answer_deadline_s = bits | self.answer_deadline_s.min(LONGEST_DEADLINE_S);
        OldCharter::serialize(
            &Self { answer_deadline_s, accepted_risks: BTreeSet::new(), ..self.clone() },
            serializer,
        )
    }
}

impl<'de> Deserialize<'de> for OldCharter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let is_text = deserializer.is_human_readable();
        let mut charter = OldCharter::deserialize(deserializer)?;
        let stored = charter.answer_deadline_s;
        if !is_text && stored & HAS_RISKS != 0 {
            charter.accepted_risks =
                OldRisk::ALL.into_iter().filter(|risk| stored & risk.bit() != 0).collect();
            charter.answer_deadline_s =
                charter.accepted_risks.iter().fold(stored, |rest, risk| rest ^ risk.bit());
            charter.answer_deadline_s ^= if charter.accepted_risks.is_empty() { 0 } else { HAS_RISKS };
        }
        // Otherwise a text could hide a risk from the hospital that reads it, and still have the signed bytes.
        let longest = if charter.accepted_risks.is_empty() { HAS_RISKS - 1 } else { LONGEST_DEADLINE_S };
        if charter.answer_deadline_s > longest {
            return Err(D::Error::custom(
                "the charter's answer_deadline_s is out of range, or holds an unknown risk",
            ));
        }
        Ok(charter)
    }
}

/// Reads the key `accepted_risks`, which takes no bytes of its own in the binary encoding.
fn only_from_text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeSet<OldRisk>, D::Error> {
    if deserializer.is_human_readable() { BTreeSet::deserialize(deserializer) } else { Ok(BTreeSet::new()) }
}
