//! After a round: keep what an inquest would need, and check a summons before answering it.
//!
//! An answer shows nothing of the update but that it is small. Whether a site answers at all depends on the update,
//! though, so a site considers one challenge and one residue for each round. It checks the residue against the bytes
//! that it sent, and then pledges both before it answers.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use wardround_identity::{Digest, Signed};
use wardround_protocol::{Confirmation, Cursor, Docket, Placed, Question, Stage, Summons};
use wardround_secagg::Secrets;
use wardround_secagg::inquest::{Claim, Projection};

use super::memory::{Case, Cases, only};
use super::misbehaviour::require;
use super::testimony::{Task, TestimonyJob};
use super::{Effect, Identity, Misbehaviour};

/// A site's part in inquests since it booted.
#[derive(Default)]
pub(super) struct Witness {
    /// The digest of the last docket.
    pub heard: Digest,
    /// The last upload's round and bytes, kept until its residue has been checked against them.
    upload: Option<(u64, Bytes)>,
    /// Each round with the place whose edge was opened, or `None` for the answer.
    given: BTreeSet<(u64, Option<u32>)>,
}

/// More than an honest coordinator lists.
const MOST_CASES: usize = 8;

impl Witness {
    pub fn keep(&mut self, cases: &mut Cases, round: u64, case: Case, bytes: Bytes) {
        cases.retain(|_, case| case.question.is_some());
        cases.insert(round, case);
        if cases.len() > MOST_CASES {
            cases.pop_first();
        }
        self.upload = Some((round, bytes));
    }

    /// `cursor` is that of the news which brought the docket, since its node may lag.
    pub fn hear(&mut self, me: &Identity, cases: &mut Cases, cursor: Cursor, docket: Docket) -> Vec<Effect> {
        self.heard = docket.digest;
        let mut effects = Vec::new();
        for summons in &docket.summonses {
            let round = summons.placement.context.round;
            let jobs = cases.get_mut(&round).map(|case| self.jobs(me, case, summons));
            match jobs {
                Some(Ok(jobs)) => effects.extend(jobs.into_iter().map(|job| Effect::Testify(Box::new(job)))),
                Some(Err(lie)) => effects.push(Effect::Caught { round, lie }),
                None if summons.wants_answer && !self.given.contains(&(round, None)) => {
                    effects.push(Effect::CannotTestify { round });
                }
                None => {}
            }
        }
        // A case that is not summoned as its round ends never will be, so its bytes are not kept for one.
        let is_over = |round| (cursor.round, cursor.stage) >= (round, Stage::Ended);
        cases.retain(|&round, case| {
            !is_over(round) || case.question.is_some() && docket.rounds.contains(&round)
        });
        self.upload.take_if(|(round, _)| !cases.contains_key(round));
        self.given.retain(|(round, _)| cases.contains_key(round));
        effects
    }

    fn jobs(
        &mut self,
        me: &Identity,
        case: &mut Case,
        summons: &Summons,
    ) -> Result<Vec<TestimonyJob>, Misbehaviour> {
        check(me, case, summons)?;
        let (context, own) = (&summons.placement.context, &summons.placement.own);
        let (study, round, challenge, scope) =
            (context.study, context.round, summons.challenge, summons.scope);
        require(scope.fits(case.shape), Misbehaviour::NoSuchBallot)?;
        let question = Question { study, round, context: case.context, challenge, shape: case.shape, scope };
        let is_counted = |placed: &&Placed| summons.seal.counted[placed.place as usize];
        let (counted, absent): (Vec<_>, Vec<_>) = summons.placement.neighbours.iter().partition(is_counted);

        // A false residue is never pledged. Otherwise the coordinator could ask for the answer once the bytes are gone.
        if let Some((_, bytes)) = self.upload.as_ref().filter(|(kept, _)| *kept == round) {
            let residue = residue_of(bytes, &question, &case.secrets, own.place, &absent)?;
            require(residue == summons.residue, Misbehaviour::FalseResidue)?;
            self.upload = None;
        }
        let asked = Digest::of_value("wardround question v1", &(challenge, scope, summons.residue));
        require(only(&mut case.question, &asked), Misbehaviour::SecondChallenge)?;

        let mut tasks = Vec::new();
        for &(place, attestation) in &summons.disputes {
            let other = counted
                .iter()
                .find(|other| other.place == place)
                .ok_or(Misbehaviour::FalseDispute { place })?;
            let claim = attestation.signed(question, other.end(), own.end());
            let member = &other.member;
            let is_genuine =
                claim.verify(&member.membership.body.key).is_ok() && member.dealing.body.owns_mask_key();
            require(is_genuine, Misbehaviour::FalseDispute { place })?;
            tasks.push((Some(place), Task::Open { other: other.end(), theirs: attestation.commitments }));
        }
        if summons.wants_answer {
            let counted = counted.into_iter().map(Placed::end).collect();
            let claim =
                Box::new(Claim { residue: summons.residue, bounds: scope.update.then_some(case.bounds) });
            tasks.push((None, Task::Answer { claim, counted }));
        }
        let job = |(_, task)| TestimonyJob {
            question,
            own: own.end(),
            secrets: case.secrets.clone(),
            key: me.key.clone(),
            task,
        };
        Ok(tasks.into_iter().filter(|(which, _)| self.given.insert((round, *which))).map(job).collect())
    }
}

/// The projection of an upload, less that of the masks which unmasking has opened: its self mask, and those that it
/// shares with `absent` neighbours.
fn residue_of(
    upload: &[u8],
    question: &Question,
    secrets: &Secrets,
    place: u32,
    absent: &[&Placed],
) -> Result<Projection, Misbehaviour> {
    let absent: Vec<_> = absent.iter().map(|other| (other.place, other.end().key)).collect();
    let context = question.context.as_bytes();
    let opened = secrets
        .pairwise_masks(context, place, &absent)
        .map_err(|invalid| Misbehaviour::InvalidMaskKey { place: invalid.place })?
        .and(secrets.own_masks(context, place, question.shape.vote_words().start));
    Ok(question.probe().residue_of_words(bytemuck::cast_slice(upload), &opened.negated()))
}

/// The context's digest fixes the committee and the cohort, which the site checked before it uploaded.
fn check(me: &Identity, case: &Case, summons: &Summons) -> Result<(), Misbehaviour> {
    let Summons { placement, committee, seal, endorsement, .. } = summons;
    let (context, own) = (&placement.context, &placement.own);
    require(
        context.digest() == case.context && committee.digest() == context.committee,
        Misbehaviour::SecondContext,
    )?;
    require(
        me.is(&own.member.membership.body),
        Misbehaviour::WrongPlace { site: own.member.site().clone() },
    )?;
    let places = placement.neighbours.iter().map(|neighbour| neighbour.place);
    require(places.eq(context.ring.neighbours(own.place)), Misbehaviour::WrongNeighbours)?;
    for placed in std::iter::once(own).chain(&placement.neighbours) {
        require(
            placed.is_in(&context.cohort, context.ring.size()),
            Misbehaviour::NotInCohort { place: placed.place },
        )?;
    }

    let confirmation = Confirmation {
        study: context.study,
        round: context.round,
        context: case.context,
        seal: seal.digest(),
    };
    let by_seat: BTreeMap<_, _> = endorsement.signatures.iter().copied().collect();
    let (signed, threshold) = (by_seat.len(), case.threshold);
    require(signed >= threshold as usize, Misbehaviour::TooFewConfirmations { signed, threshold })?;
    for (seat, signature) in by_seat {
        let (holder, signed) =
            (committee.holders.get(seat as usize), Signed { body: confirmation.clone(), signature });
        let is_genuine = holder.is_some_and(|holder| signed.verify(&holder.membership.body.key).is_ok());
        require(is_genuine, Misbehaviour::ForgedConfirmation { seat })?;
    }
    require(seal.counted.len() == context.ring.size() as usize, Misbehaviour::SealSize)?;
    require(seal.counted[own.place as usize], Misbehaviour::NotCounted)
}
