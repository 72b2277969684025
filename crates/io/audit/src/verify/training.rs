//! Attempts that share a training must follow each other, and count each site's same update once a seal has counted it.

use std::collections::BTreeMap;

use wardround_identity::Name;
use wardround_protocol::MOST_SEALS;

use super::flaw::{Flaw, ensure};

/// The latest training of one study.
#[derive(Default)]
pub(super) struct Training {
    /// The round that began it. It is `None` once all sites must train again.
    number: Option<u64>,
    seals: u32,
    /// The tags of the updates that the latest round has accepted.
    accepted: BTreeMap<Name, u32>,
    /// Those that a seal has counted.
    sealed: BTreeMap<Name, u32>,
}

impl Training {
    /// `earlier` is the round whose training this one goes on with, if any.
    pub fn invite(&mut self, round: u64, earlier: Option<u64>) -> Result<(), Flaw> {
        self.accepted.clear();
        if earlier.is_none() {
            *self = Self { number: Some(round), ..Self::default() };
            return Ok(());
        }
        ensure(earlier == self.number && self.seals < MOST_SEALS, Flaw::TrainingReused(round))
    }

    pub fn accept(&mut self, site: &Name, tag: Option<u32>) -> Result<(), Flaw> {
        ensure(
            self.sealed.get(site).is_none_or(|&sealed| Some(sealed) == tag),
            Flaw::SecondUpdate(site.clone()),
        )?;
        self.accepted.insert(site.clone(), tag.ok_or_else(|| Flaw::SecondUpdate(site.clone()))?);
        Ok(())
    }

    pub fn seal(&mut self, sites: &[Name]) {
        self.seals += 1;
        self.sealed.extend(sites.iter().filter_map(|site| Some((site.clone(), *self.accepted.get(site)?))));
    }

    pub fn end(&mut self) {
        self.number = None;
    }
}
