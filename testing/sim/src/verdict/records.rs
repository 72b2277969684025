//! How many of the invited sites' records stand behind the saved versions.
//!
//! A version *could have counted* the sites that it did count, and the other invited sites that did not drop.

use std::collections::BTreeMap;

use super::timeline::Saved;
use crate::record::{Entry, Fact};
use crate::world::{World, site_index};

pub struct Records<'a> {
    world: &'a World,
    /// By version: for each site that it could have counted, whether it did.
    versions: BTreeMap<u64, BTreeMap<usize, bool>>,
}

impl<'a> Records<'a> {
    pub fn of(world: &'a World, record: &[Entry], saved: &[Saved]) -> Self {
        let mut versions = BTreeMap::new();
        for entry in record {
            let Fact::Attempt { round, training_s: invited, dropouts, .. } = &entry.fact else { continue };
            let Some(saved) = saved.iter().find(|saved| saved.round == *round) else { continue };
            let sites = invited.iter().map(|(site, _)| (site, saved.sites.contains(site)));
            let sites = sites.filter(|(site, is_counted)| *is_counted || !dropouts.contains(site));
            let sites = sites.filter_map(|(site, is_counted)| Some((site_index(site)?, is_counted)));
            versions.insert(saved.version, sites.collect());
        }
        Self { world, versions }
    }

    pub fn counted(&self) -> f64 {
        self.counted_share(self.versions.values().flatten())
    }

    pub fn counted_in(&self, version: u64) -> f64 {
        self.counted_share(self.versions.get(&version).into_iter().flatten())
    }

    /// For the three sites with most samples, heaviest first. `None` if no version could have counted the site.
    pub fn heaviest_counted(&self) -> Vec<Option<f64>> {
        let mut sites = Vec::from_iter(0..self.world.scenario.study.enrolled);
        sites.sort_by_key(|&site| std::cmp::Reverse(self.world.samples(site)));
        let share = |site: &usize| {
            let chances: Vec<_> =
                self.versions.values().filter_map(|sites| sites.get_key_value(site)).collect();
            (!chances.is_empty()).then(|| self.counted_share(chances.into_iter()))
        };
        sites.iter().take(3).map(share).collect()
    }

    fn counted_share<'b>(&self, sites: impl Iterator<Item = (&'b usize, &'b bool)>) -> f64 {
        let (mut counted, mut all) = (0, 0);
        for (&site, &was_counted) in sites {
            all += self.world.samples(site);
            counted += self.world.samples(site) * u64::from(was_counted);
        }
        counted as f64 / all.max(1) as f64
    }
}
