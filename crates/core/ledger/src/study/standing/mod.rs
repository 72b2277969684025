//! The one place that works out each site's [`Standing`].
//!
//! It is not stored. It follows from the roster, the open inquests and the sums that were not saved, so it cannot fall out
//! of step with those.

mod rejected_sums;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Time};
use wardround_protocol::{Charter, Standing};

use self::rejected_sums::RejectedSums;
use crate::alliance::audit::Audit;
use crate::format::import;
use crate::round::inquest::Inquests;

/// The strikes that make a site [`Standing::BenchedForStrikes`]. Any honest site beside an absent one gets a strike, so one
/// means little.
pub(crate) const STRIKES_TO_BENCH: u32 = 2;

/// How long after the last spoiled sum a site with two debts is a suspect. Each further debt doubles that, so a saboteur that
/// the study needs spoils about 15 rounds in six weeks, during which the study could not have gone on anyway.
const FIRST_SUSPICION: Duration = Duration::from_secs(300);

/// What one study holds against its sites. Wherever a method takes a `step`, it is that of the newest version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Suspicions {
    inquests: Inquests,
    rejected_sums: RejectedSums,
    /// When a sum was last spoiled. Without it, no suspicion ends with time.
    last_spoiled_at: Option<Time>,
}

impl Suspicions {
    /// Grows whenever a site may have something new to do in an inquest that was open already.
    pub fn disputes_raised(&self) -> u64 {
        self.inquests.disputes()
    }

    /// The sites that owe an inquest an answer or a disclosure.
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.inquests.debtors().collect()
    }

    /// The sites that take turns to sit out, since they were in every sum that `--validate` rejected.
    pub fn implicated(&self, step: u64) -> impl Iterator<Item = &Name> {
        self.rejected_sums.implicated(step)
    }

    pub(crate) fn import(old: &import::Study) -> Self {
        Self {
            inquests: Inquests::import(old),
            rejected_sums: old.implicated.clone().into(),
            ..Self::default()
        }
    }

    /// Gives the standing in this study of any site against which the roster has nothing.
    pub(crate) fn judge(&self, step: u64, now: Time) -> impl Fn(&Name) -> Standing {
        let (suspended, debts, strikes) = (self.suspended(), self.debts(), self.strikes(step));
        let implicated: BTreeSet<_> = self.implicated(step).collect();
        move |name| {
            if debts.get(name).is_some_and(|&count| self.is_suspect(count, now)) {
                Standing::Suspect
            } else if suspended.contains(name) {
                Standing::Suspended
            } else if strikes.get(name).is_some_and(|&count| count >= STRIKES_TO_BENCH) {
                Standing::BenchedForStrikes
            } else if implicated.contains(name) {
                Standing::BenchedForValidation
            } else {
                Standing::Clear
            }
        }
    }

    /// A site that has lost its state can never pay its debts, so in the end it is only suspended again.
    fn is_suspect(&self, debts: u32, now: Time) -> bool {
        debts.checked_sub(2).is_some_and(|doublings| {
            let lasts = FIRST_SUSPICION.saturating_mul(2u32.saturating_pow(doublings));
            self.last_spoiled_at.is_none_or(|at| now.since(at) < lasts)
        })
    }

    /// Starts the time for which sites are suspects. A study with noise has no such time, since each spoiled round spends budget.
    pub(crate) fn restart_clock(&mut self, charter: &Charter, audit: &Audit) {
        if charter.privacy.is_none() {
            self.last_spoiled_at = Some(audit.at);
        }
    }

    /// For each site, how many inquests it owes a reply.
    pub(crate) fn debts(&self) -> BTreeMap<&Name, u32> {
        counts(self.inquests.debtors())
    }

    /// For each site, in how many recent inquests its answer rests on an edge that the other end has not confirmed.
    pub(crate) fn strikes(&self, step: u64) -> BTreeMap<&Name, u32> {
        counts(self.inquests.struck(step))
    }

    /// `--validate` has rejected the sum of these sites.
    pub(crate) fn note_rejected_sum(&mut self, sites: Vec<Name>, step: u64) {
        self.rejected_sums.note(sites, step);
    }

    pub(crate) fn inquests(&self) -> &Inquests {
        &self.inquests
    }

    pub(crate) fn inquests_mut(&mut self) -> &mut Inquests {
        &mut self.inquests
    }
}

fn counts<'a>(sites: impl Iterator<Item = &'a Name>) -> BTreeMap<&'a Name, u32> {
    let mut counts = BTreeMap::new();
    sites.for_each(|site| *counts.entry(site).or_default() += 1);
    counts
}
