//! The calibration: what a study has learned from the sites' size histograms about the size of their updates.

use std::f64::consts::SQRT_2;

use serde::{Deserialize, Serialize};

/// What earlier rounds showed about the updates. The default has learned nothing.
///
/// It is part of the replicated state, so it holds only integers. Sites take it from a coordinator that they do not
/// trust, so every value is valid, and none allows more than the charter does.
///
/// It alone decides how an update is clipped. The cohort has no part in that, so two attempts with one calibration
/// clip the same update alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calibration {
    pub(super) tensors: Vec<Learned>,
    /// Known only in a study that clips to the median, and only after its first size histograms.
    pub(super) median: Option<Median>,
    /// A site that weighs less than this gets wider bounds in proportion. A bound limits a site's pull on the mean,
    /// which is its weight times its size, so a very light site is not clipped for an update that harms nobody.
    pub(super) featherweight: u32,
    /// Set for a strict round: how many times the budget for a site's norm is halved.
    pub(super) strict_mode: Option<u8>,
}

/// One tensor's calibration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Learned {
    /// A site whose tensor is in a higher class is an outlier, and is clipped.
    pub bound: Class,
    /// An accurate mean needs `half_octaves(fineness)` steps between zero and the signed limit. `None` until the
    /// tensor's size has been seen.
    pub fineness: Option<u8>,
    pub trust: Trust,
    /// The bound was widened because too many sites were outliers, and stays so while they need it.
    pub is_crowded: bool,
    pub hold: Hold,
}

/// What a study takes on trust about one histogram row. Size histograms that are far from it open an inquest, because forged ones could
/// lift a bound for poison, or lower it until honest sites are clipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trust {
    /// Rises are measured from this class. It follows the size histograms slowly downwards, and never upwards.
    pub size: Class,
    /// Falls are measured from this one, which was the median site's class at the last inquest.
    pub median: Class,
}

/// How a tensor's bound may change before the next version is saved.
///
/// Two sums of the same updates that differ in how one site was clipped would reveal that site's update. So once a
/// sum has been opened, no later attempt at the same version may clip its sites differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Hold {
    Free,
    /// It may only widen: it was widened for this version already, or a sum was opened in which it clipped nobody.
    NoNarrower,
    /// It must stay, because it clipped some site in a sum that was opened.
    Fixed,
}

/// The part of a calibration that decided how an opened sum was clipped. It is small enough to keep for every version,
/// so that a study which goes back to that version can clip alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clipping {
    tensors: usize,
    /// The index and the bound of each tensor in which some site was clipped.
    fixed: Vec<(usize, Class)>,
    median: Option<Median>,
    featherweight: u32,
}

/// The median norm of the sites' whole updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Median {
    pub class: Class,
    /// How far the median lies from that class's lower edge to its upper one, in 255ths.
    pub position: u8,
    pub trust: Trust,
}

/// A size class, which is a bucket of a histogram. Class 0 holds what is all zero. The others are half an octave
/// wide, and the top one ends where every element is at the signed limit.
pub(super) type Class = u8;

pub(super) const TOP_CLASS: Class = 95;

/// The size classes of one tensor, or of the whole update.
#[derive(Clone, Copy, Debug)]
pub(super) struct Classes {
    /// The upper edge of the top class.
    pub top: f64,
}

impl Calibration {
    /// The calibration for a strict round, which follows a failure that no conviction explained.
    ///
    /// Neighbours who collude can pool their bounds in an inquest. So the words get smaller, until the bounds of
    /// `colluders` sites together cannot cover the integers modulo 2^32. Low limbs make up for the lost precision.
    pub fn strict(self, colluders: u32) -> Self {
        Self { strict_mode: Some(colluders.next_power_of_two().ilog2().saturating_sub(1) as u8), ..self }
    }

    /// For the calibration that [`Review::Open`](super::Review::Open) gives.
    pub fn clipping(&self) -> Clipping {
        let fixed = self.tensors.iter().enumerate().filter(|(_, learned)| learned.hold == Hold::Fixed);
        Clipping {
            tensors: self.tensors.len(),
            fixed: fixed.map(|(index, learned)| (index, learned.bound)).collect(),
            median: self.median,
            featherweight: self.featherweight,
        }
    }

    pub(super) fn tensor(&self, index: usize) -> Learned {
        let learned = self.tensors.get(index).copied().unwrap_or(Learned::UNKNOWN);
        Learned { bound: learned.bound.clamp(1, TOP_CLASS), ..learned }
    }
}

impl Clipping {
    /// A calibration that clips the same updates alike, and knows nothing else.
    pub fn calibration(&self) -> Calibration {
        let mut tensors = vec![Learned { hold: Hold::NoNarrower, ..Learned::UNKNOWN }; self.tensors];
        for &(index, bound) in &self.fixed {
            tensors[index] = Learned { bound, hold: Hold::Fixed, ..Learned::UNKNOWN };
        }
        Calibration { tensors, median: self.median, featherweight: self.featherweight, strict_mode: None }
    }
}

impl Learned {
    const UNKNOWN: Self = Self {
        bound: TOP_CLASS,
        fineness: None,
        trust: Trust { size: TOP_CLASS, median: 0 },
        is_crowded: false,
        hold: Hold::Free,
    };
}

impl Trust {
    /// How far the size histograms are from this, if that is at least `large_rise` or `large_fall` classes.
    pub fn large_change(self, voted: Self, large_rise: Class, large_fall: Class) -> Option<Class> {
        let rise = Some(voted.size.saturating_sub(self.size)).filter(|&rise| rise >= large_rise);
        rise.or(Some(self.median.saturating_sub(voted.median)).filter(|&fall| fall >= large_fall))
    }

    /// What is trusted after size histograms that opened no inquest. It stays a little above them, so that a size which merely
    /// swings opens none later.
    pub fn following(self, voted: Self) -> Self {
        Self { size: if voted.size + 2 < self.size { self.size - 1 } else { self.size }, ..self }
    }
}

impl Median {
    pub fn norm(self, classes: Classes) -> f64 {
        let class = self.class.clamp(1, TOP_CLASS);
        let (lower, upper) = (classes.edge(class - 1), classes.edge(class));
        lower + (upper - lower) * f64::from(self.position.max(1)) / 255.0
    }
}

impl Classes {
    /// The largest size in `class`.
    pub fn edge(self, class: Class) -> f64 {
        if class == 0 { 0.0 } else { self.top * half_octaves(i16::from(class) - i16::from(TOP_CLASS)) }
    }

    pub fn of(self, size: f64) -> Class {
        (0..TOP_CLASS).find(|&class| size <= self.edge(class)).unwrap_or(TOP_CLASS)
    }
}

/// `2^(count / 2)`. It is built from bits, because `powf` differs between platforms.
pub(super) fn half_octaves(count: i16) -> f64 {
    let octaves = f64::from_bits(((1023 + count.div_euclid(2)) as u64) << 52);
    if count % 2 == 0 { octaves } else { octaves * SQRT_2 }
}
