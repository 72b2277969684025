//! What each counted site put into a sum, worked out again from the scenario's draws and the record.

use std::collections::BTreeMap;

use anyhow::Context;
use rayon::prelude::*;
use wardround_identity::{Digest, Name};
use wardround_protocol::Event;

use super::timeline::{Saved, Timeline};
use crate::record::{Entry, Fact, Spike};
use crate::scenario::GarbageKind;
use crate::world::{Network, Update, Updates, World, site_index};

pub struct Contributions<'a> {
    world: &'a World,
    updates: Updates,
    /// The indices of value events, by round and site.
    changes: BTreeMap<(u64, &'a Name), Vec<usize>>,
    /// By round, the bound on whole updates that its sites were told.
    bounds: BTreeMap<u64, f64>,
    /// What a hostile site multiplied its update by, by the hash of its bytes.
    encoded: BTreeMap<Digest, f32>,
    /// By the hash of their bytes.
    spikes: BTreeMap<Digest, Spike>,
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
}

impl<'a> Contributions<'a> {
    pub fn new(world: &'a World, record: &'a [Entry], timeline: &'a Timeline) -> Self {
        let (changes, bounds, encoded, spikes, accepted, boasters) = Default::default();
        let mut all = Self {
            world,
            updates: Updates::new(world),
            changes,
            bounds,
            encoded,
            spikes,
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

    /// The bound on whole updates that the sites of this round were told.
    pub fn bound(&self, round: u64) -> Option<f64> {
        self.bounds.get(&round).copied()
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
        if let Some(spike) = accepted.and_then(|(_, hash)| self.spikes.get(hash)) {
            update = update.only(spike.tensor, spike.element, spike.value as f32);
        }
        let boast = accepted.filter(|_| self.boasters.contains(&name));
        let boast = boast.map(|(weight, _)| world.scenario.declared.max_samples.min(*weight));
        let weight = boast.unwrap_or_else(|| world.samples(site) as u32);
        let weight = saved.weight_cap.map_or(weight, |cap| cap.min(weight));
        Some(Counted { weight, share: 0.0, update })
    }

    fn add(&mut self, fact: &'a Fact) {
        match fact {
            Fact::Changed { round, event, sites } => {
                sites.iter().for_each(|site| self.changes.entry((*round, site)).or_default().push(*event));
            }
            Fact::Bounded { round, bound } => _ = self.bounds.insert(*round, *bound),
            Fact::Encoded { hash, factor, .. } => _ = self.encoded.insert(*hash, *factor),
            Fact::Forged(forgery) => self.spikes.extend(forgery.spike.map(|spike| (forgery.hash, spike))),
            Fact::Struck { site, blow, .. } if *blow == GarbageKind::SampleCount2Pow40.to_string() => {
                self.boasters.push(site);
            }
            _ => {}
        }
    }
}
