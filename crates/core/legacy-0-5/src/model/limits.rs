//! How far one site may move the model in one round, as the alliance's root signs it.

use std::collections::BTreeMap;

use crate::plan::ClipNorm;
use serde::{Deserialize, Serialize};

/// The signed limits on one site's update. `Layout::terms` hands them to the encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpdateLimits {
    /// A site whose update moves any weight further than this withdraws from the round.
    pub max_abs_update: f32,
    /// Other values of `max_abs_update`, for the tensors whose names match a pattern. `*` matches any text. If several
    /// patterns match, the longest applies, and of equally long ones the last in alphabetical order.
    pub by_name: BTreeMap<String, f32>,
    pub clip_norm: ClipNorm,
}

impl UpdateLimits {
    /// One limit for all tensors, and the default clipping.
    pub fn uniform(max_abs_update: f32) -> Self {
        Self { max_abs_update, by_name: BTreeMap::new(), clip_norm: ClipNorm::default() }
    }

    /// The limits of a study that trains nothing. They are the smallest that can be encoded, and mark the charter as
    /// such a study's. All its tensors are frozen.
    pub fn no_training() -> Self {
        Self { clip_norm: ClipNorm::None, ..Self::uniform(1e-30) }
    }

    /// Whether every limit is in the range that the encoding can work with.
    pub fn are_encodable(&self) -> bool {
        let mut limits = self.by_name.values().chain([&self.max_abs_update]);
        limits.all(|&limit| (1e-30..=1e30).contains(&f64::from(limit)))
    }
}
