//! What each counted site put into a sum, worked out again from the scenario's draws and the record.

use std::collections::BTreeMap;

use anyhow::Context;
use rayon::prelude::*;
use wardround_identity::{Digest, Name};
use wardround_protocol::Event;
use wardround_secagg::encoding::Encoding;

use super::flips::Flip;
use super::timeline::{Saved, Timeline};
use crate::record::{Entry, Fact};
use crate::scenario::GarbageKind;
use crate::world::{Network, Update, Updates, World, site_index};

pub struct Contributions<'a> {
    world: &'a World,
    updates: Updates,
    /// The indices of value events, by round and site.
    changes: BTreeMap<(u64, &'a Name), Vec<usize>>,
    /// The factor and the norm bounds of a hostile site's bytes, by their hash.
    encoded: BTreeMap<Digest, (f32, &'a [f64])>,
    /// The encoding of a boosted update, by its hash.
    boosted: BTreeMap<Digest, Encoding>,
    /// The flips that may enter a mean, by the hash of their bytes.
    flipped: BTreeMap<Digest, Flip>,
    /// The weight and the hash in the audit log, by round and site.
    accepted: BTreeMap<(u64, &'a Name), (u32, Digest)>,
    /// The sites that overstate their samples in some round.
    boasters: Vec<&'a Name>,
}

impl<'a> Contributions<'a> {
    pub fn new(world: &'a World, record: &'a [Entry], timeline: &'a Timeline) -> Self {
        let (changes, encoded, boosted, flipped, accepted, boasters) = Default::default();
        let mut all = Self {
            world,
            updates: Updates::new(world),
            changes,
            encoded,
            boosted,
            flipped,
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

    /// Each counted site's share of the weight, and its update. With a `[task]`, they train on `base`.
    pub fn to(&self, saved: &Saved, base: Option<&Network>) -> anyhow::Result<Vec<(f64, Update<'_>)>> {
        let one = |name| self.of(name, saved, base).context("a stranger was counted");
        let mut counted = saved.sites.par_iter().map(one).collect::<anyhow::Result<Vec<_>>>()?;
        let total: f64 = counted.iter().map(|(weight, _)| weight).sum();
        counted.iter_mut().for_each(|(weight, _)| *weight /= total);
        Ok(counted)
    }

    /// The counted sites' flips that may enter the mean.
    pub fn flips(&self, saved: &Saved) -> Vec<Flip> {
        let accepted = || saved.sites.iter().filter_map(|name| self.accepted.get(&(saved.round, name)));
        let total = accepted().map(|(weight, _)| f64::from(*weight)).sum();
        accepted().filter_map(|(_, hash)| Some(self.flipped.get(hash)?.over(total))).collect()
    }

    fn of(&self, name: &Name, saved: &Saved, base: Option<&Network>) -> Option<(f64, Update<'_>)> {
        let (world, site, key) = (self.world, site_index(name)?, (saved.round, name));
        let changes = self.changes.get(&key).map_or(&[][..], Vec::as_slice);
        let mut update =
            self.updates.of(world, site, saved.version).trained(world, base).changed(world, changes);
        let accepted = self.accepted.get(&key);
        if let Some((factor, norm_bounds)) = accepted.and_then(|(_, hash)| self.encoded.get(hash)) {
            update = update.distorted(*factor, norm_bounds);
        }
        if let Some((&(weight, _), encoding)) =
            accepted.and_then(|line| Some((line, self.boosted.get(&line.1)?)))
        {
            let words = world.boosted(encoding, &update.whole(0), weight)?;
            update = update.replaced(&encoding.site_update(&words, weight)?);
        }
        let boast = accepted.filter(|_| self.boasters.contains(&name));
        let boast = boast.map(|(weight, _)| world.scenario.declared.max_samples.min(*weight).into());
        Some((boast.unwrap_or_else(|| world.samples(site) as f64), update))
    }

    fn add(&mut self, fact: &'a Fact) {
        match fact {
            Fact::Changed { round, event, sites } => {
                sites.iter().for_each(|site| self.changes.entry((*round, site)).or_default().push(*event));
            }
            Fact::Encoded { hash, factor, norm_bounds, .. } => {
                self.encoded.insert(*hash, (*factor, norm_bounds));
            }
            Fact::Boosted { hash, calibration, weights } => {
                let limits = self.world.scenario.declared.limits();
                self.boosted.extend(
                    self.world
                        .layout()
                        .encoding(&limits, calibration, *weights)
                        .map(|encoding| (*hash, encoding)),
                );
            }
            Fact::Flipped { hash, index, calibration, weights } => {
                let flip = Flip::unguarded(self.world, *index, calibration, *weights);
                self.flipped.extend(flip.map(|flip| (*hash, flip)));
            }
            Fact::Struck { site, blow, .. } if *blow == GarbageKind::SampleCount2Pow40.to_string() => {
                self.boasters.push(site);
            }
            _ => {}
        }
    }
}
