//! How a study opens and closes its inquests, and whom they keep out of its rounds.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use wardround_identity::Name;
use wardround_protocol::{Event, InquestCause, InquestProof, Refusal};

use super::Study;
use crate::audit::Audit;
use crate::inquest::Record;
use crate::round::require;
use crate::{Examination, Finding, Inquiry, Outcome, Roster, Round};

impl Study {
    /// Grows whenever a site may have something new to do in an inquest that was open already.
    pub fn disputes_raised(&self) -> u64 {
        self.inquests.disputes
    }

    /// The sites that the next round may not invite, because they owe an answer or an opening.
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.inquests
            .overdue(self.last_round)
            .flat_map(Record::debtors)
            .chain(&self.inquests.inherited_suspects)
            .collect()
    }

    /// For each site, the number of unexplained rounds in which no neighbour has confirmed one of its masks.
    pub(crate) fn strikes(&self) -> BTreeMap<&Name, u32> {
        self.inquests.strikes(|round| self.is_unexplained(round))
    }

    /// The slow part of checking a site's answer to an inquest, or `None` if it is not wanted any more.
    pub(crate) fn examination<'a>(
        &self,
        sender: &Name,
        proof: &'a InquestProof,
    ) -> Result<Option<Examination<'a>>, Refusal> {
        let round = proof.round();
        let Some(record) = self.inquests.open.get(&round) else {
            let is_over = round < self.last_round || round == self.last_round && self.round.is_none();
            return require(is_over, Refusal::WrongRound).map(|()| None);
        };
        record.examination(sender, proof)
    }

    /// How much longer than other messages an answer may now be.
    pub(crate) fn answer_allowance(&self) -> usize {
        self.inquests.open.values().map(Record::answer_allowance).max().unwrap_or(0)
    }

    /// `round` has just ended.
    pub(crate) fn open_inquest(&mut self, round: Round, inquiry: Inquiry, audit: &mut Audit) {
        if self.finished {
            return;
        }
        let cause = inquiry.cause;
        let (number, asks_about_update) = (round.number(), inquiry.scope.has_update());
        let has_tight_bounds =
            inquiry.claims.values().all(|claim| claim.bounds.is_some_and(|bounds| bounds.is_tight()));
        let Some(record) = Record::new(round, inquiry) else { return };
        if cause == InquestCause::Garbage {
            let version = self.newest().step();
            self.strict_mode.note_failure(number, version, has_tight_bounds);
        } else if asks_about_update {
            self.strict_mode.spot_check_requested = false;
        }
        audit.record(Event::InquestOpened { round: number, cause });
        self.inquests.open.insert(number, record);
    }

    pub(crate) fn take_finding(
        &mut self,
        round: u64,
        finding: Finding,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Outcome {
        let Some(record) = self.inquests.open.get_mut(&round) else {
            return Outcome::NoOp;
        };
        match finding {
            Finding::Sound { ring_index, edges } => {
                let Some(disputes) = record.take_answer(ring_index, edges) else { return Outcome::NoOp };
                self.inquests.disputes += disputes as u64;
            }
            // A site that was excused meanwhile may have been reinstated, which a late finding must not undo.
            Finding::Guilty(convictions) => {
                for conviction in convictions.into_iter().filter(|c| record.concerns(&c.membership.body.name))
                {
                    let site = conviction.membership.body.name.clone();
                    roster.convict(conviction, audit);
                    self.spoiled_versions.note_conviction(round, site, audit);
                    self.strict_mode.explain(round);
                }
            }
        }
        self.inquests.findings += 1;
        self.settle_inquests(roster, audit);
        Outcome::Done
    }

    /// Lets go of the sites that can no longer answer, and closes the inquests of which nothing more can come.
    pub(crate) fn settle_inquests(&mut self, roster: &Roster, audit: &mut Audit) {
        if self.finished {
            // Sites forget everything when their study ends.
            return self.inquests.open.clear();
        }
        self.settle_search(roster);
        let mut open = mem::take(&mut self.inquests.open);
        open.retain(|&round, record| {
            record.settle(roster, audit);
            let stays_open =
                record.is_awaited() || self.is_unexplained(round) && record.has_unmatched_edges();
            if !stays_open {
                audit.record(Event::InquestClosed { round });
            }
            stays_open
        });
        self.spoiled_versions.forget_closed_inquests(|round| open.contains_key(&round));
        self.inquests.open = open;
    }
}
