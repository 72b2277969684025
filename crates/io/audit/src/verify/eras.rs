//! All versions that are made from one model must have been clipped to one norm, or their difference could show a site.
//!
//! Models are compared by *era*, which is the number of saved rounds between the study's first model and the model that was
//! trained on. So going back leads to the eras of the first time. The log does not have the learned bound on outliers, so
//! that is not checked.

use std::collections::BTreeMap;

use wardround_legacy_0_5::audit::retries as old;

/// The record of one study.
#[derive(Default)]
pub(super) struct Eras {
    newest: u64,
    /// The era of each version but the first, by its number.
    lineage: BTreeMap<u64, u64>,
    eras: BTreeMap<u64, Era>,
    /// The last `opened` line said that no site had moved.
    was_zero: bool,
}

#[derive(Default)]
struct Era {
    /// The norm in its last `saved` line.
    clip_norm: Option<f32>,
    /// Some of its sums were not zero. The `opened` line of a scoring round does not tell it from those.
    has_moved: bool,
    /// Its saved step was zero, like all its sums, so any later sum on its model belongs to the next era.
    is_still: bool,
}

impl Eras {
    pub fn open(&mut self, is_zero: bool) {
        self.was_zero = is_zero;
        self.eras.entry(self.newest).or_default().has_moved |= !is_zero;
    }

    /// Takes a saved version, and returns whether the last one from its parent's model had this norm too.
    pub fn save(&mut self, version: u64, clip_norm: Option<f32>) -> bool {
        let era = self.eras.entry(self.newest).or_default();
        let before = std::mem::replace(&mut era.clip_norm, clip_norm);
        era.is_still = !era.has_moved;
        let stays_in_its_era = self.was_zero && era.has_moved;
        self.enter(self.newest + u64::from(!stays_in_its_era), version);
        before.is_none() || before == clip_norm
    }

    /// A revision lets the next sum be clipped otherwise. If it has other limits, so may any that is repeated later.
    pub fn free_clipping(&mut self, has_other_limits: bool) {
        let freed = self.eras.iter_mut().filter(|(era, _)| has_other_limits || **era == self.newest);
        freed.for_each(|(_, era)| era.clip_norm = None);
    }

    /// This version is a copy of that one, which the caller has checked to be one of the study's.
    pub fn copy(&mut self, version: u64, from_version: u64) {
        self.enter(self.lineage.get(&from_version).copied().unwrap_or(0), version);
    }

    fn enter(&mut self, era: u64, version: u64) {
        self.newest = era;
        while self.eras.get(&self.newest).is_some_and(|era| era.is_still) {
            self.newest += 1;
        }
        self.lineage.insert(version, self.newest);
    }
}

impl From<old::Retries> for Eras {
    fn from(old: old::Retries) -> Self {
        let era = |(number, old::Era { clip_norm, has_moved, is_still, .. })| {
            (number, Era { clip_norm, has_moved, is_still })
        };
        Self {
            newest: old.era,
            lineage: old.lineage,
            eras: old.eras.into_iter().map(era).collect(),
            was_zero: false,
        }
    }
}
