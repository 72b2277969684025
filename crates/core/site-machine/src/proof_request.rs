//! After a round: keep what an inquest would need, and check a proof request before answering it.
//!
//! An answer shows nothing of the update but that it is small. Whether a site answers at all depends on the update,
//! though, so a site considers one challenge and one residue for each round. It checks the residue against the bytes
//! that it sent, and then records both before it answers.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use wardround_identity::{Digest, Signed};
use wardround_protocol::{Confirmation, Cursor, PendingProofs, Placed, ProofRequest, Question, Stage};
use wardround_secagg::inquest::Projection;
use wardround_secagg::{RingIndex, Secrets};

use super::memory::{Case, Cases, only};
use super::misbehaviour::require;
use super::proof::{ProofJob, Task};
use super::{Effect, Identity, Misbehaviour};

/// A site's part in inquests since it booted.
#[derive(Default)]
pub(super) struct Prover {
    /// The digest of the last list of pending proofs.
    pub heard: Digest,
    /// The last upload's round and bytes, kept until its residue has been checked against them.
    pub upload: Option<(u64, Bytes)>,
    /// The proofs given so far. Each is a round with the ring index whose edge was opened, or with `None` for the
    /// answer.
    given: BTreeSet<(u64, Option<RingIndex>)>,
}

/// The most rounds for which a site keeps what an inquest needs. An honest coordinator lists fewer.
const MOST_CASES: usize = 8;

impl Prover {
    pub fn keep(&mut self, cases: &mut Cases, round: u64, case: Case, bytes: Bytes) {
        cases.retain(|_, case| case.question.is_some());
        cases.insert(round, case);
        if cases.len() > MOST_CASES {
            cases.pop_first();
        }
        self.upload = Some((round, bytes));
    }

    /// `cursor` is that of the site events which brought the list of pending proofs, since its node may lag.
    pub fn hear(
        &mut self,
        me: &Identity,
        cases: &mut Cases,
        cursor: Cursor,
        pending_proofs: PendingProofs,
    ) -> Vec<Effect> {
        self.heard = pending_proofs.digest;
        let mut effects = Vec::new();
        for proof_request in &pending_proofs.proof_requests {
            let round = proof_request.placement.context.round;
            let jobs = cases.get_mut(&round).and_then(|case| self.jobs(me, case, proof_request).transpose());
            match jobs {
                Some(Ok(jobs)) => effects.extend(jobs.into_iter().map(|job| Effect::Prove(Box::new(job)))),
                Some(Err(lie)) => effects.push(Effect::Caught { round, lie }),
                None if proof_request.wants_answer && !self.given.contains(&(round, None)) => {
                    effects.push(Effect::CannotProve { round });
                }
                None => {}
            }
        }
        // If no proof is requested as a round ends, none will be later, so its bytes are not kept for one.
        let is_over = |round| (cursor.round, cursor.stage) >= (round, Stage::Ended);
        cases.retain(|&round, case| {
            !is_over(round) || case.question.is_some() && pending_proofs.rounds.contains(&round)
        });
        self.upload.take_if(|(round, _)| !cases.contains_key(round));
        self.given.retain(|(round, _)| cases.contains_key(round));
        effects
    }

    /// `None` if the site has lost what it takes to answer safely.
    fn jobs(
        &mut self,
        me: &Identity,
        case: &mut Case,
        proof_request: &ProofRequest,
    ) -> Result<Option<Vec<ProofJob>>, Misbehaviour> {
        check(me, case, proof_request)?;
        let (context, own) = (&proof_request.placement.context, &proof_request.placement.own);
        let (study, round, challenge, scope) =
            (context.study, context.round, proof_request.challenge, proof_request.scope);
        require(scope.fits(case.shape), Misbehaviour::NoSuchRow)?;
        let question = Question { study, round, context: case.context, challenge, shape: case.shape, scope };
        let is_counted = |placed: &&Placed| proof_request.seal.counted[placed.ring_index];
        let (counted, absent): (Vec<_>, Vec<_>) =
            proof_request.placement.neighbours.iter().partition(is_counted);

        // A false residue is never recorded. Otherwise the coordinator could ask for the answer once the bytes are gone.
        if let Some((_, bytes)) = self.upload.as_ref().filter(|(kept, _)| *kept == round) {
            let residue = residue_of(bytes, &question, &case.secrets, own.ring_index, &absent)?;
            require(residue == proof_request.residue, Misbehaviour::FalseResidue)?;
            self.upload = None;
        } else if case.question.is_none() {
            // Whether the site could answer a shifted residue would tell one bit of its update.
            return Ok(None);
        }
        let asked = Digest::of_value("wardround question v1", &(challenge, scope, &proof_request.residue));
        require(only(&mut case.question, &asked), Misbehaviour::SecondChallenge)?;

        let mut tasks = Vec::new();
        for &(ring_index, attestation) in &proof_request.disputes {
            let other = counted
                .iter()
                .find(|other| other.ring_index == ring_index)
                .ok_or(Misbehaviour::FalseDispute { ring_index })?;
            let claim = attestation.signed(question, other.end(), own.end());
            let member = &other.member;
            let is_genuine =
                claim.verify(&member.membership.body.key).is_ok() && member.dealing.body.owns_mask_key();
            require(is_genuine, Misbehaviour::FalseDispute { ring_index })?;
            tasks
                .push((Some(ring_index), Task::Open { other: other.end(), theirs: attestation.commitments }));
        }
        if proof_request.wants_answer {
            let counted = counted.into_iter().map(Placed::end).collect();
            let claim = Box::new(scope.claim(proof_request.residue, case.bounds));
            tasks.push((None, Task::Answer { claim, counted }));
        }
        let job = |(_, task)| ProofJob {
            question,
            own: own.end(),
            secrets: case.secrets.clone(),
            key: me.key.clone(),
            task,
        };
        Ok(Some(tasks.into_iter().filter(|(which, _)| self.given.insert((round, *which))).map(job).collect()))
    }
}

/// The projection of an upload, less that of the masks which unmasking has opened: its self mask, and those that it
/// shares with `absent` neighbours.
fn residue_of(
    upload: &[u8],
    question: &Question,
    secrets: &Secrets,
    ring_index: RingIndex,
    absent: &[&Placed],
) -> Result<Projection, Misbehaviour> {
    let absent: Vec<_> = absent.iter().map(|other| (other.ring_index, other.end().key)).collect();
    let context = question.context.as_bytes();
    let opened = secrets
        .pairwise_masks(context, ring_index, &absent)
        .map_err(|invalid| Misbehaviour::InvalidMaskKey { ring_index: invalid.ring_index })?
        .and(secrets.own_masks(context, ring_index, question.shape.histogram_words().start));
    Ok(question.probe().residue_of_words(bytemuck::cast_slice(upload), &opened.negated()))
}

/// The context's digest fixes the committee and the cohort, which the site checked before it uploaded.
fn check(me: &Identity, case: &Case, proof_request: &ProofRequest) -> Result<(), Misbehaviour> {
    let ProofRequest { placement, committee, seal, endorsement, .. } = proof_request;
    let (context, own) = (&placement.context, &placement.own);
    require(
        context.digest() == case.context && committee.digest() == context.committee,
        Misbehaviour::SecondContext,
    )?;
    require(
        me.is(&own.member.membership.body),
        Misbehaviour::WrongRingIndex { site: own.member.site().clone() },
    )?;
    let ring_indices = placement.neighbours.iter().map(|neighbour| neighbour.ring_index);
    require(ring_indices.eq(context.ring.neighbours(own.ring_index)), Misbehaviour::WrongNeighbours)?;
    for placed in std::iter::once(own).chain(&placement.neighbours) {
        require(
            placed.is_in(&context.cohort, context.ring.size()),
            Misbehaviour::NotInCohort { ring_index: placed.ring_index },
        )?;
    }

    let confirmation = Confirmation {
        study: context.study,
        round: context.round,
        context: case.context,
        seal: seal.digest(),
    };
    let by_holder_index: BTreeMap<_, _> = endorsement.signatures.iter().copied().collect();
    let (signed, threshold) = (by_holder_index.len(), case.threshold);
    require(signed >= threshold as usize, Misbehaviour::TooFewConfirmations { signed, threshold })?;
    for (holder_index, signature) in by_holder_index {
        let (holder, signed) =
            (committee.holders.get(holder_index), Signed { body: confirmation.clone(), signature });
        let is_genuine = holder.is_some_and(|holder| signed.verify(&holder.membership.body.key).is_ok());
        require(is_genuine, Misbehaviour::ForgedConfirmation { holder_index })?;
    }
    require(seal.counted.len() == context.ring.size() as usize, Misbehaviour::SealSize)?;
    require(seal.counted[own.ring_index], Misbehaviour::NotCounted)
}
