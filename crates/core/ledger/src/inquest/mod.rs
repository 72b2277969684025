//! Inquests outlive their rounds, and the study goes on beside them. `docs/inquest.md` has the rules and their reasons.

mod docket;
mod examine;
mod record;
mod vigil;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_protocol::{Attestation, Conviction, Event, InquestCause};
use wardround_secagg::Pass;
use wardround_secagg::inquest::{Claim, Scope, Shape};

pub use self::examine::Examination;
use self::record::Record;
pub(crate) use self::vigil::Vigil;
use crate::audit::Audit;
use crate::{Ledger, Outcome, Round};

/// What the leader works out to open an inquest, while it still has the round's open secrets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    pub cause: InquestCause,
    /// The last pass of shares that the leader had. It must still be the last when the log takes this.
    pub after: Pass,
    pub shape: Shape,
    pub scope: Scope,
    /// For each counted place.
    pub claims: BTreeMap<u32, Claim>,
}

/// What a node found on checking an answer or an opening.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    /// The answer of the site at this place holds. `edges` are by its neighbours' places.
    Sound {
        place: u32,
        edges: Vec<(u32, Attestation)>,
    },
    Guilty(Vec<Conviction>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inquests {
    /// By round. A site that owes anything is soon invited no more, so there are at most a few for each site.
    open: BTreeMap<u64, Record>,
    /// Answers and openings ever taken.
    pub findings: usize,
    /// Disputes ever raised.
    disputes: u64,
}

/// Sites have this many further rounds to answer for a saved round, so that the study need not wait. After a change of
/// size they have none, or a forger could use the bound that it has lifted.
const ROUNDS_OF_GRACE: u64 = 2;

impl Ledger {
    /// Grows whenever a site may have something new to do in an inquest that was open already.
    pub fn disputes_raised(&self) -> u64 {
        self.inquests.disputes
    }

    /// The sites that the next round may not invite, because they owe an answer or an opening.
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.inquests.overdue(self.last_round).flat_map(Record::debtors).collect()
    }

    /// Those of them that owe it to an inquest into sabotage. The others may be excused if the quorum needs them.
    pub(crate) fn suspects(&self) -> BTreeSet<&Name> {
        &self.inquests.suspects().collect::<BTreeSet<_>>() & &self.suspended()
    }

    /// `round` has just ended.
    pub(crate) fn open_inquest(&mut self, round: Round, inquiry: Inquiry, audit: &mut Audit) {
        let (Some(study), cause) = (self.study.as_mut().filter(|study| !study.finished), inquiry.cause)
        else {
            return;
        };
        let (number, asks_about_update) = (round.number(), inquiry.scope.update);
        let Some(record) = Record::new(round, inquiry) else { return };
        if cause == InquestCause::Garbage {
            let version = study.newest().number;
            study.vigil.note_failure(number, version);
        } else if asks_about_update {
            study.vigil.spot_check_requested = false;
        }
        audit.record(Event::InquestOpened { round: number, cause });
        self.inquests.open.insert(number, record);
    }

    pub(crate) fn take_finding(&mut self, round: u64, finding: Finding, audit: &mut Audit) -> Outcome {
        let (Some(record), Some(study)) = (self.inquests.open.get_mut(&round), &mut self.study) else {
            return Outcome::Moot;
        };
        match finding {
            Finding::Sound { place, edges } => {
                let Some(disputes) = record.take_answer(place, edges) else { return Outcome::Moot };
                self.inquests.disputes += disputes as u64;
            }
            // A site that was excused meanwhile may have been reinstated, which a late finding must not undo.
            Finding::Guilty(convictions) => {
                for conviction in convictions.into_iter().filter(|c| record.concerns(&c.membership.body.name))
                {
                    self.roster.convict(conviction, audit);
                    study.vigil.explain(round);
                }
            }
        }
        self.inquests.findings += 1;
        self.settle_inquests(audit);
        Outcome::Done
    }

    /// Lets go of the sites that can no longer answer, and closes the inquests of which nothing more can come.
    pub(crate) fn settle_inquests(&mut self, audit: &mut Audit) {
        let Some(study) = self.study.as_ref().filter(|study| !study.finished) else {
            // Sites forget everything when their study ends.
            return self.inquests.open.clear();
        };
        self.inquests.open.retain(|&round, record| {
            record.settle(&self.roster, audit);
            let stays_open =
                record.is_awaited() || study.is_unexplained(round) && record.has_unmatched_edges();
            if !stays_open {
                audit.record(Event::InquestClosed { round });
            }
            stays_open
        });
    }
}

impl Inquests {
    /// Names the debtors in the audit log, as the round after `last_round` goes ahead without them.
    pub fn suspend(&mut self, last_round: u64, audit: &mut Audit) {
        for record in self.open.values_mut().filter(|record| record.due_after() <= last_round) {
            record.suspend(audit);
        }
    }

    /// Whether the site was part of any open inquest.
    pub fn excuse(&mut self, site: &Name) -> bool {
        self.open.values_mut().filter_map(|record| record.excuse(site).then_some(())).count() > 0
    }

    /// It stays a witness in the others, even where it has answered: its edges may yet convict it or a neighbour.
    pub fn excuse_if_harmless(&mut self, site: &Name) {
        self.open
            .values_mut()
            .filter(|record| record.cause.may_be_harmless())
            .for_each(|record| _ = record.excuse(site));
    }

    /// The sites that owe an answer to an inquest into sabotage.
    fn suspects(&self) -> impl Iterator<Item = &Name> {
        let into_sabotage = self.open.values().filter(|record| !record.cause.may_be_harmless());
        into_sabotage.flat_map(Record::debtors)
    }

    /// The debtors that the next round would be the first to go without.
    pub fn newly_overdue(&self, last_round: u64) -> impl Iterator<Item = &Name> {
        self.open.values().filter(move |record| record.due_after() == last_round).flat_map(Record::debtors)
    }

    /// For each site, in how many of the rounds for which `counts` holds one of its edges has found no match.
    pub fn strikes(&self, counts: impl Fn(u64) -> bool) -> BTreeMap<&Name, u32> {
        let mut strikes = BTreeMap::new();
        for (_, record) in self.open.iter().filter(|&(&round, _)| counts(round)) {
            record.uncleared().for_each(|site| *strikes.entry(site).or_default() += 1);
        }
        strikes
    }

    fn overdue(&self, last_round: u64) -> impl Iterator<Item = &Record> {
        self.open.values().filter(move |record| record.due_after() <= last_round)
    }
}
