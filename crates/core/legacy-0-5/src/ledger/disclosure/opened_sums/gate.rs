//! The gate that every sum passes before it is opened. Each replica asks it, whatever the leader has decided.

use std::collections::BTreeMap;

use crate::plan::{ClippedSites, Clipping};
use crate::protocol::{Charter, OpenedSum, OtherWork, StepKind, Training};
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use super::{OpenedSums, Outlook};
use crate::ledger::Roster;

/// A sealed sum whose size reports the leader has read.
pub struct ReviewedSum<'a> {
    pub sites: &'a [Name],
    /// What they declared, by enrolment number.
    pub weights: BTreeMap<u32, u32>,
    /// How many of those with a weight did not move.
    pub idle: u32,
    /// How they were clipped. It is `None` in a scoring round.
    pub clipping: Option<Clipping>,
    pub training: Training,
    pub other_work: &'a OtherWork,
}

/// What is known of a sum that was kept closed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedSum {
    pub idle: u32,
    pub clipped: Option<ClippedSites>,
    pub other_work: Option<OtherWork>,
}

/// The record of opened sums forbids this one.
pub struct Forbidden;

/// What an auditor needs to check the verdict on a sum. Every hospital reads it, so it has nothing that did not matter.
pub struct Admitted {
    /// How many sites were idle in each sum on the model. A sum of zeros has the number of all its sites.
    pub idle_sites: Vec<u32>,
    pub clipped_evenly: bool,
}

impl<'a> ReviewedSum<'a> {
    pub fn outlook(&self) -> Outlook<'a> {
        Outlook {
            idle: Some(self.idle),
            training: self.training,
            other_work: Some(self.other_work),
            is_scoring: self.clipping.is_none(),
            ..Outlook::default()
        }
    }
}

impl OpenedSums {
    /// Takes the sum into the record, if it may be opened beside the earlier ones on the newest version.
    pub fn admit(
        &mut self,
        sum: ReviewedSum,
        charter: &Charter,
        roster: &Roster,
    ) -> Result<Admitted, Forbidden> {
        let outlook = sum.outlook();
        let ReviewedSum { sites, weights, idle, clipping, training, other_work } = sum;
        let is_clipped_alike = |clipping| {
            let clipping = Clipping { is_fixed: false, ..clipping };
            Clipping { is_fixed: false, ..self.next_clipping(clipping, charter, roster) } == clipping
        };
        if !clipping.is_none_or(is_clipped_alike) {
            return Err(Forbidden);
        }
        if !self.rule(outlook, charter, roster).allows(sites) {
            *self.refused =
                Some(RefusedSum { idle, clipped: training.clipped, other_work: Some(other_work.clone()) });
            return Err(Forbidden);
        }
        self.note_keys(charter, roster);
        let (period, cap) = (self.weights.history.note(&weights), self.weight_cap());
        let is_zero = idle as usize >= weights.values().filter(|&&weight| weight > 0).count();
        let idle = if is_zero { sites.len() as u32 } else { idle };
        self.note_opened(sites, weights, clipping, roster);
        *self.refused = None;
        let era = self.newest_era();
        let is_even = |index| {
            era.terms.may_train_otherwise(index, training) && !era.terms.may_be_rescaled(index, training)
        };
        let clipped_evenly =
            charter.limits.clip_norm.applies_to_all() && (0..era.terms.sums.len()).any(is_even);
        if *other_work != OtherWork::default() {
            let own = era.terms.sums.len() as u32;
            for index in 0..=own {
                if index == own || !is_zero && era.terms.awaits_notes(index) {
                    era.terms.other_work.insert(index, other_work.clone());
                }
            }
        }
        era.terms.sums.push(OpenedSum::Recorded { period, cap, idle: Some(idle), training });
        // A sum of format 8 has no count. It takes that of the next sum that moves for good, or it would match every later one.
        let count = |sum: &mut OpenedSum| match sum {
            OpenedSum::Recorded { idle: recorded, .. } if !is_zero => *recorded.get_or_insert(idle),
            OpenedSum::Recorded { idle: recorded, .. } => recorded.unwrap_or(0),
            OpenedSum::Unrecorded { .. } => 0,
        };
        let counts = Vec::from_iter(era.terms.sums.iter_mut().map(count));
        let step = StepKind::of(&counts, era.opened.iter().map(|sites| sites.len()), charter);
        *self.last_step = step;
        let frees_the_cap = self.next_origin().weight_cap != cap;
        let have_mattered =
            charter.has_exact_updates() && counts.len() > 1 && counts.iter().any(|&it| it > 0)
                || clipping.is_some() && (step != StepKind::Ordinary || frees_the_cap);
        Ok(Admitted { idle_sites: if have_mattered { counts } else { Vec::new() }, clipped_evenly })
    }

    /// How the next sum on the newest version is clipped, if the study has `learned` this. Two sums that differ only in how
    /// one site was clipped would show its update. Nobody knows which site that is, so only a waiver for all frees the bound.
    pub fn next_clipping(&self, learned: Clipping, charter: &Charter, roster: &Roster) -> Clipping {
        if self.is_waived_for_all(charter, roster) {
            return Clipping { is_fixed: false, ..learned };
        }
        self.eras[self.newest()].clipping.map_or(learned, |earlier| learned.retracing(earlier))
    }

    /// Whether the root has waived the rule for every site of the sums that were opened on the newest version.
    pub fn is_waived_for_all(&self, charter: &Charter, roster: &Roster) -> bool {
        self.protected_sites(charter, roster).is_some_and(|sites| sites.is_empty())
    }

    /// How many sites were idle in the last sum, if the gate has kept it closed. The next is likely to have as many.
    pub fn refused_idle(&self) -> Option<u32> {
        self.refused.as_ref().map(|sum| sum.idle)
    }

    pub fn refused_clipping(&self) -> Option<ClippedSites> {
        self.refused.as_ref()?.clipped
    }

    pub fn refused_work(&self) -> Option<&OtherWork> {
        self.refused.as_ref()?.other_work.as_ref()
    }

    /// A sum had at least so many idle sites, and did not even reach the gate. If the rule limits the choice of sites, it must
    /// allow for them, or the leader would choose the same sites for ever.
    pub fn expect_idle(&mut self, idle: u32, charter: &Charter, roster: &Roster) {
        if self.protected_sites(charter, roster).is_some() {
            *self.refused = Some(RefusedSum { idle, clipped: None, other_work: None });
        }
    }
}
