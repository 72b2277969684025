//! When a study lowers its cap on weights, and when it must wait instead. No site is left out for its weight.
//!
//! The cap falls when a cohort is lopsided, or when the sites that delivered are. Each fall is at least ninefold, so false
//! weights can cost a whole study only a few rounds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Signed, Time};
use wardround_protocol::{CapObstacle, CapPermit, CapWait, Event, capped};
use wardround_secagg::retry::Rule;

use super::{Shared, Study};
use crate::retry::Era;
use crate::{Rejection, Roster};

/// What a study remembers of its sites' weights. Sites go by their enrolment numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WeightRecord {
    /// The lowest cap that the study has taken.
    pub cap: Option<u32>,
    /// The root's permit with the lowest cap.
    pub permit: Option<Signed<CapPermit>>,
    /// What each site declared in the last cohort that had it.
    pub dealt: BTreeMap<u32, u32>,
    /// What each site declared for the last opened sum that had it.
    pub opened: BTreeMap<u32, u32>,
}

impl Study {
    /// The cap for sums on the newest version, if it is below the charter's.
    pub fn weight_cap(&self) -> Option<u32> {
        self.weight_cap_in(&self.opened_sums.eras[self.opened_sums.newest()])
    }

    /// Why the weights that the online sites have announced hold the study up, if they do. `online` and `weights` go by
    /// enrolment numbers.
    pub fn cap_wait(
        &self,
        roster: &Roster,
        now: Time,
        online: impl Fn(u32) -> bool,
        weights: &[Option<u32>],
    ) -> Option<CapWait> {
        let (charter, cap) = (&self.charter.body, self.weight_cap());
        let announced = |site: u32| Some(charter.weight_of((*weights.get(site as usize)?)?.into()));
        let mut sites: BTreeMap<&Name, u32> = (self.standings(roster, now))
            .filter(|(_, site, standing)| standing.may_be_invited() && online(site.number))
            .filter_map(|(name, site, _)| Some((name, announced(site.number)?)))
            .collect();
        if self.finished || sites.len() < self.settings.quorum as usize {
            return None;
        }
        let needed_cap = charter.needed_cap(cap, sites.values().copied())?;
        let obstacle = self.check_cap(needed_cap, roster).err()?;
        let heaviest = sites.iter().max_by_key(|(_, weight)| **weight).map(|(&site, _)| site.clone());

        // A retry can do without newcomers, as long as the sites of the opened sums are enough.
        let rule = self.retry_rule(roster);
        sites.retain(|site, _| rule.protects(site));
        let can_repeat = charter.needed_cap(cap, sites.values().copied()).is_none()
            && self.allowed_sets(&rule, sites.into_keys().collect()).next().is_some();
        (!can_repeat).then_some(CapWait { heaviest, needed_cap: Some(needed_cap), obstacle })
    }

    pub(super) fn allow_cap(
        &mut self,
        signed: Signed<CapPermit>,
        by: &Name,
        shared: &mut Shared,
    ) -> Result<(), Rejection> {
        let permit = signed.verify(&shared.authority.root).ok().filter(|permit| permit.study == self.digest);
        let least = permit.ok_or(Rejection::ForeignCapPermit)?.least_weight_cap;
        if self.weights.permit.as_ref().is_none_or(|before| least < before.body.least_weight_cap) {
            shared.audit.record(Event::CapAllowed { permit: signed.clone(), by: by.clone() });
            self.weights.permit = Some(signed);
        }
        Ok(())
    }

    /// Lowers the cap, if these declared weights of the latest round call for that and nothing forbids it.
    pub(super) fn lower_cap_for(&mut self, weights: BTreeMap<Name, u32>, shared: &mut Shared) {
        if let Some(weight_cap) = self.charter.body.needed_cap(self.weight_cap(), weights.values().copied())
            && self.check_cap(weight_cap, shared.roster).is_ok()
        {
            self.opened_sums.newest_era().weight_cap = Some(weight_cap);
            self.weights.cap = Some(capped(weight_cap, self.weights.cap));
            shared.audit.record(Event::CapLowered { round: self.last_round, weight_cap, weights });
        }
    }

    /// The permit that sites must see before they accept the present cap, if the charter is not enough.
    pub(super) fn needed_permit(&self) -> Option<Signed<CapPermit>> {
        self.charter.body.check_cap(self.weight_cap()?, None).err().and(self.weights.permit.clone())
    }

    /// Tells an era's retry rule what the sites weigh.
    pub(super) fn weigh<'a>(&self, rule: Rule<&'a Name>, era: &Era, roster: &'a Roster) -> Rule<&'a Name> {
        if !self.charter.body.forbids_lopsided_sums() {
            return rule;
        }
        let cap = self.weight_cap_in(era);
        let by_name = |weights: &BTreeMap<u32, u32>| {
            roster
                .sites()
                .filter_map(|(name, site)| Some((name, capped(*weights.get(&site.number)?, cap))))
                .collect()
        };
        rule.with_weights(by_name(&self.weights.opened), by_name(&self.weights.dealt))
    }

    /// All sums on one model have one cap. So a step that is repeated after a restore has the cap of the first time.
    fn weight_cap_in(&self, era: &Era) -> Option<u32> {
        if era.opened.is_empty() { self.weights.cap } else { era.weight_cap }
    }

    fn check_cap(&self, cap: u32, roster: &Roster) -> Result<(), CapObstacle> {
        self.charter.body.check_cap(cap, self.weights.permit.as_ref().map(|permit| &permit.body))?;
        let rule = self.retry_rule(roster);
        let sites =
            Vec::from_iter(roster.sites().map(|(site, _)| site).filter(|site| rule.protects(site)).cloned());
        if sites.is_empty() {
            Ok(())
        } else {
            Err(CapObstacle::SumOpened { version: self.newest().number, sites })
        }
    }

    /// The sites that no version has counted, less those that left the roster before any round invited them.
    pub(super) fn never_counted(&self, roster: &Roster, now: Time) -> Vec<Name> {
        let sites = self.standings(roster, now).filter(|(name, _, standing)| {
            let part = self.participation(name);
            part.counted == 0 && (part.invited > 0 || standing.refusal().is_none())
        });
        sites.map(|(name, ..)| name.clone()).collect()
    }
}
