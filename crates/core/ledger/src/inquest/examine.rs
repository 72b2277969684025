//! Checks answers and openings. That is too slow for the log, so the node that takes one does it, and logs its finding.

use wardround_identity::{Membership, Name, Signed};
use wardround_protocol::{
    Answer, AnsweredEdge, Conviction, EdgeClaim, EdgeOpening, FalseEdge, InquestProof, Offence, Refusal,
};
use wardround_secagg::{Disclosure, RingIndex};

use super::record::Record;
use crate::round::require;
use crate::{Command, Finding};

/// The slow part of checking a proof, which needs the ledger no more.
pub struct Examination<'a>(Matter<'a>);

enum Matter<'a> {
    Answer {
        answer: &'a Signed<Answer>,
        signer: Box<Signed<Membership>>,
    },
    /// The opener's side first.
    Opening {
        sides: Box<[(Signed<Membership>, Signed<EdgeClaim>); 2]>,
        disclosure: Disclosure,
    },
}

/// Above the encoding of an [`AnsweredEdge`].
const EDGE_BYTES: usize = 2200;

impl Record {
    /// `None` if the proof is not wanted any more.
    pub fn examination<'a>(
        &self,
        sender: &Name,
        proof: &'a InquestProof,
    ) -> Result<Option<Examination<'a>>, Refusal> {
        let Some((ring_index, _)) = self.respondent(sender) else { return Ok(None) };
        let matter = match proof {
            InquestProof::Answer(answer) => self.answer_of(ring_index, answer)?,
            InquestProof::Opening(opening) => self.opening_by(ring_index, opening)?,
        };
        Ok(matter.map(Examination))
    }

    /// How much longer than other messages an answer to this inquest may be.
    pub fn answer_allowance(&self) -> usize {
        self.dealt.context.ring.degree() as usize * EDGE_BYTES
    }
}

impl Examination<'_> {
    /// The entry to propose. A false answer that is too long to be logged as evidence is refused, and counts as silence.
    pub fn run(self) -> Result<Command, Refusal> {
        let finding = match self.0 {
            Matter::Answer { answer, signer } => judge_answer(answer, *signer)?,
            Matter::Opening { sides, disclosure } => judge_opening(*sides, disclosure)?,
        };
        finding.check_limits_beside(0).map_err(|_| Refusal::WrongSize)?;
        Ok(finding)
    }
}

impl Record {
    /// An answer to some other question proves nothing either way, and counts as silence.
    fn answer_of<'a>(
        &self,
        ring_index: RingIndex,
        answer: &'a Signed<Answer>,
    ) -> Result<Option<Matter<'a>>, Refusal> {
        let (respondent, Answer { question, own, claim, edges, .. }) =
            (&self.respondents[&ring_index], &answer.body);
        if respondent.has_answered {
            return Ok(None);
        }
        let ends = self.counted_neighbours(ring_index).map(|other| self.end(other));
        let is_asked = (*question, *own, *claim) == (self.question, self.end(ring_index), respondent.claim);
        require(is_asked && ends.eq(edges.iter().map(|edge| edge.other)), Refusal::WrongContext)?;
        Ok(Some(Matter::Answer { answer, signer: Box::new(self.member(ring_index).membership.clone()) }))
    }

    fn opening_by(
        &self,
        ring_index: RingIndex,
        opening: &EdgeOpening,
    ) -> Result<Option<Matter<'static>>, Refusal> {
        let EdgeOpening { other, disclosure, .. } = *opening;
        if !self.is_disputed(ring_index, other) {
            // A node that has not heard of the dispute yet must not let the site think that it has done its part.
            let has_answered = |ring_index| {
                self.respondents.get(&ring_index).is_none_or(|respondent| respondent.has_answered)
            };
            return require(has_answered(ring_index) && has_answered(other), Refusal::WrongRound)
                .map(|()| None);
        }
        let side = |(own, other)| {
            let claim = self.unmatched[&(own, other)].signed(self.question, self.end(own), self.end(other));
            (self.member(own).membership.clone(), claim)
        };
        Ok(Some(Matter::Opening {
            sides: Box::new([(ring_index, other), (other, ring_index)].map(side)),
            disclosure,
        }))
    }
}

fn judge_answer(signed: &Signed<Answer>, membership: Signed<Membership>) -> Result<Command, Refusal> {
    let answer = signed.verify(&membership.body.key).map_err(|_| Refusal::BadSignature)?;
    let round = answer.question.round;
    let finding = if answer.holds(&membership.body.key) {
        let attest = |edge: &AnsweredEdge| (edge.other.ring_index, edge.attestation());
        Finding::Sound { ring_index: answer.own.ring_index, edges: answer.edges.iter().map(attest).collect() }
    } else {
        Finding::Guilty(vec![Conviction {
            round,
            membership,
            offence: Offence::FailedProof(signed.clone().into()),
        }])
    };
    Ok(Command::Examined { study: answer.question.study, round, finding })
}

/// The two claims differ, so at least one is false.
fn judge_opening(
    sides: [(Signed<Membership>, Signed<EdgeClaim>); 2],
    disclosure: Disclosure,
) -> Result<Command, Refusal> {
    let EdgeClaim { question, own, other, .. } = sides[0].1.body;
    let truth = question.true_edge((own, other), &disclosure).ok_or(Refusal::Malformed)?;
    let liars = sides.into_iter().filter(|(_, claim)| claim.body.commitments != truth);
    let convictions = liars.map(|(membership, claim)| {
        let evidence = FalseEdge { by_signer: claim.body.own == own, claim, disclosure };
        Conviction { round: question.round, membership, offence: Offence::FalseEdge(evidence.into()) }
    });
    Ok(Command::Examined {
        study: question.study,
        round: question.round,
        finding: Finding::Guilty(convictions.collect()),
    })
}
