//! Who does what in one attempt at one version.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Draws, World};
use crate::scenario::{Among, GarbageKind, Moment, Pick, When};

pub struct Cast {
    /// The version being made.
    pub version: u64,
    /// Counts from 0.
    pub attempt: u64,
    /// For each invited site.
    pub parts: BTreeMap<usize, Part>,
    /// Where these sites go silent, until the attempt ends or for the dropouts' `duration_s`.
    pub dropouts: BTreeMap<usize, Moment>,
    picked: BTreeSet<usize>,
}

/// What a site's process must know in order to play an attempt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub training_s: f64,
    /// How much of the upload is out at `mid_upload`.
    pub mid_upload: f64,
    /// The value events that change its update, by index.
    pub changes: Vec<usize>,
    pub garbage: Option<GarbageKind>,
}

impl Cast {
    pub fn new(world: &World, version: u64, attempt: u64, invited: &[usize]) -> Self {
        let draws = |purpose| world.draws.of(purpose).at(version).at(attempt);
        let part = |site| Part {
            training_s: world.training_s(site, version, attempt),
            mid_upload: 0.05 + 0.9 * draws("mid_upload").site(site).uniform(),
            ..Part::default()
        };
        let parts = invited.iter().map(|site| (*site, part(*site))).collect();
        let off = world.scenario.dropouts.off_in_rounds.contains(&version);
        let dropouts = if off { BTreeMap::new() } else { dropouts(world, draws("dropout"), invited) };
        Self { version, attempt, parts, dropouts, picked: BTreeSet::new() }
    }

    /// Chooses an event's sites, none of which an earlier event has had. `uploaded` is whose upload is accepted or parked by now.
    pub fn pick(
        &mut self,
        world: &World,
        when: &When,
        pick: &Pick,
        uploaded: &BTreeSet<usize>,
    ) -> Vec<usize> {
        let group: Vec<_> = match pick.among {
            Among::Enrolled => (0..world.scenario.study.enrolled).collect(),
            Among::Giants => world.giants.clone(),
            Among::Uploaded if !when.at.is_of_a_site() => uploaded.iter().copied().collect(),
            Among::Uploaded | Among::Invited => self.lasting_until(when.at).collect(),
        };
        let draws = world.draws.of(&when.label).at(self.version).at(self.attempt);
        let mut sites = draws.shuffled(group.into_iter().filter(|site| is_in_region(world, pick, *site)));
        let wanted = pick.how_many(sites.len());
        sites.retain(|site| !self.picked.contains(site));
        if pick.count.is_some() && matches!(when.at, Moment::MidUpload | Moment::AfterUpload) {
            // A straggler never gets to upload, so a pick that fell on one would inject nothing.
            let close_s = self.nth_finish_s(world, world.scenario.study.quorum * 9 / 10);
            sites.sort_by_key(|site| self.parts.contains_key(site) && self.finish_s(world, *site) > close_s);
        }
        sites.truncate(wanted);
        self.picked.extend(&sites);
        sites
    }

    /// Like [`Self::pick`], for a value event: a site's values may change whatever else happens to it.
    pub fn pick_values(&self, world: &World, when: &When, pick: &Pick) -> Vec<usize> {
        let group = match pick.among {
            Among::Enrolled => (0..world.scenario.study.enrolled).collect(),
            Among::Giants => world.giants.clone(),
            Among::Uploaded | Among::Invited => Vec::from_iter(self.parts.keys().copied()),
        };
        let draws = world.draws.of(&when.label).at(self.version);
        let mut sites = draws.shuffled(group.into_iter().filter(|site| is_in_region(world, pick, *site)));
        sites.truncate(pick.how_many(sites.len()));
        sites
    }

    pub fn is_free(&self, site: usize) -> bool {
        !self.picked.contains(&site)
    }

    /// A sender of garbage neither trains nor drops out, and no event picks it.
    pub fn make_sender(&mut self, site: usize, kind: GarbageKind) {
        self.picked.insert(site);
        self.dropouts.remove(&site);
        if let Some(part) = self.parts.get_mut(&site) {
            (part.training_s, part.garbage) = (0.0, Some(kind));
        }
    }

    /// The Q-th smallest time for a whole download, training and upload, among the sites that never drop.
    ///
    /// It is a yardstick and not a lower bound: a round can also count sites that drop after uploading, send compact
    /// steps, and cut training short.
    pub fn ideal_s(&self, world: &World) -> f64 {
        self.nth_finish_s(world, world.scenario.study.quorum)
    }

    /// Whether the site is invited, and has not dropped by the time that `moment` is over.
    pub fn reaches(&self, site: usize, moment: Moment) -> bool {
        self.parts.contains_key(&site) && self.dropouts.get(&site).is_none_or(|drop| *drop > moment)
    }

    fn lasting_until(&self, moment: Moment) -> impl Iterator<Item = usize> {
        self.parts.keys().copied().filter(move |site| self.reaches(*site, moment))
    }

    fn finish_s(&self, world: &World, site: usize) -> f64 {
        self.parts[&site].training_s + world.transfers_s(site)
    }

    fn nth_finish_s(&self, world: &World, nth: usize) -> f64 {
        let can_be_counted = |site: &usize| self.parts[site].garbage.is_none_or(GarbageKind::can_be_counted);
        let mut times: Vec<_> = self
            .lasting_until(Moment::Saved)
            .filter(can_be_counted)
            .map(|site| self.finish_s(world, site))
            .collect();
        times.sort_by(f64::total_cmp);
        times.into_iter().take(nth).next_back().unwrap_or(0.0)
    }
}

fn is_in_region(world: &World, pick: &Pick, site: usize) -> bool {
    pick.region.as_ref().is_none_or(|name| world.region(site).is_some_and(|region| region.name == *name))
}

fn dropouts(world: &World, draws: Draws, invited: &[usize]) -> BTreeMap<usize, Moment> {
    let dropouts = &world.scenario.dropouts;
    if dropouts.independent {
        let fate = |site: &usize| {
            let mut left = draws.site(*site).uniform();
            let hit = dropouts.fractions.iter().find(|(_, chance)| {
                left -= chance;
                left < 0.0
            });
            hit.map(|(moment, _)| (*site, *moment))
        };
        return invited.iter().filter_map(fate).collect();
    }
    let count = |fraction: f64| (fraction * invited.len() as f64).round() as usize;
    let moments = dropouts.fractions.iter().flat_map(|(moment, fraction)| vec![*moment; count(*fraction)]);
    draws.shuffled(invited.iter().copied()).into_iter().zip(moments).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::scenario;

    fn cast(world: &World, version: u64, attempt: u64) -> Cast {
        Cast::new(world, version, attempt, &(50..350).collect::<Vec<_>>())
    }

    #[test]
    fn dropouts_are_exact_fractions_drawn_afresh_for_each_attempt() {
        let world =
            World::new(scenario("[dropouts]\nbefore_keys = 0.01\nmid_upload = 0.1\noff_in_rounds = [2]"));
        let first = cast(&world, 1, 0).dropouts;
        let count = |moment| first.values().filter(|drop| **drop == moment).count();
        assert_eq!((count(Moment::BeforeKeys), count(Moment::MidUpload), first.len()), (3, 30, 33));
        assert_ne!(first, cast(&world, 1, 1).dropouts);
        assert!(cast(&world, 2, 0).dropouts.is_empty());
    }

    #[test]
    fn events_pick_different_sites_that_reach_their_moment() {
        let event = "[[site_event]]\nround = 1\nat = 'mid_upload'\naction = 'offline'\ncount = 40\n";
        let more = format!(
            "[training]\nmedian_s = 1\np99_over_median = 9\n[dropouts]\nbefore_keys = 0.2\n{event}{event}"
        );
        let world = World::new(scenario(&more));
        let mut cast = cast(&world, 1, 0);
        let events = world.scenario.site_events.iter();
        let picked: BTreeSet<_> =
            events.flat_map(|event| cast.pick(&world, &event.when, &event.pick, &BTreeSet::new())).collect();
        assert_eq!(picked.len(), 80);
        assert!(picked.iter().all(|site| !cast.dropouts.contains_key(site)));
        assert!(picked.iter().all(|site| cast.parts[site].training_s < cast.ideal_s(&world)));
    }
}
