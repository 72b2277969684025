//! Charters that earlier releases have signed. The root is offline, so such a charter stays valid for good.
//!
//! Their bytes and their JSON are frozen. They share the types of their fields with today's charter, so before one of those
//! changes, copy it here. `tests/old_charters.rs` and the stored samples fail otherwise.

mod v1;
mod v2;

use std::sync::Arc;

use wardround_identity::{Digest, Name};

pub use self::v1::CharterV1;
pub use self::v2::CharterV2;
use super::Charter;
use crate::{FirstModel, Series};

/// The digests of the second kind cover the byte with which its binary encoding begins.
const V2_TAG: u8 = 1;

/// A charter exactly as the root signed it. To check its signature, verify its [`Self::terms`].
#[derive(Clone, Debug, PartialEq)]

pub enum OldCharter {
    V1(CharterV1),
    V2(CharterV2),
}

impl OldCharter {
    /// What it means today. Each term that it lacks gets its value here, and no later release may change that value.
    pub fn terms(&self) -> Charter {
        let old = match self {
            Self::V1(old) => old.as_v2(),
            Self::V2(old) => old.clone(),
        };
        Charter {
            name: old.name,
            signed_at: old.signed_at,
            first_model: old.first_model,
            model_bytes: old.model_bytes,
            tensors: old.tensors,
            blur: old.blur,
            layout: old.layout,
            fixed_part: old.fixed_part,
            least_quorum: old.least_quorum,
            colluders: old.colluders,
            max_weight: old.max_weight,
            limits: old.limits,
            outlier_factor: *wardround_plan::OUTLIER_FACTORS.end(),
            precision: old.precision,
            max_rounds: old.max_rounds,
            least_training_ms: old.least_training_ms,
            round_limits: old.round_limits,
            hyperparameters: old.hyperparameters,
            schedule: old.schedule,
            best: old.best,
            scores_last: old.scores_last,
            privacy: old.privacy,
            members: old.members,
            series: old.series,
            metrics: old.metrics,
            sums: old.sums,
            disclosure: old.disclosure,
            shown_sites: old.shown_sites,
            accepted_risks: old.accepted_risks,
            local_from: None,
            purpose: None,
            data: None,
            trainer: None,
            revision: None,
            delegation: None,
            read_from: Some(Arc::new(self.clone())),
        }
    }

    /// Names the study in approvals, and in everything that sites sign.
    pub fn digest(&self) -> Digest {
        match self {
            Self::V1(old) => Digest::of_value("wardround study v1", old),
            Self::V2(old) => Digest::of_value("wardround study v2", &(V2_TAG, old)),
        }
    }

    pub(super) fn signed_digest(&self) -> Digest {
        match self {
            Self::V1(old) => Digest::of_value(CharterV1::DOMAIN, old),
            Self::V2(old) => Digest::of_value(CharterV2::DOMAIN, &(V2_TAG, old)),
        }
    }

    pub(super) fn of_run(&self, name: Name, model: FirstModel, series: Option<Series>) -> Self {
        let FirstModel { hash: first_model, fixed_part } = model;
        match self.clone() {
            Self::V1(old) => Self::V1(CharterV1 { name, first_model, fixed_part, series, ..old }),
            Self::V2(old) => Self::V2(CharterV2 { name, first_model, fixed_part, series, ..old }),
        }
    }
}
