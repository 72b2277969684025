//! How a study opens its inquests, takes their findings, and whom they keep out of its rounds.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Name, PublicKey};
use wardround_protocol::{Conviction, Event, Refusal, Reply};

use super::Study;
use crate::audit::Audit;
use crate::inquest::Record;
use crate::outcome::require;
use crate::{Examination, Finding, Inquiry, Outcome, Roster, Round};

impl Study {
    /// Grows whenever a site may have something new to do in an inquest that was open already.
    pub fn disputes_raised(&self) -> u64 {
        self.inquests.disputes
    }

    /// The sites that owe an inquest an answer or a disclosure.
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.inquests.debtors().collect()
    }

    /// For each site, how many inquests it owes a reply, without those into sums that may have wrapped.
    pub(crate) fn debts(&self) -> BTreeMap<&Name, u32> {
        counts(self.inquests.debtors_for_spoiled_sums())
    }

    /// For each site, in how many recent inquests its answer rests on an edge that the other end has not confirmed.
    pub(crate) fn strikes(&self) -> BTreeMap<&Name, u32> {
        counts(self.inquests.struck(self.newest().step()))
    }

    /// The slow part of checking a site's reply, or `None` if it is not wanted any more.
    pub(crate) fn examination<'a>(
        &self,
        sender: &Name,
        reply: &'a Reply,
    ) -> Result<Option<Examination<'a>>, Refusal> {
        let round = reply.round();
        let Some(record) = self.inquests.open.get(&round) else {
            let is_over = round < self.last_round || round == self.last_round && self.round.is_none();
            return require(is_over, Refusal::WrongRound).map(|()| None);
        };
        record.examination(sender, reply)
    }

    /// How much longer than other messages an answer may now be.
    pub(crate) fn answer_allowance(&self) -> usize {
        self.inquests.open.values().map(|record| record.answer_allowance).max().unwrap_or(0)
    }

    /// `round` has just ended.
    pub(crate) fn open_inquest(
        &mut self,
        round: Round,
        inquiry: Inquiry,
        may_have_wrapped: bool,
        audit: &mut Audit,
    ) {
        let Some(record) = Record::new(round, inquiry, may_have_wrapped).filter(|_| !self.finished) else {
            return;
        };
        audit.record(Event::InquestOpened { round: record.question.round, row: record.question.row });
        self.inquests.open.insert(record.question.round, record);
    }

    /// All that could count against a site is checked again here, so that one node's fault blames nobody. If it does not
    /// hold, the outcome has the site send its reply again.
    pub(crate) fn take_finding(
        &mut self,
        round: u64,
        finding: Finding,
        root: &PublicKey,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Outcome {
        let Some(record) = self.inquests.open.get_mut(&round) else { return Outcome::NoOp };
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
                let holds = |it: &Conviction| it.round == round && it.is_proved(root, &self.charter.body);
                if !convictions.iter().all(holds) {
                    return Outcome::NotKept;
                }
                convictions.into_iter().for_each(|conviction| roster.convict(conviction, audit));
            }
        }
        self.inquests.findings += 1;
        self.settle_inquests(roster, audit);
        Outcome::Done
    }

    pub(crate) fn settle_inquests(&mut self, roster: &Roster, audit: &mut Audit) {
        if self.finished {
            // Sites forget everything when their study ends.
            return self.inquests.open.clear();
        }
        self.inquests.settle(self.newest().step(), roster, audit);
    }
}

fn counts<'a>(sites: impl Iterator<Item = &'a Name>) -> BTreeMap<&'a Name, u32> {
    let mut counts = BTreeMap::new();
    sites.for_each(|site| *counts.entry(site).or_default() += 1);
    counts
}
