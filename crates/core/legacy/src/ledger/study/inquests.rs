//! How a study opens and closes its inquests, and whom they keep out of its rounds.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use crate::protocol::{Event, InquestCause};
use wardround_identity::Name;

use super::Study;
use crate::ledger::audit::Audit;
use crate::ledger::inquest::Record;

use crate::ledger::{Finding, Inquiry, Outcome, Roster, Round};

impl Study {
    /// The sites that owe an answer to an inquest into sabotage, each with the round of the latest such inquest.
    pub fn suspects(&self) -> BTreeMap<Name, u64> {
        let into_sabotage = self.inquests.open.iter().filter(|(_, record)| !record.cause.may_be_harmless());
        into_sabotage
            .flat_map(|(&round, record)| record.debtors().map(move |site| (site.clone(), round)))
            .collect()
    }

    /// The sites that the next round may not invite, because they owe an answer or an opening.
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.inquests.overdue(self.last_round).flat_map(Record::debtors).collect()
    }

    /// For each site, the number of unexplained rounds in which no neighbour has confirmed one of its masks.
    pub(crate) fn strikes(&self) -> BTreeMap<&Name, u32> {
        self.inquests.strikes(|round| self.is_unexplained(round))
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
