//! Inquests: only the counted sites of a spoiled sum are asked, and one that two have suspended is not invited for a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wardround_identity::{Name, Time};

use super::flaw::{Flaw, ensure};

const LEAST_SUSPENSION_VERSIONS: u64 = 16;
/// It doubles with each debt after the second.
const LEAST_SUSPICION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Inquests {
    /// The round that ended last, with its counted sites, if its sum was spoiled and no round has begun since.
    pub just_spoiled: Option<(u64, BTreeSet<Name>)>,
    open: BTreeMap<u64, Inquest>,
    /// When the last inquest was opened.
    last_spoiled_at: Time,
}

struct Inquest {
    sites: BTreeMap<Name, Part>,
    /// Whether a site was shut out or excused, so that its upload may be what spoiled the sum.
    lacks_a_site: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Asked,
    /// No line says that a dispute was raised, so a site that has answered may be suspended, or answer again.
    Answered,
    /// With the step of the version that was then the newest.
    Suspended(u64),
}

impl Inquests {
    pub fn open(&mut self, round: u64, at: Time, convicted: &BTreeSet<Name>) -> Result<(), Flaw> {
        let (_, counted) =
            self.just_spoiled.take_if(|(ended, _)| *ended == round).ok_or(Flaw::GroundlessInquest(round))?;
        let sites = (&counted - convicted).into_iter().map(|site| (site, Part::Asked)).collect();
        self.last_spoiled_at = at;
        self.open.insert(round, Inquest { sites, lacks_a_site: !counted.is_disjoint(convicted) });
        Ok(())
    }

    pub fn is_open(&self, round: u64) -> bool {
        self.open.contains_key(&round)
    }

    pub fn answer(&mut self, round: u64, site: Name) -> Result<(), Flaw> {
        self.part(round, site).map(|part| *part = Part::Answered)
    }

    pub fn suspend(&mut self, round: u64, site: Name, step: u64) -> Result<(), Flaw> {
        self.part(round, site).map(|part| *part = Part::Suspended(step))
    }

    /// Ends a suspension that has run its course.
    pub fn lapse(&mut self, round: u64, site: Name, step: u64) -> Result<(), Flaw> {
        let part = *self.part(round, site.clone())?;
        let has_served = matches!(part, Part::Suspended(since) if step >= since + LEAST_SUSPENSION_VERSIONS);
        ensure(has_served, Flaw::ExcusedEarly(site.clone()))?;
        self.open.get_mut(&round).into_iter().for_each(|inquest| inquest.dismiss(&site));
        Ok(())
    }

    pub fn close(&mut self, round: u64, node_at_fault: bool) -> Result<(), Flaw> {
        let Inquest { sites, lacks_a_site } = self.open.remove(&round).ok_or(Flaw::InquestNotOpen(round))?;
        if let Some((site, _)) = sites.into_iter().find(|&(_, part)| part != Part::Answered) {
            return Err(Flaw::StillOwes(site));
        }
        ensure(!(node_at_fault && lacks_a_site), Flaw::NodeBlamedUnheard(round))
    }

    /// Drops the replies owed by a site that was convicted, reinstated, revoked or given a new key.
    pub fn excuse(&mut self, site: &Name) {
        self.open.values_mut().for_each(|inquest| inquest.dismiss(site));
    }

    /// A site that one inquest has suspended may be invited, because the study may not be able to do without it.
    /// `now` is `None` where no suspicion ends with time.
    pub fn may_invite(&self, site: &Name, now: Option<Time>) -> Result<(), Flaw> {
        let owes = |inquest: &&Inquest| inquest.sites.get(site).is_some_and(|&part| part != Part::Answered);
        let debts = self.open.values().filter(owes).count();
        let is_suspect = (debts as u32).checked_sub(2).is_some_and(|doublings| {
            let lasts = LEAST_SUSPICION.saturating_mul(2u32.saturating_pow(doublings));
            now.is_none_or(|now| now.since(self.last_spoiled_at) < lasts)
        });
        ensure(!is_suspect, Flaw::StillOwes(site.clone()))
    }

    fn part(&mut self, round: u64, site: Name) -> Result<&mut Part, Flaw> {
        let inquest = self.open.get_mut(&round).ok_or(Flaw::InquestNotOpen(round))?;
        inquest.sites.get_mut(&site).ok_or(Flaw::OwesNothing(site))
    }
}

impl Inquest {
    fn dismiss(&mut self, site: &Name) {
        self.lacks_a_site |= self.sites.remove(site).is_some();
    }
}
