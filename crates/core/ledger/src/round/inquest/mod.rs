//! An inquest follows a sum that does not open its commitments, and asks each counted site about one bad row.
//!
//! It outlives its round, and the study goes on beside it. `spec/proofs.md` has the rules and their reasons.

mod examine;
mod questions;
mod record;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, PublicKey};
use wardround_protocol::{Charter, Conviction, Event};

pub use self::examine::Examination;
use self::record::Record;
use crate::alliance::audit::Audit;
use crate::format::import;
use crate::{Finding, Inquiry, Outcome, Roster, Round};

/// For how many versions a site's first suspension lasts if it never replies, as when it has lost its state. Each further
/// one lasts twice as long, so the rounds that a silent cheat spoils grow only with the logarithm of the study's length.
const FIRST_SUSPENSION_VERSIONS: u64 = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inquests {
    /// The open inquests, by round. A site that owes a reply for two is seldom invited, so there are few for each site.
    open: BTreeMap<u64, Record>,
    findings: usize,
    disputes: u64,
    /// How many suspensions each site has sat out to their end.
    served: BTreeMap<Name, u32>,
}

impl Inquests {
    pub fn import(old: &import::Study) -> Self {
        Self { served: old.suspensions_served.clone(), ..Self::default() }
    }

    /// The open inquest into this round.
    pub fn of_round(&self, round: u64) -> Option<&Record> {
        self.open.get(&round)
    }

    /// How many replies were ever taken.
    pub fn findings(&self) -> usize {
        self.findings
    }

    /// Grows whenever a dispute may have been raised.
    pub fn disputes(&self) -> u64 {
        self.disputes
    }

    /// How much longer than other messages an answer may now be.
    pub fn answer_allowance(&self) -> usize {
        self.open.values().map(|record| record.answer_allowance).max().unwrap_or(0)
    }

    /// `round` has just ended.
    pub fn open(&mut self, round: Round, inquiry: Inquiry, audit: &mut Audit) {
        let Some(record) = Record::new(round, inquiry) else {
            return;
        };
        audit.record(Event::InquestOpened { round: record.question.round, row: record.question.row });
        self.open.insert(record.question.round, record);
    }

    /// All that could count against a site is checked again here, so that one node's fault blames nobody. If it does not
    /// hold, the outcome has the site send its reply again.
    pub fn take_finding(
        &mut self,
        round: u64,
        finding: Finding,
        root: &PublicKey,
        charter: &Charter,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Outcome {
        let Some(record) = self.open.get_mut(&round) else { return Outcome::NoOp };
        let is_answer = matches!(finding, Finding::Answered(_));
        match finding {
            Finding::Answered(edges) | Finding::Edges(edges) => {
                let key = |ring_index| &record.member(ring_index).membership.body.key;
                if !record.fits(&edges.body) || edges.verify(key(edges.body.own.ring_index)).is_err() {
                    return Outcome::NotKept;
                }
                if !record.take(edges, is_answer) {
                    return Outcome::NoOp;
                }
            }
            Finding::Guilty(mut convictions) => {
                // A site that was dismissed meanwhile may have been reinstated, which a late finding must not undo.
                convictions.retain(|it| record.respondent(&it.membership.body.name).is_some());
                if convictions.is_empty() {
                    return Outcome::NoOp;
                }
                let holds = |it: &Conviction| it.round == round && it.is_proved(root, charter);
                if !convictions.iter().all(holds) {
                    return Outcome::NotKept;
                }
                convictions.into_iter().for_each(|conviction| roster.convict(conviction, audit));
            }
        }
        self.findings += 1;
        Outcome::Done
    }

    /// Drops the open inquests, since sites forget everything when their study ends.
    pub fn abandon(&mut self) {
        self.open.clear();
    }

    /// Names the debtors in the audit log, as a round is invited without their replies. `version` is the newest.
    pub fn suspend(&mut self, version: u64, audit: &mut Audit) {
        self.open.values_mut().for_each(|record| record.suspend(version, audit));
    }

    /// Lets the site off all that it owes. Returns whether it was part of any open inquest.
    pub fn excuse(&mut self, site: &Name) -> bool {
        self.open.values_mut().filter_map(|record| record.dismiss(site).then_some(())).count() > 0
    }

    /// The sites that owe a reply, once for each inquest.
    pub fn debtors(&self) -> impl Iterator<Item = &Name> {
        self.open.values().flat_map(Record::debtors)
    }

    /// The debtors that the round after `last_round` would be the first to go without.
    pub fn newly_overdue(&self, last_round: u64) -> impl Iterator<Item = &Name> {
        self.open.get(&last_round).into_iter().flat_map(Record::debtors)
    }

    /// The sites whose answers rest on an edge that its other end has not confirmed, once for each inquest.
    /// `version` is the newest.
    ///
    /// A strike lasts no longer than a first suspension. A silent cheat's debts grow without limit, and its honest neighbours
    /// would otherwise be benched for as long.
    pub fn struck(&self, version: u64) -> impl Iterator<Item = &Name> {
        let is_recent = move |record: &&Record| {
            record
                .last_suspension()
                .is_none_or(|since| version.saturating_sub(since) < FIRST_SUSPENSION_VERSIONS)
        };
        self.open.values().filter(is_recent).flat_map(Record::unconfirmed)
    }

    /// Lets go of the sites that are shut out or have sat out for long enough, and closes the inquests to which nothing is
    /// owed. `version` is the newest.
    pub fn settle(&mut self, version: u64, roster: &Roster, audit: &mut Audit) {
        self.open.retain(|&round, record| {
            record.dismiss_shut_out_sites(roster);
            for (site, since) in record.suspensions() {
                let served = self.served.get(&site).copied().unwrap_or(0);
                let versions = FIRST_SUSPENSION_VERSIONS << served.min(32);
                if version.saturating_sub(since) >= versions {
                    record.dismiss(&site);
                    self.served.insert(site.clone(), served + 1);
                    audit.record(Event::Excused { round, site });
                }
            }
            self.disputes += u64::from(record.settle(audit));
            let is_awaited = record.debtors().next().is_some();
            if !is_awaited {
                let node_at_fault = record.has_all_its_sites();
                audit.record(Event::InquestClosed { round, node_at_fault });
            }
            is_awaited
        });
    }
}
