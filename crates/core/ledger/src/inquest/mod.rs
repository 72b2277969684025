//! Inquests outlive their rounds, and the study goes on beside them. `docs/inquest.md` has the rules and their reasons.

mod examine;
mod pending_proofs;
mod record;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

pub use self::examine::Examination;
pub(crate) use self::record::Record;
use crate::audit::Audit;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inquests {
    /// The open inquests, by round. A site that owes a proof is soon invited no more, so there are at most a few for
    /// each site.
    pub open: BTreeMap<u64, Record>,
    /// Answers and openings ever taken.
    pub findings: usize,
    /// Disputes ever raised.
    pub disputes: u64,
    /// See [`crate::import::Study::suspects`].
    pub inherited_suspects: BTreeSet<Name>,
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
        let inquests = self.open.values_mut().filter_map(|record| record.excuse(site).then_some(())).count();
        self.inherited_suspects.remove(site) || inquests > 0
    }

    /// Excuses the site from the inquests that honest sites can bring about. It stays a respondent in the others, even
    /// where it has answered, because its edges may yet convict it or a neighbour.
    pub fn excuse_if_harmless(&mut self, site: &Name) {
        self.open
            .values_mut()
            .filter(|record| record.cause.may_be_harmless())
            .for_each(|record| _ = record.excuse(site));
    }

    /// The sites that owe an answer to an inquest into sabotage.
    pub fn suspects(&self) -> impl Iterator<Item = &Name> {
        let into_sabotage = self.open.values().filter(|record| !record.cause.may_be_harmless());
        into_sabotage.flat_map(Record::debtors).chain(&self.inherited_suspects)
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

    pub fn overdue(&self, last_round: u64) -> impl Iterator<Item = &Record> {
        self.open.values().filter(move |record| record.due_after() <= last_round)
    }
}
