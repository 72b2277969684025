//! The heavy computation of an inquest: project the masks, commit to them, and prove the update small.

use std::fmt;

use rand::CryptoRng;
use wardround_identity::{Digest, SigningKey};
use wardround_protocol::{Answer, AnsweredEdge, EdgeOpening, InquestProof, Question};
use wardround_secagg::inquest::{Claim, Edge, Smallness};
use wardround_secagg::{End, InvalidMaskKey, Secrets};

use super::Misbehaviour;

/// A proof request that has been checked and recorded, so that it can be answered on any thread.
pub struct ProofJob {
    pub(super) question: Question,
    pub(super) own: End,
    pub(super) secrets: Secrets,
    pub(super) key: SigningKey,
    pub(super) task: Task,
}

pub(super) enum Task {
    /// The claim's residue was checked against the upload.
    Answer { claim: Box<Claim>, counted: Vec<End> },
    /// `other` has signed `theirs`, and owns its key.
    Open { other: End, theirs: Digest },
}

/// Why a site says nothing. A proof that fails would convict it, while silence only suspends it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoProof {
    #[error("the coordinator broke the protocol: {0}; tell the alliance")]
    Misbehaved(#[from] Misbehaviour),
    #[error(
        "what the coordinator says of the upload is not within its bounds; ask the operator to reinstate the site"
    )]
    OutOfBounds,
}

impl ProofJob {
    pub fn round(&self) -> u64 {
        self.question.round
    }

    pub fn run(self, rng: &mut impl CryptoRng) -> Result<InquestProof, NoProof> {
        match &self.task {
            Task::Answer { claim, counted } => self.answer(**claim, counted, rng),
            Task::Open { other, theirs } => Ok(self.open(*other, *theirs)?),
        }
    }

    fn answer(
        &self,
        claim: Claim,
        counted: &[End],
        rng: &mut impl CryptoRng,
    ) -> Result<InquestProof, NoProof> {
        let (question, own) = (self.question, self.own);
        let edges: Vec<_> = counted.iter().map(|&other| self.edge(other)).collect::<Result<_, _>>()?;
        let proof = Smallness::prove(question.binding(own).as_bytes(), &claim, &edges, rng)
            .ok_or(NoProof::OutOfBounds)?;
        let attest = |(&other, edge): (&End, &Edge)| {
            let commitments = edge.commitments();
            let signature = self.key.sign(question.edge_claim(own, other, &commitments)).signature;
            AnsweredEdge { other, commitments, signature }
        };
        let edges = counted.iter().zip(&edges).map(attest).collect();
        Ok(InquestProof::Answer(Box::new(self.key.sign(Answer { question, own, claim, edges, proof }))))
    }

    /// Honest ends always agree, so no mask between two of them is ever opened.
    fn open(&self, other: End, theirs: Digest) -> Result<InquestProof, Misbehaviour> {
        let own = self.question.edge_claim(self.own, other, &self.edge(other)?.commitments());
        let disclosure = (own.commitments != theirs)
            .then(|| self.secrets.open_edge(self.question.context.as_bytes(), &other.key))
            .flatten()
            .ok_or(Misbehaviour::FalseDispute { ring_index: other.ring_index })?;
        Ok(InquestProof::Opening(EdgeOpening {
            study: self.question.study,
            round: self.round(),
            other: other.ring_index,
            disclosure,
        }))
    }

    fn edge(&self, other: End) -> Result<Edge, Misbehaviour> {
        let question = &self.question;
        self.secrets
            .edge(question.context.as_bytes(), &question.probe(), self.own.ring_index, other)
            .map_err(invalid)
    }
}

impl fmt::Debug for ProofJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ProofJob(round {}, redacted)", self.round())
    }
}

fn invalid(InvalidMaskKey { ring_index }: InvalidMaskKey) -> Misbehaviour {
    Misbehaviour::InvalidMaskKey { ring_index }
}
