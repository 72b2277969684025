//! When a study lowers its cap on weights, and when it must wait instead. No site is left out for its weight.
//!
//! The cap falls when a cohort is lopsided, or when the sites that delivered are. Each fall is at least ninefold, so false
//! weights can cost a whole study only a few rounds. It rises again when it is no longer needed. Each rise doubles the number
//! of versions for which the next fall lasts, so that no site can have it swing for long.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{CapObstacle, CapPermit, Charter, Event, OpenedSum, capped};
use crate::secagg::retry::{SiteSet, WeightHistory};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signed};

use super::{Era, OpenedSums, ReviewedSum};
use crate::ledger::Roster;
use crate::ledger::alliance::audit::Audit;
use crate::ledger::format::format_8::Since9;

/// What a study remembers of its sites' weights. Sites go by their enrolment numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Weights {
    /// The cap for a model on which no sum has been opened.
    pub cap: Option<u32>,
    /// The root's permit with the lowest cap.
    pub permit: Option<Signed<CapPermit>>,
    /// What each site declared in the last cohort that had it.
    pub dealt: BTreeMap<u32, u32>,
    /// What each site declared for the last opened sum that had it. Only format 8 reads this.
    pub opened: BTreeMap<u32, u32>,
    /// What each site declared for every opened sum.
    pub history: Since9<WeightHistory>,
    /// The hash of each site's key, cut short, if the study blurs.
    pub keys: Since9<BTreeMap<u32, [u8; 8]>>,
    /// How often the cap has risen.
    pub rises: Since9<u32>,
    /// How many versions the study had when the cap last fell.
    pub fell_at: Since9<usize>,
    /// How many versions the study had when a fall was last taken back.
    pub fall_undone_at: Since9<Option<usize>>,
    /// The last fall that was taken back had been made for a cohort, before its sites had delivered.
    pub doubts_cohorts: Since9<bool>,
    /// The sites whose coming or going has had the cap fall in vain again. They are not invited until the next version.
    pub sitting_out: Since9<SiteSet>,
    /// The cohort, or the sites that had delivered, for which the cap last fell.
    pub fell_for: Since9<SiteSet>,
    /// An earlier cap has been brought back for a cohort, and no version has been saved under it since.
    pub has_tried_return: Since9<bool>,
}

impl Weights {
    pub fn with_opened(opened: BTreeMap<u32, u32>) -> Self {
        Self { opened, ..Self::default() }
    }
}

impl OpenedSums {
    /// The cap for sums on the newest version, if it is below the charter's.
    pub fn weight_cap(&self) -> Option<u32> {
        self.weight_cap_in(&self.eras[self.newest()])
    }

    /// Notes which sites have a new key. A site's blur follows from its key, so their terms in later sums differ.
    pub fn note_keys(&mut self, charter: &Charter, roster: &Roster) {
        for (_, site) in
            roster.sites().filter(|(name, _)| !charter.blur.is_empty() && charter.members.has_site(name))
        {
            let hash = Digest::of_value("wardround site key v1", &site.membership.body.key);
            let key = *hash.as_bytes().first_chunk().expect("a digest has 32 bytes");
            if self.weights.keys.insert(site.number, key).is_some_and(|before| before != key) {
                self.weights.history.note_new_key(site.number);
            }
        }
    }

    /// The permit that sites must see before they accept the present cap, if the charter is not enough.
    pub fn needed_permit(&self, charter: &Charter) -> Option<Signed<CapPermit>> {
        charter.check_cap(self.weight_cap()?, None).err().and(self.weights.permit.clone())
    }

    /// Whether sums on the newest version may have this cap. `version` is its number.
    pub fn check_cap(
        &self,
        cap: u32,
        version: u64,
        charter: &Charter,
        roster: &Roster,
    ) -> Result<(), CapObstacle> {
        charter.check_cap(cap, self.permit())?;
        let sites = Vec::from_iter(self.protected_sites(charter, roster).into_iter().flatten().cloned());
        if sites.is_empty() { Ok(()) } else { Err(CapObstacle::SumOpened { version, sites }) }
    }

    pub fn permit(&self) -> Option<&CapPermit> {
        self.weights.permit.as_ref().map(|permit| &permit.body)
    }

    /// Lowers the cap for these `sites`. It must have passed `Self::check_cap`.
    pub fn lower_cap(&mut self, cap: u32, sites: SiteSet) {
        *self.weights.fell_for = sites;
        self.newest_era().weight_cap = Some(cap);
        self.weights.cap = Some(capped(cap, self.weights.cap));
        *self.weights.fell_at = self.setbacks.len();
    }

    /// Raises the cap to what a cohort with these declared weights needs, if that is safe and due. Returns whether it did.
    pub fn raise_cap(&mut self, weights: &[u32], charter: &Charter) -> bool {
        let Some((cap, before)) = self.weights.cap.zip(self.newest().checked_sub(1)) else { return false };
        let is_due =
            self.setbacks.len() - *self.weights.fell_at >= 2usize.saturating_pow(*self.weights.rises);
        // Versions over the very same sites would differ by nothing but the change of the cap.
        let is_free = self.eras[self.newest()].opened.is_empty() && !charter.keeps_its_sites();
        let Some(&OpenedSum::Recorded { idle: Some(idle), .. }) = self.eras[before].terms.sums.last() else {
            return false;
        };
        let rises = is_due && is_free && charter.may_raise_cap(cap, weights, idle);
        if rises {
            self.weights.cap = charter.needed_cap(None, weights.iter().copied());
            *self.weights.rises += 1;
        }
        rises
    }

    /// Brings back the cap from before an absence, if a cohort with these declared weights allows it. Returns whether it did.
    ///
    /// This only spares the round that `Self::restore_cap` would cost. Once it has been in vain, it is not tried again.
    pub fn return_cap(&mut self, weights: &[u32], charter: &Charter) -> bool {
        // A study that keeps its sites may not count all of a cohort, and could not lower the cap again by itself.
        let is_free = self.eras[self.newest()].opened.is_empty()
            && !charter.keeps_its_sites()
            && !*self.weights.has_tried_return;
        let earlier = self.cap_before_an_absence(weights, None, charter);
        let Some(earlier) = earlier.filter(|&cap| is_free && cap != self.weights.cap) else { return false };
        (self.weights.cap, *self.weights.has_tried_return) = (earlier, true);
        true
    }

    /// Whether a lopsided cohort lowers the cap. Once that has been in vain, only the sites that deliver do.
    pub fn lowers_cap_for_cohorts(&self) -> bool {
        !*self.weights.doubts_cohorts
    }

    /// Goes back to the cap of the last version, if the sites that have delivered do not need another, and the change would
    /// show one of them. It was then made for sites that are not counted. Returns whether it did.
    ///
    /// The same goes for the cap from before an absence. The first model has no cap.
    ///
    /// One site could have the cap swing for ever. So a second fall on one version is taken back only if some site has come
    /// or gone since, and that site then sits out.
    pub fn restore_cap(&mut self, sum: &ReviewedSum, charter: &Charter, roster: &Roster) -> bool {
        let &ReviewedSum { weights: ref counted, idle, .. } = sum;
        let (then, now, versions) = (self.origin().weight_cap, self.weight_cap(), self.setbacks.len());
        let weights = Vec::from_iter(counted.values().copied());
        let era = &self.eras[self.newest()];
        if era.opened.len() > *era.scored as usize {
            return self.restore_cap_beside_opened_sums(then, sum, charter, roster);
        }
        let due = self
            .cap_before_an_absence(&weights, Some(idle), charter)
            .or_else(|| charter.should_keep_cap(then, now, &weights, idle).then_some(then));
        let Some(due) = due.filter(|&due| due != now) else { return false };
        let has_fallen = capped(u32::MAX, now) < capped(u32::MAX, due) && *self.weights.fell_at == versions;
        if has_fallen && *self.weights.fall_undone_at == Some(versions) {
            let swinging = self.sites_that_swing_the_cap(counted);
            if swinging.is_empty() {
                return false;
            }
            self.weights.sitting_out.extend(swinging);
        }
        (self.weights.cap, self.newest_era().weight_cap) = (due, due);
        if due == then {
            *self.weights.fell_at = versions;
        }
        if has_fallen {
            *self.weights.fall_undone_at = Some(versions);
            // A fall during such doubt was for a site that did deliver. Its next cohort must be believed, or it would
            // never be counted.
            *self.weights.doubts_cohorts = !*self.weights.doubts_cohorts;
        }
        true
    }

    /// The heavy sites for which the cap fell and that are not `counted`, or else the counted ones that it fell without.
    fn sites_that_swing_the_cap(&self, counted: &BTreeMap<u32, u32>) -> Vec<u32> {
        let Weights { cap, dealt, fell_for, sitting_out, .. } = &self.weights;
        let has_swung = |&site: &u32| {
            counted.contains_key(&site) != fell_for.contains(site) && !sitting_out.contains(site)
        };
        let (come, mut gone): (Vec<u32>, Vec<u32>) =
            dealt.keys().copied().filter(has_swung).partition(|site| counted.contains_key(site));
        gone.retain(|site| capped(dealt[site], *cap) < dealt[site]);
        if gone.is_empty() { come } else { gone }
    }

    /// The same where the sites for which the cap changed are in an earlier sum on this model. They can hide what the two
    /// caps differ by, which the gate must confirm. The very sites of the last version get its cap even if they then need a
    /// waiver, since any other would show a site to every reader.
    fn restore_cap_beside_opened_sums(
        &mut self,
        then: Option<u32>,
        sum: &ReviewedSum,
        charter: &Charter,
        roster: &Roster,
    ) -> bool {
        let (now, versions) = (self.weight_cap(), self.setbacks.len());
        let weights = Vec::from_iter(sum.weights.values().copied());
        let (sites, era) = (SiteSet::from_iter(sum.weights.keys().copied()), &self.eras[self.newest()]);
        if *self.weights.fall_undone_at == Some(versions) && self.is_waived_for_all(charter, roster)
            || (0..era.opened.len()).any(|sum| era.opened[sum] == sites && era.has_updates(sum))
            || !charter.should_keep_cap(then, now, &weights, sum.idle)
        {
            return false;
        }
        self.newest_era().weight_cap = then;
        if self.sites_of_origin() != Some(&sites)
            && !self.rule(sum.outlook(), charter, roster).allows(sum.sites)
        {
            self.newest_era().weight_cap = now;
            return false;
        }
        (self.weights.cap, *self.weights.fell_at) = (then, versions);
        *self.weights.fall_undone_at = Some(versions);
        true
    }

    /// The highest cap of an earlier version that these weights allow, and that the last step that moved did not. It is
    /// set only if the cap could not rise later, so that this is the one chance.
    ///
    /// The sites that move have changed anyway, and their sum under the low cap would show as much beside that earlier version.
    /// Without a count of `idle` sites, it takes that of the last sum.
    fn cap_before_an_absence(
        &self,
        weights: &[u32],
        idle: Option<u32>,
        charter: &Charter,
    ) -> Option<Option<u32>> {
        let before = self.newest().checked_sub(1)?;
        let low = self.eras[before].weight_cap?;
        let mut eras = (0..=before).rev().map(|era| &self.eras[era]);
        let last = eras.find(|era| era.has_updates(era.last_sum().sum as usize))?;
        let sites = last.opened.last()?;
        let &OpenedSum::Recorded { period, idle: Some(last_idle), .. } = last.terms.sums.last()? else {
            return None;
        };
        let counted = self.weights.dealt.keys().filter(|&&site| sites.contains(site));
        let last_weights =
            Vec::from_iter(counted.filter_map(|&site| self.weights.history.weight(site, period)));
        let caps = BTreeSet::from_iter(self.eras.distinct(0..before).map(|era| era.weight_cap));
        let suits = |&cap: &Option<u32>| {
            charter.should_return_to_cap(
                cap,
                low,
                (&last_weights, last_idle),
                (weights, idle.unwrap_or(last_idle)),
            )
        };
        caps.into_iter().filter(suits).max_by_key(|&cap| capped(u32::MAX, cap))
    }

    /// Takes a permit that the root has signed for this study, if it allows a lower cap than the last.
    pub fn allow_cap(&mut self, permit: Signed<CapPermit>, by: &Name, audit: &mut Audit) {
        let least = permit.body.least_weight_cap;
        if self.weights.permit.as_ref().is_none_or(|before| least < before.body.least_weight_cap) {
            audit.record(Event::CapAllowed { permit: permit.clone(), by: by.clone() });
            self.weights.permit = Some(permit);
        }
    }

    /// A model keeps the cap of its opened sums. So a step that is repeated after a restore has the cap of the first time.
    pub fn weight_cap_in(&self, era: &Era) -> Option<u32> {
        if era.opened.is_empty() { self.weights.cap } else { era.weight_cap }
    }
}
