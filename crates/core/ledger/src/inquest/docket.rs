//! What each site is told of the open inquests.

use wardround_identity::{Digest, Name};
use wardround_protocol::{Docket, Summons};

use super::Inquests;
use super::record::Record;

/// More than a site can owe answers in, and fewer than it can remember.
const MOST_ROUNDS: usize = 6;

/// A site's part in one inquest.
struct Duty<'a> {
    record: &'a Record,
    place: u32,
    wants_answer: bool,
    disputes: Vec<u32>,
}

impl Inquests {
    /// `heard` is the digest of the last docket that the site got.
    pub fn docket(&self, site: &Name, heard: Digest) -> Docket {
        let mut duties: Vec<_> = self.open.values().rev().filter_map(|record| record.duty(site)).collect();
        duties.sort_by_key(|duty| !duty.record.witnesses[&duty.place].owes);
        duties.truncate(MOST_ROUNDS);
        let asked: Vec<_> =
            duties.iter().map(|duty| (duty.round(), duty.wants_answer, &duty.disputes)).collect();
        let digest = if asked.is_empty() {
            Digest::default()
        } else {
            Digest::of_value("wardround docket v1", &asked)
        };
        let pressing =
            duties.iter().filter(|duty| digest != heard && (duty.wants_answer || !duty.disputes.is_empty()));
        Docket {
            digest,
            rounds: duties.iter().map(Duty::round).collect(),
            summonses: pressing.map(Duty::summons).collect(),
        }
    }
}

impl Record {
    /// `None` once nothing can be asked of the site any more.
    fn duty(&self, site: &Name) -> Option<Duty<'_>> {
        let (place, witness) = self.witness(site)?;
        let disputes: Vec<_> =
            self.unmatched_with(place).filter(|&other| self.is_disputed(place, other)).collect();
        let may_dispute = |other| self.witnesses.get(&other).is_some_and(|witness| !witness.has_answered);
        let is_needed = witness.owes || !disputes.is_empty() || self.unmatched_with(place).any(may_dispute);
        is_needed.then_some(Duty { record: self, place, wants_answer: !witness.has_answered, disputes })
    }
}

impl Duty<'_> {
    fn round(&self) -> u64 {
        self.record.question.round
    }

    fn summons(&self) -> Summons {
        let Self { record, place, wants_answer, ref disputes } = *self;
        Summons {
            placement: record.dealt.placement(place),
            committee: record.dealt.seated.committee.clone(),
            seal: record.seal.clone(),
            endorsement: record.endorsement.clone(),
            challenge: record.question.challenge,
            scope: record.question.scope,
            residue: record.witnesses[&place].claim.residue,
            wants_answer,
            disputes: disputes.iter().map(|&other| (other, record.unmatched[&(other, place)])).collect(),
        }
    }
}
