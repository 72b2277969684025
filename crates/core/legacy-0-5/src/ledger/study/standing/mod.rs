//! The one place that works out each site's `Standing`.
//!
//! It is not stored. It follows from the roster, the open inquests and the sums that were not saved, so it cannot fall out
//! of step with those.

pub mod rejected_sums;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::protocol::{Charter, Standing};
use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Time};

use self::rejected_sums::RejectedSums;
use crate::ledger::alliance::audit::Audit;
use crate::ledger::format::format_8::Since9;
use crate::ledger::format::import;
use crate::ledger::round::inquest::Inquests;

/// The strikes that make a site `Standing::BenchedForStrikes`. Any honest site beside an absent one gets a strike, so one
/// means little.
pub const STRIKES_TO_BENCH: u32 = 2;

/// How long after the last spoiled sum a site with two debts is a suspect. Each further debt doubles that, so a saboteur that
/// the study needs spoils about 15 rounds in six weeks, during which the study could not have gone on anyway.
const FIRST_SUSPICION: Duration = Duration::from_secs(300);

/// What one study holds against its sites. Wherever a method takes a `step`, it is that of the newest version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Suspicions {
    pub inquests: Inquests,
    pub rejected_sums: RejectedSums,
    /// When a sum was last spoiled, or else when format 9 began. Without it, no suspicion ends with time.
    pub last_spoiled_at: Since9<Option<Time>>,
}

impl Suspicions {
    /// The sites that owe an inquest an answer or a disclosure.
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.inquests.debtors().collect()
    }

    /// The sites that take turns to sit out, since they were in every sum that `--validate` rejected.
    pub fn implicated(&self, step: u64) -> impl Iterator<Item = &Name> {
        self.rejected_sums.implicated(step)
    }

    pub fn import(implicated: import::Implicated) -> Self {
        Self { rejected_sums: implicated.into(), ..Self::default() }
    }

    /// Gives the standing in this study of any site against which the roster has nothing.
    pub fn judge(&self, step: u64, now: Time) -> impl Fn(&Name) -> Standing {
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
    pub fn restart_clock(&mut self, charter: &Charter, audit: &Audit) {
        if charter.privacy.is_none() && !audit.format.is_8() {
            *self.last_spoiled_at = Some(audit.at);
        }
    }

    /// For each site, how many inquests it owes a reply, without those into sums that may have wrapped.
    pub fn debts(&self) -> BTreeMap<&Name, u32> {
        counts(self.inquests.debtors_for_spoiled_sums())
    }

    /// For each site, in how many recent inquests its answer rests on an edge that the other end has not confirmed.
    pub fn strikes(&self, step: u64) -> BTreeMap<&Name, u32> {
        counts(self.inquests.struck(step))
    }

    /// `--validate` has rejected the sum of these sites.
    pub fn note_rejected_sum(&mut self, sites: Vec<Name>, step: u64) {
        self.rejected_sums.note(sites, step);
    }

    pub fn inquests_mut(&mut self) -> &mut Inquests {
        &mut self.inquests
    }
}

fn counts<'a>(sites: impl Iterator<Item = &'a Name>) -> BTreeMap<&'a Name, u32> {
    let mut counts = BTreeMap::new();
    sites.for_each(|site| *counts.entry(site).or_default() += 1);
    counts
}
