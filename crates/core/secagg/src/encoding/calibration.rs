//! The calibration: what a study has learned from the sites' size histograms about the size of their updates.

use std::fmt;

use serde::{Deserialize, Serialize};

pub(super) use wardround_plan::Median;

use super::classes::{Class, TOP_CLASS};
use crate::inquest::Shape;

/// What earlier rounds showed about the updates. The default has learned nothing.
///
/// It is part of the replicated state, so it holds only integers. Sites take it from a coordinator that they do not
/// trust, so it is bound into the masks, every value is valid, and none allows more than the charter does.
///
/// It alone decides how an update is clipped. The cohort has no part in that, so two attempts with one calibration
/// clip the same update alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calibration {
    /// A site whose whole update is in a higher class is an outlier, and is clipped.
    pub(super) bound: Class,
    /// A sum in which a bound clipped some site has been opened on this model. Two sums that differ only in how one site
    /// was clipped would reveal its update, so `bound` and the tensors' bounds stay until the next version.
    pub(super) is_fixed: bool,
    pub(super) median: Option<Median>,
    /// `None` until the first size histograms are in.
    pub(super) trust: Option<Trust>,
    /// The packing of each tensor that can be packed, in order.
    pub(super) packings: Vec<Packing>,
    /// How often packing has failed in this study.
    pub(super) failures: u32,
    /// How many versions are still to be made without packing.
    pub(super) unpacked_versions: u32,
    pub(super) last_repeat: Option<RepeatCause>,
    /// Set for a strict round: how many times the budget for a site's norm is halved.
    pub(super) strict_mode: Option<u8>,
    /// A calibration that was migrated from format 6 lacks it.
    #[serde(default)]
    pub(super) precision: Precision,
}

/// Why the size histograms or the sum had a round repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepeatCause {
    UpdatesGrew,
    TensorOverflow,
    TooCoarse,
    NoMedian,
    /// The bounds would clip more than the charter allows, and may not give way. The calibration stays as it is.
    BoundsFixed,
    /// Even two words were too coarse for some tensor's mean. It gets more.
    LimitTooWide,
}

/// The part of a calibration that decided how an opened sum was clipped. It is small enough to keep for every version,
/// so that a study which goes back to that version can clip alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clipping {
    bound: Class,
    median: Option<Median>,
    /// The tensors' bounds, if any site was clipped. Otherwise they cut nobody, and so do not matter.
    fixed: Option<Vec<Class>>,
    /// The sizes that were trusted. Without them, the first size histograms after a restore would go unchecked.
    trust: Option<Trust>,
}

/// What is learned for one large tensor, to pack it into one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Packing {
    /// The largest class that fits. A site whose tensor is in a higher one *overflows*.
    pub bound: Class,
    /// How many classes the largest site has lately been above the median one.
    pub spread: Class,
    /// An accurate mean needs `half_octaves(fineness)` steps between zero and the signed limit. `None` until the
    /// tensor's size has been seen.
    pub fineness: Option<u8>,
}

/// How many [limbs](super::precision) each tensor has when it is not packed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Precision {
    /// The limbs beyond the first, for each tensor in order. Tensors past the end of the list have none.
    pub more_limbs: Vec<u8>,
    /// How often a sum was refused for too few limbs in this study.
    pub refusals: u32,
    /// How many versions are still to be made before any tensor loses a limb.
    pub held_versions: u32,
}

/// What a study takes on trust about the size of whole updates. Reports that are far from it open an inquest, because
/// forged ones could lift the bound for poison, or lower it until honest sites are clipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trust {
    /// Rises are measured from this class. It follows the reports slowly downwards, and never upwards.
    pub size: Class,
    /// Falls are measured from this one, which was the median site's class at the last inquest.
    pub median: Class,
}

impl Calibration {
    /// The calibration for a strict round, which follows a failure that no conviction explained.
    ///
    /// Neighbours who collude can pool their bounds in an inquest. So the words get smaller, until the bounds of
    /// `colluders` sites together cannot cover the integers modulo 2^32. Nothing is packed, to stay accurate.
    pub fn strict(self, colluders: u32) -> Self {
        Self { strict_mode: Some(colluders.next_power_of_two().ilog2().saturating_sub(1) as u8), ..self }
    }

    /// Whether a bound on the whole update has been learned. Until then, only the charter's limits hold.
    pub fn has_learned_bound(&self) -> bool {
        self.bound < TOP_CLASS
    }

    /// Why the study's latest repeated round was repeated, however long ago that was.
    pub fn last_repeat(&self) -> Option<RepeatCause> {
        self.last_repeat
    }

    /// How many versions are still to be made with two words for each parameter, because of [`Self::last_repeat`].
    pub fn unpacked_versions(&self) -> u32 {
        self.unpacked_versions
    }

    /// Ends the protection of the sites that an opened sum clipped. Only the alliance's root may ask for that.
    pub fn let_bounds_give_way(&mut self) {
        self.is_fixed = false;
    }

    /// The bounds at which sites clip. Call it on the calibration that [`Review::Open`](super::Review::Open) gives.
    pub fn clipping(&self) -> Clipping {
        let fixed = self.is_fixed.then(|| self.packings.iter().map(|packing| packing.bound).collect());
        Clipping { bound: self.bound, median: self.median, fixed, trust: self.trust }
    }

    /// The calibration for a version that follows a restore, and that an earlier run has reached too. `earlier` is how
    /// that run's sum was clipped.
    ///
    /// The two sums must be clipped alike, or their difference could be one site's update. That holds even if the earlier
    /// run seems to have been unlike this one, since a single site can move the median by which that would be judged.
    pub fn retracing(self, earlier: &Clipping) -> Self {
        earlier.imposed_on(self)
    }

    pub(super) fn bound(&self) -> Class {
        self.bound.clamp(1, TOP_CLASS)
    }

    /// `index` counts the tensors that can be packed.
    pub(super) fn packing(&self, index: usize) -> Packing {
        let packing = self.packings.get(index).copied().unwrap_or(Packing::UNKNOWN);
        Packing { bound: packing.bound.clamp(1, TOP_CLASS), ..packing }
    }

    /// This calibration with no bounds on the tensors.
    pub(super) fn released(mut self) -> Self {
        self.packings.iter_mut().for_each(|packing| packing.bound = TOP_CLASS);
        self
    }
}

impl Default for Calibration {
    fn default() -> Self {
        Self {
            bound: TOP_CLASS,
            is_fixed: false,
            median: None,
            trust: None,
            packings: Vec::new(),
            failures: 0,
            unpacked_versions: 0,
            last_repeat: None,
            strict_mode: None,
            precision: Precision::default(),
        }
    }
}

impl Clipping {
    /// A calibration that clips the same updates alike and trusts the same sizes, and knows nothing else.
    pub fn calibration(&self) -> Calibration {
        self.imposed_on(Calibration { bound: self.bound, trust: self.trust, ..Calibration::default() })
    }

    fn imposed_on(&self, mut calibration: Calibration) -> Calibration {
        calibration.median = self.median;
        let Some(fixed) = &self.fixed else {
            // That sum clipped nobody, so this one must not either.
            return Calibration { bound: calibration.bound.max(self.bound), ..calibration.released() };
        };
        let held = |(index, &bound)| Packing { bound, ..calibration.packing(index) };
        let packings = fixed.iter().enumerate().map(held).collect();
        Calibration { bound: self.bound, is_fixed: true, packings, ..calibration }
    }
}

impl Packing {
    const UNKNOWN: Self = Self { bound: TOP_CLASS, spread: 0, fineness: None };
}

impl Precision {
    pub fn limbs(&self, tensor: usize) -> u8 {
        1 + self.more_limbs.get(tensor).map_or(0, |&more| more.min(Shape::MOST_LIMBS - 1))
    }
}

impl fmt::Display for RepeatCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::UpdatesGrew => "the updates of several sites outgrew the learned bound",
            Self::TensorOverflow => "a tensor of some site's update was too large for one word",
            Self::TooCoarse => "one word was too coarse for the mean of some tensor",
            Self::NoMedian => "the median size of the updates had to be measured first",
            Self::BoundsFixed => {
                "it would have clipped more than clip_norm allows, and wider bounds would expose a site that an \
                 aborted sum clipped; if this goes on, have the trainers take smaller steps, or have the root waive the \
                 retry rule for every site of that sum with `wardround study sign-waiver`"
            }
            Self::LimitTooWide => {
                "the step of some tensor was too small to be encoded to 1e-3, so that tensor now takes more words; a \
                 lower max_abs_update would keep the uploads shorter"
            }
        })
    }
}
