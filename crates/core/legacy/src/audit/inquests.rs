//! Inquests: only a round's counted sites are asked, and one that is suspended is not invited until it answers.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::InquestCause;
use wardround_identity::Name;

use super::flaw::{Flaw, ensure};

#[derive(Default)]
pub struct Inquests {
    /// The round that ended last, with its counted sites, if its sum was opened and no round has begun since.
    pub just_ended: Option<(u64, BTreeSet<Name>)>,
    /// The round that was saved last, and its version.
    pub last_saved: Option<(u64, u64)>,
    /// The saved rounds that have had an inquest, each with its version.
    examined: BTreeSet<(u64, u64)>,
    /// The sites that have yet to answer each round's inquest, each with whether it is suspended.
    pub owing: BTreeMap<u64, BTreeMap<Name, bool>>,
    /// The rounds whose inquests suspect sabotage.
    pub into_sabotage: BTreeSet<u64>,
}

impl Inquests {
    pub fn open(&mut self, round: u64, cause: InquestCause, convicted: &BTreeSet<Name>) -> Result<(), Flaw> {
        self.into_sabotage.extend((!cause.may_be_harmless()).then_some(round));
        let (_, sites) =
            self.just_ended.take_if(|(ended, _)| *ended == round).ok_or(Flaw::GroundlessInquest(round))?;
        self.examined.extend(self.last_saved.filter(|&(saved, _)| saved == round));
        self.owing.insert(round, (&sites - convicted).into_iter().map(|site| (site, false)).collect());
        Ok(())
    }

    pub fn is_open(&self, round: u64) -> bool {
        self.owing.contains_key(&round)
    }

    /// Whether this round saved this version, and its inquest is open.
    pub fn has_examined(&self, round: u64, version: u64) -> bool {
        self.is_open(round) && self.examined.contains(&(round, version))
    }

    pub fn answer(&mut self, round: u64, site: Name) -> Result<(), Flaw> {
        ensure(self.of(round)?.remove(&site).is_some(), Flaw::OwesNothing(site))
    }

    pub fn suspend(&mut self, round: u64, site: Name) -> Result<(), Flaw> {
        *self.of(round)?.get_mut(&site).ok_or(Flaw::OwesNothing(site.clone()))? = true;
        Ok(())
    }

    pub fn close(&mut self, round: u64) -> Result<(), Flaw> {
        let owing = self.owing.remove(&round).ok_or(Flaw::InquestNotOpen(round))?;
        owing.into_keys().next().map_or(Ok(()), |site| Err(Flaw::StillOwes(site)))
    }

    /// Drops the proofs owed by a site that was convicted, reinstated, revoked or given a new key.
    pub fn excuse(&mut self, site: &Name) {
        self.owing.values_mut().for_each(|owing| _ = owing.remove(site));
    }

    /// Drops the proofs owed by a site that the quorum needs.
    pub fn let_off(&mut self, site: Name) -> Result<(), Flaw> {
        let mut debts = self.owing.iter().filter(|(_, owing)| owing.contains_key(&site));
        ensure(!debts.any(|(round, _)| self.into_sabotage.contains(round)), Flaw::StillOwes(site.clone()))?;
        self.excuse(&site);
        Ok(())
    }

    pub fn may_invite(&self, site: &Name) -> Result<(), Flaw> {
        ensure(self.owing.values().all(|owing| owing.get(site) != Some(&true)), Flaw::StillOwes(site.clone()))
    }

    fn of(&mut self, round: u64) -> Result<&mut BTreeMap<Name, bool>, Flaw> {
        self.owing.get_mut(&round).ok_or(Flaw::InquestNotOpen(round))
    }
}
