//! The gate that every sum passes before it is opened. Each replica asks it, whatever the leader has decided.

use std::collections::BTreeMap;

use wardround_identity::Name;
use wardround_plan::Clipping;
use wardround_protocol::{Charter, OpenedSum, Training};

use super::{OpenedSums, Outlook};
use crate::Roster;

/// A sealed sum whose size reports the leader has read.
pub(crate) struct ReviewedSum<'a> {
    pub sites: &'a [Name],
    /// What they declared, by enrolment number.
    pub weights: BTreeMap<u32, u32>,
    /// How many of those with a weight did not move.
    pub idle: u32,
    /// How they were clipped. It is `None` in a scoring round.
    pub clipping: Option<Clipping>,
    pub training: Training,
}

/// The record of opened sums forbids this one.
pub(crate) struct Forbidden;

impl OpenedSums {
    /// Takes the sum into the record, if it may be opened beside the earlier ones on the newest version.
    ///
    /// Returns how many sites were idle in each of that version's sums, so that an auditor can check the verdict. The list is
    /// empty if they decided nothing, since every hospital reads it.
    pub fn admit(
        &mut self,
        sum: ReviewedSum,
        charter: &Charter,
        roster: &Roster,
    ) -> Result<Vec<u32>, Forbidden> {
        let ReviewedSum { sites, weights, idle, clipping, training } = sum;
        let is_clipped_alike = |clipping| {
            let clipping = Clipping { is_fixed: false, ..clipping };
            Clipping { is_fixed: false, ..self.next_clipping(clipping, charter, roster) } == clipping
        };
        if !clipping.is_none_or(is_clipped_alike) {
            return Err(Forbidden);
        }
        let outlook = Outlook { weights: &[], idle: Some(idle), training, is_scoring: clipping.is_none() };
        if !self.rule(outlook, charter, roster).allows(sites) {
            *self.refused = Some((idle, training.has_outlier));
            return Err(Forbidden);
        }
        self.note_keys(charter, roster);
        let (period, cap) = (self.weights.history.note(&weights), self.weight_cap());
        self.note_opened(sites, weights, clipping, roster);
        *self.refused = None;
        let sums = &mut self.newest_era().terms.sums;
        sums.push(OpenedSum::Recorded { period, cap, idle: Some(idle), training });
        // A sum of format 8 has no count. It takes that of the next sum of updates for good, or it would match every later one.
        let count = |sum: &mut OpenedSum| match sum {
            OpenedSum::Recorded { idle: recorded, .. } if clipping.is_some() => *recorded.get_or_insert(idle),
            OpenedSum::Recorded { idle: recorded, .. } => recorded.unwrap_or(idle),
            OpenedSum::Unrecorded { .. } => 0,
        };
        let counts = Vec::from_iter(sums.iter_mut().map(count));
        let have_mattered =
            charter.has_exact_updates() && counts.len() > 1 && counts.iter().any(|&it| it > 0);
        Ok(if have_mattered { counts } else { Vec::new() })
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
        self.refused.map(|(idle, _)| idle)
    }

    pub fn has_refused_an_outlier(&self) -> bool {
        self.refused.is_some_and(|(_, has_outlier)| has_outlier)
    }

    /// A sum had at least so many idle sites, and did not even reach the gate. If the rule limits the choice of sites, it must
    /// allow for them, or the leader would choose the same sites for ever.
    pub fn expect_idle(&mut self, idle: u32, charter: &Charter, roster: &Roster) {
        if self.protected_sites(charter, roster).is_some_and(|sites| !sites.is_empty()) {
            *self.refused = Some((idle, false));
        }
    }
}
