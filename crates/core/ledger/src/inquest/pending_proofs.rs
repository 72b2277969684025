//! What each site is told of the open inquests.

use wardround_identity::{Digest, Name};
use wardround_protocol::{PendingProofs, ProofRequest};
use wardround_secagg::RingIndex;

use super::Inquests;
use super::record::Record;

/// The most inquests that are listed to one site. It must cover all in which the site can owe a proof, and stay below
/// the site's `MOST_CASES`.
const MOST_ROUNDS: usize = 6;

/// A site's part in one inquest.
struct Duty<'a> {
    record: &'a Record,
    ring_index: RingIndex,
    wants_answer: bool,
    disputes: Vec<RingIndex>,
}

impl Inquests {
    /// `heard` is the digest of the last list of pending proofs that the site got.
    pub fn pending_proofs(&self, site: &Name, heard: Digest) -> PendingProofs {
        let mut duties: Vec<_> = self.open.values().rev().filter_map(|record| record.duty(site)).collect();
        duties.sort_by_key(|duty| !duty.record.respondents[&duty.ring_index].owes);
        duties.truncate(MOST_ROUNDS);
        let asked: Vec<_> =
            duties.iter().map(|duty| (duty.round(), duty.wants_answer, &duty.disputes)).collect();
        let digest = if asked.is_empty() {
            Digest::default()
        } else {
            Digest::of_value("wardround pending proofs v1", &asked)
        };
        let pressing =
            duties.iter().filter(|duty| digest != heard && (duty.wants_answer || !duty.disputes.is_empty()));
        PendingProofs {
            digest,
            rounds: duties.iter().map(Duty::round).collect(),
            proof_requests: pressing.map(Duty::proof_request).collect(),
        }
    }
}

impl Record {
    /// `None` once nothing can be asked of the site any more.
    fn duty(&self, site: &Name) -> Option<Duty<'_>> {
        let (ring_index, respondent) = self.respondent(site)?;
        let disputes: Vec<_> =
            self.unmatched_with(ring_index).filter(|&other| self.is_disputed(ring_index, other)).collect();
        let may_dispute =
            |other| self.respondents.get(&other).is_some_and(|respondent| !respondent.has_answered);
        let is_needed =
            respondent.owes || !disputes.is_empty() || self.unmatched_with(ring_index).any(may_dispute);
        is_needed.then_some(Duty {
            record: self,
            ring_index,
            wants_answer: !respondent.has_answered,
            disputes,
        })
    }
}

impl Duty<'_> {
    fn round(&self) -> u64 {
        self.record.question.round
    }

    fn proof_request(&self) -> ProofRequest {
        let Self { record, ring_index, wants_answer, ref disputes } = *self;
        ProofRequest {
            placement: record.dealt.placement(ring_index),
            committee: record.dealt.holders.committee.clone(),
            seal: record.seal.clone(),
            endorsement: record.endorsement.clone(),
            challenge: record.question.challenge,
            scope: record.question.scope,
            residue: record.respondents[&ring_index].claim.residue,
            wants_answer,
            disputes: disputes.iter().map(|&other| (other, record.unmatched[&(other, ring_index)])).collect(),
        }
    }
}
