//! The study's record of the sums that it has opened: whom each counted, and how it was clipped.
//!
//! Sums are filed by *era*: the number of saved rounds between the study's first model and the model that was
//! trained on. A restored version has the era of the version that it copies. Filing by the model's hash would
//! not do: after a restore, the same sites make nearly the same models again, under other hashes. A step of zeros
//! that only one of two passes makes is not counted, so that both file their sums on one model together.
//!
//! All sums of one era are clipped alike, since two that differ only in how one site was clipped would show its update.

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Time};
use wardround_plan::{Clipping, Forecast};
use wardround_secagg::SiteSet;

use crate::Roster;
use crate::disclosure::runs::Runs;

/// The record lasts as long as its study, and holds one bit for each enrolled site and opened sum. Steps in a row that are
/// alike are stored once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenedSums {
    /// For each of the study's versions, how far its era is below its index in the list. Only a restore changes that.
    setbacks: Runs<usize>,
    eras: Runs<Era>,
    restored_at: Option<Time>,
    /// The clipping that the study learned for its last era, which may have no opened sum to take it from.
    last_learned: Clipping,
    /// Whether the last opened sum was zero.
    was_zero: bool,
    /// Another study that [had the newest model first](crate::studies::kept_apart), so that no sum may be opened on it.
    pub model_taken_by: Option<Name>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Era {
    opened: Vec<SiteSet>,
    /// How the last of those sums with updates was clipped.
    clipping: Option<Clipping>,
    /// Some site has uploaded an update to its model, and so refuses that model in any other study.
    was_trained_on: bool,
    was_scored: bool,
    /// Some of its sums were not zero.
    has_moved: bool,
    /// Its saved step was zero, like all its sums, so any later sum on its model belongs to the next era.
    is_still: bool,
}

impl OpenedSums {
    pub fn new() -> Self {
        Self {
            setbacks: Runs::from_iter([0]),
            eras: Runs::from_iter([Era::default()]),
            restored_at: None,
            last_learned: Clipping::default(),
            was_zero: false,
            model_taken_by: None,
        }
    }

    /// When this cluster was restored from a backup, until the root accepts that the record may be incomplete.
    pub fn restored_at(&self) -> Option<Time> {
        self.restored_at
    }

    pub fn note_cluster_restored(&mut self, at: Time) {
        self.restored_at = Some(at);
    }

    pub fn note_restore_waived(&mut self) {
        self.restored_at = None;
    }

    /// How the next sum on the newest version is clipped, if the study has `learned` this.
    pub fn next_clipping(&self, learned: Clipping) -> Clipping {
        self.eras[self.newest()].clipping.map_or(learned, |earlier| learned.retracing(earlier))
    }

    /// Whether an earlier sum on the newest version decides how the next is clipped.
    pub fn fixes_clipping(&self) -> bool {
        self.eras[self.newest()].clipping.is_some()
    }

    /// The root has named all sites of the sums on the newest version, and they have agreed to another clipping.
    pub fn free_clipping(&mut self) {
        self.newest_era().clipping = None;
    }

    /// The charter has other limits, in whose terms no earlier clipping means anything.
    pub fn forget_all_clipping(&mut self) {
        self.eras.tail_mut(0).for_each(|era| era.clipping = None);
        self.last_learned = Clipping::default();
    }

    /// A round that was not saved had updates to the newest version.
    pub fn note_trained_on(&mut self) {
        self.newest_era().was_trained_on = true;
    }

    /// `clipping` is `None` for the sum of a scoring round.
    pub fn note_opened(&mut self, sites: SiteSet, clipping: Option<Clipping>, is_zero: bool) {
        self.was_zero = is_zero;
        let era = self.newest_era();
        era.opened.push(sites);
        era.clipping = clipping.or(era.clipping);
        era.was_trained_on |= clipping.is_some();
        era.has_moved |= clipping.is_some() && !is_zero;
    }

    /// Takes the forecast that the saved round has learned, and returns the one with which to go on. They differ only
    /// after a restore, when the next era already has opened sums.
    pub fn note_saved(&mut self, mut learned: Forecast) -> Forecast {
        let stays_in_its_era = self.was_zero && self.eras[self.newest()].has_moved;
        let next = if stays_in_its_era { self.newest() } else { self.end_era(learned.plan.clipping) };
        self.add_version(next);
        learned.plan.clipping = self.next_clipping(learned.plan.clipping);
        learned
    }

    /// Returns the forecast with which to go on from the version at this index of the study's list.
    pub fn note_restored(&mut self, index: usize) -> Forecast {
        self.add_version(self.past_still_steps(self.era_number(index)));
        Forecast::with_clipping(self.eras[self.newest()].clipping.unwrap_or(self.last_learned))
    }

    pub fn note_scored(&mut self) {
        self.newest_era().was_scored = true;
    }

    /// The newest model has been listed again, under a new number.
    pub fn note_renumbered(&mut self) {
        self.add_version(self.newest());
    }

    /// Whether a site has uploaded an update to the version at this index, or to another of its era.
    pub fn was_trained_on(&self, index: usize) -> bool {
        self.era_of(index).was_trained_on
    }

    /// The sites of each sum that was opened on the version at this index, or on another of its era.
    pub fn opened_on(&self, index: usize) -> &[SiteSet] {
        &self.era_of(index).opened
    }

    /// The sites that are in any sum of the newest era.
    pub fn sites_of_newest_era<'a>(&self, roster: &'a Roster) -> Vec<&'a Name> {
        let sums = &self.eras[self.newest()].opened;
        let counted = roster.sites().filter(|(_, site)| sums.iter().any(|sum| sum.contains(site.number)));
        counted.map(|(name, _)| name).collect()
    }

    /// The sites of the sums that were opened on any version.
    pub fn all_opened(&self) -> impl Iterator<Item = &SiteSet> {
        self.eras.distinct(0..self.eras.len()).flat_map(|era| &era.opened)
    }

    pub fn is_in_newest_era(&self, index: usize) -> bool {
        self.era_number(index) == self.newest()
    }

    /// Whether the version at this index is in the newest era, and a scoring round has ended there.
    pub fn was_scored_in_newest_era(&self, index: usize) -> bool {
        self.is_in_newest_era(index) && self.era_of(index).was_scored
    }

    /// Returns the era of the version that has been saved.
    fn end_era(&mut self, learned: Clipping) -> usize {
        self.newest_era().is_still = self.was_zero;
        self.eras.join_with_previous(self.newest());
        let next = self.newest() + 1;
        if next == self.eras.len() {
            self.eras.push(Era::default());
            self.last_learned = learned;
        }
        self.past_still_steps(next)
    }

    /// The era of the version at this index of the study's list.
    fn era_of(&self, index: usize) -> &Era {
        &self.eras[self.era_number(index)]
    }

    fn past_still_steps(&self, era: usize) -> usize {
        (era..self.eras.len()).find(|&era| !self.eras[era].is_still).expect("the last era has no saved step")
    }

    fn newest(&self) -> usize {
        self.era_number(self.setbacks.len() - 1)
    }

    fn newest_era(&mut self) -> &mut Era {
        let newest = self.newest();
        self.eras.get_mut(newest)
    }

    fn era_number(&self, index: usize) -> usize {
        index.wrapping_sub(self.setbacks[index])
    }

    fn add_version(&mut self, era: usize) {
        self.setbacks.push(self.setbacks.len().wrapping_sub(era));
    }
}

pub(crate) fn numbers<'a>(sites: impl IntoIterator<Item = &'a Name>, roster: &Roster) -> SiteSet {
    sites.into_iter().filter_map(|site| Some(roster.get(site)?.number)).collect()
}

/// The record of an earlier release. It includes the sum of a round under way, if the holders had been asked to open it.
pub struct ImportedSums {
    /// For each of the study's versions, its index in `eras`.
    pub lineage: Vec<u32>,
    pub eras: Vec<ImportedEra>,
    /// The clipping that the study learned for its last era.
    pub last_learned: Clipping,
    /// Set while the study waits for the root's waiver after a restore from a backup.
    pub restored_at: Option<Time>,
    pub model_taken_by: Option<Name>,
}

/// The sums that were opened on the models which lie equally many saved rounds from the first.
pub struct ImportedEra {
    pub opened: Vec<SiteSet>,
    /// How the last of the sums was clipped.
    pub clipping: Option<Clipping>,
    /// Whether some of them had updates.
    pub was_trained_on: bool,
    pub was_scored: bool,
    /// Whether its saved step was zero, like all its sums.
    pub is_still: bool,
}

impl From<ImportedSums> for OpenedSums {
    fn from(ImportedSums { lineage, eras, last_learned, restored_at, model_taken_by }: ImportedSums) -> Self {
        let era = |ImportedEra { opened, clipping, was_trained_on, was_scored, is_still }| Era {
            opened,
            clipping,
            was_trained_on,
            was_scored,
            has_moved: was_trained_on && !is_still,
            is_still,
        };
        let setbacks =
            lineage.into_iter().enumerate().map(|(index, era)| index.wrapping_sub(era as usize)).collect();
        Self {
            setbacks,
            eras: eras.into_iter().map(era).collect(),
            last_learned,
            restored_at,
            model_taken_by,
            ..Self::new()
        }
    }
}

#[cfg(test)]
mod tests {
    use wardround_identity::codec;

    use super::*;

    #[test]
    fn the_record_stays_small_while_the_same_sites_take_every_step() {
        let (mut sums, mut early_size) = (OpenedSums::new(), 0);
        for step in 0..50_000 {
            if step == 20_000 {
                early_size = codec::encode(&sums).len();
            }
            sums.newest_era().opened.push((0..10).filter(|&site| (step, site) != (700, 3)).collect());
            sums.note_saved(Forecast::default());
        }
        assert_eq!(codec::encode(&sums).len(), early_size);
        assert!(early_size < 106, "{early_size} bytes");
        assert_eq!(
            [699, 700, 701].map(|index| sums.era_of(index).opened[0].contains(3)),
            [true, false, true]
        );
    }
}
