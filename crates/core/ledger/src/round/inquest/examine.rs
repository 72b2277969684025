//! Checks a site's reply. That is too slow for the log, so the node that takes a reply does it, and logs its finding.

use std::sync::Arc;

use wardround_identity::{Digest, Membership, Name, Signed};
use wardround_proofs::Layout;
use wardround_protocol::{
    Conviction, EdgeDisclosure, Edges, FalseEdge, FullAnswer, Offence, Question, Refusal, Reply,
};
use wardround_secagg::RingIndex;

use super::record::Record;
use crate::outcome::require;
use crate::{Command, Finding};

/// The slow part of checking a reply, which needs the ledger no more.
pub struct Examination<'a> {
    question: Question,
    sender: Signed<Membership>,
    matter: Matter<'a>,
}

enum Matter<'a> {
    /// `words` and `commitments` are the hashes that the sender signed with its upload.
    Answer {
        full: &'a FullAnswer,
        words: Digest,
        commitments: Digest,
    },
    Edges(&'a Signed<Edges>),
    /// The sender's edges come first.
    Disclosure {
        reply: &'a EdgeDisclosure,
        edges: [Arc<Signed<Edges>>; 2],
        other: Box<Signed<Membership>>,
        layout: Layout,
    },
}

impl Record {
    /// `None` if the reply is not wanted any more. One about other facts proves nothing either way, and counts as silence.
    pub fn examination<'a>(
        &self,
        sender: &Name,
        reply: &'a Reply,
    ) -> Result<Option<Examination<'a>>, Refusal> {
        let Some((own, respondent)) = self.respondent(sender) else { return Ok(None) };
        require(*reply.question() == self.question, Refusal::WrongContext)?;
        let are_its_edges = |edges: &Edges| edges.own.ring_index == own && self.fits(edges);
        let matter = match reply {
            Reply::Answer(_) if respondent.has_answered => None,
            Reply::Answer(full) => {
                let (answer, neighbours) = (&full.answer.body, self.counted_neighbours(own));
                let is_asked = (answer.ring_index, answer.opened) == (own, respondent.opened)
                    && answer.statement == self.statement(respondent)
                    && answer.counted_neighbours.iter().eq(neighbours.iter().map(|other| &other.0));
                require(is_asked && are_its_edges(&full.edges.body), Refusal::WrongContext)?;
                Some(Matter::Answer { full, words: respondent.words, commitments: respondent.commitments })
            }
            Reply::Edges(edges) => {
                require(are_its_edges(&edges.body), Refusal::WrongContext)?;
                respondent.edges.is_none().then_some(Matter::Edges(edges))
            }
            Reply::Disclosure(disclosure) => self.disclosure_by(own, disclosure)?,
        };
        let sender = self.member(own).membership.clone();
        Ok(matter.map(|matter| Examination { question: self.question, sender, matter }))
    }

    fn disclosure_by<'a>(
        &self,
        own: RingIndex,
        reply: &'a EdgeDisclosure,
    ) -> Result<Option<Matter<'a>>, Refusal> {
        let Some(other) = self.respondents.get(&reply.other) else { return Ok(None) };
        // A node that has not heard of the dispute yet must not let the site think that it has done its part.
        let edges =
            self.respondents[&own].edges.clone().zip(other.edges.clone()).ok_or(Refusal::WrongRound)?;
        Ok(self.differ(own, reply.other).then(|| Matter::Disclosure {
            reply,
            edges: edges.into(),
            other: self.member(reply.other).membership.clone().into(),
            layout: self.layout.clone(),
        }))
    }
}

impl Examination<'_> {
    /// The entry to propose. Evidence that is too long for an audit line is refused, and counts as silence.
    pub fn run(&self) -> Result<Command, Refusal> {
        let finding = match &self.matter {
            Matter::Answer { full, words, commitments } => self.judge_answer(full, words, commitments)?,
            Matter::Edges(edges) => Finding::Edges(self.signed_by_sender(edges)?),
            Matter::Disclosure { reply, edges, other, layout } => {
                self.judge_disclosure(reply, edges, other, layout)?
            }
        };
        if let Finding::Guilty(convictions) = &finding {
            require(convictions.iter().all(Conviction::fits_a_line), Refusal::WrongSize)?;
        }
        Ok(Command::Examined { study: self.question.study, round: self.question.round, finding })
    }

    /// A site can send a refused reply again and again. So every refusal comes before the slow proof, which ends in a finding.
    fn judge_answer(
        &self,
        full: &FullAnswer,
        words: &Digest,
        commitments: &Digest,
    ) -> Result<Finding, Refusal> {
        let answer = full.answer.verify(&self.sender.body.key).map_err(|_| Refusal::BadSignature)?;
        let uploaded = self.question.words_in(answer.statement.layout(), &full.slice, words);
        let is_its_upload =
            uploaded.as_ref() == Some(&answer.words) && Digest::of(&answer.commitments) == *commitments;
        require(is_its_upload, Refusal::HashMismatch)?;
        let edges = self.signed_by_sender(&full.edges)?;
        let stated = answer.case().stated_edges(&answer.proof).ok_or(Refusal::Malformed)?;
        require(stated.iter().eq(edges.body.points.iter().map(|(_, point)| point)), Refusal::Malformed)?;
        if answer.judge().ok_or(Refusal::WrongContext)?.edges().is_some() {
            return Ok(Finding::Answered(edges));
        }
        let offence = Offence::FalseAnswer(full.answer.clone().into());
        Ok(Finding::Guilty(vec![self.conviction(&self.sender, offence)]))
    }

    /// The two points differ, so a true disclosure convicts at least one end.
    fn judge_disclosure(
        &self,
        reply: &EdgeDisclosure,
        [own, theirs]: &[Arc<Signed<Edges>>; 2],
        other: &Signed<Membership>,
        layout: &Layout,
    ) -> Result<Finding, Refusal> {
        let mut convictions = Vec::new();
        for (member, edges, opposite, by_signer) in
            [(&self.sender, own, theirs, true), (other, theirs, own, false)]
        {
            let evidence = FalseEdge {
                edges: Signed::clone(edges),
                other: opposite.body.own.ring_index,
                layout: layout.clone(),
                disclosure: reply.disclosure,
                by_signer,
            };
            if evidence.is_shown() {
                convictions.push(self.conviction(member, Offence::FalseEdge(evidence.into())));
            }
        }
        require(!convictions.is_empty(), Refusal::Malformed).map(|()| Finding::Guilty(convictions))
    }

    fn signed_by_sender(&self, edges: &Signed<Edges>) -> Result<Signed<Edges>, Refusal> {
        edges.verify(&self.sender.body.key).map(|_| edges.clone()).map_err(|_| Refusal::BadSignature)
    }

    fn conviction(&self, member: &Signed<Membership>, offence: Offence) -> Conviction {
        Conviction { round: self.question.round, membership: member.clone(), offence }
    }
}
