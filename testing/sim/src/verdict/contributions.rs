//! What each counted site put into a sum, worked out again from the scenario's draws and the record.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use rayon::prelude::*;
use wardround_identity::{Digest, Name};
use wardround_protocol::{Event, capped};
use wardround_secagg::encoding::{Calibration, Encoding, Weights};

use super::timeline::{Saved, Timeline};
use crate::record::{Entry, Fact};
use crate::scenario::GarbageKind;
use crate::world::{Network, Update, Updates, World, site_index};

pub struct Contributions<'a> {
    world: &'a World,
    updates: Updates,
    /// The indices of value events, by round and site.
    changes: BTreeMap<(u64, &'a Name), Vec<usize>>,
    /// What gives each round's encoding.
    scales: BTreeMap<u64, (&'a Calibration, Weights)>,
    /// What a hostile site multiplied its update by, by the hash of its bytes.
    encoded: BTreeMap<Digest, f32>,
    /// The hashes of boosted updates.
    boosted: BTreeSet<Digest>,
    /// The weight and the hash in the audit log, by round and site.
    accepted: BTreeMap<(u64, &'a Name), (u32, Digest)>,
    /// The sites that overstate their samples in some round.
    boasters: Vec<&'a Name>,
}

/// What one counted site put into a sum.
pub struct Counted<'a> {
    pub weight: u32,
    /// Of the counted sites' total weight.
    pub share: f64,
    pub update: Update<'a>,
    /// It went past its agent, so nothing clipped it.
    pub is_boosted: bool,
}

impl<'a> Contributions<'a> {
    pub fn new(world: &'a World, record: &'a [Entry], timeline: &'a Timeline) -> Self {
        let (changes, scales, encoded, boosted, accepted, boasters) = Default::default();
        let mut all = Self {
            world,
            updates: Updates::new(world),
            changes,
            scales,
            encoded,
            boosted,
            accepted,
            boasters,
        };
        record.iter().for_each(|entry| all.add(&entry.fact));
        for (_, line) in &timeline.lines {
            if let Event::Accepted { round, site, weight, hash, .. } = &line.event {
                all.accepted.insert((*round, site), (*weight, *hash));
            }
        }
        all
    }

    /// Each counted site's update, before any clipping. With a `[task]`, they train on `base`.
    pub fn to(&self, saved: &Saved, base: Option<&Network>) -> anyhow::Result<Vec<Counted<'_>>> {
        let one = |name| self.of(name, saved, base).context("a stranger was counted");
        let mut counted = saved.sites.par_iter().map(one).collect::<anyhow::Result<Vec<_>>>()?;
        let total: f64 = counted.iter().map(|site| f64::from(site.weight)).sum();
        counted.iter_mut().for_each(|site| site.share = f64::from(site.weight) / total);
        Ok(counted)
    }

    /// The encoding that the sites of this round were told to use.
    pub fn encoding(&self, round: u64) -> Option<Encoding> {
        let &(calibration, weights) = self.scales.get(&round)?;
        self.world.layout().encoding(&self.world.scenario.declared.limits(), calibration, weights).ok()
    }

    fn of(&self, name: &Name, saved: &Saved, base: Option<&Network>) -> Option<Counted<'_>> {
        let (world, site, key) = (self.world, site_index(name)?, (saved.round, name));
        let changes = self.changes.get(&key).map_or(&[][..], Vec::as_slice);
        let mut update =
            self.updates.of(world, site, saved.version).trained(world, base).changed(world, changes);
        let accepted = self.accepted.get(&key);
        if let Some(factor) = accepted.and_then(|(_, hash)| self.encoded.get(hash)) {
            update = update.distorted(*factor);
        }
        let boosted = accepted.filter(|(_, hash)| self.boosted.contains(hash));
        if let Some(&(weight, _)) = boosted {
            let weight = capped(weight, saved.weight_cap);
            let encoding = self.encoding(saved.round)?;
            let words = world.boosted(&encoding, &update.whole(0), weight)?;
            update = update.replaced(&encoding.site_update(&words, weight)?);
        }
        let boast = accepted.filter(|_| self.boasters.contains(&name));
        let boast = boast.map(|(weight, _)| world.scenario.declared.max_samples.min(*weight));
        let weight = capped(boast.unwrap_or_else(|| world.samples(site) as u32), saved.weight_cap);
        Some(Counted { weight, share: 0.0, update, is_boosted: boosted.is_some() })
    }

    fn add(&mut self, fact: &'a Fact) {
        match fact {
            Fact::Changed { round, event, sites } => {
                sites.iter().for_each(|site| self.changes.entry((*round, site)).or_default().push(*event));
            }
            Fact::Scales { round, calibration, weights } => {
                _ = self.scales.insert(*round, (calibration, *weights))
            }
            Fact::Encoded { hash, factor, .. } => _ = self.encoded.insert(*hash, *factor),
            Fact::Boosted { hash } => _ = self.boosted.insert(*hash),
            Fact::Struck { site, blow, .. } if *blow == GarbageKind::SampleCount2Pow40.to_string() => {
                self.boasters.push(site);
            }
            _ => {}
        }
    }
}
