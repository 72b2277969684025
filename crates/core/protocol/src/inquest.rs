//! What is asked and answered in an inquest. `docs/inquest.md` is the specification.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, PublicKey, Signature, Signed, Statement};
use wardround_secagg::inquest::{
    Challenge, Claim, Commitments, Edge, Probe, Projection, Projector, Scope, Shape, Smallness,
};
use wardround_secagg::{Disclosure, End, RingIndex};

use crate::{Committee, Endorsement, Placement, SealSummary};

/// Why a round's sites must answer for their uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InquestCause {
    /// The round aborted on a sum that honest sites cannot make.
    Garbage,
    /// The size histograms moved a bound far, or had the round repeated. Honest updates can do that, and so can forged size histograms.
    SizeChange,
    /// The round was saved, and drawn by lot or asked for by an operator.
    SpotCheck,
    /// The round was saved with a sum that is within the sites' bounds, but larger than their size reports allow.
    Understated,
}

/// The inquests that concern one site, as of the site events that bring it.
///
/// A site keeps a round's secrets until a list of pending proofs from after that round leaves it out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PendingProofs {
    /// Names what the site is asked to do. It is the default if there is nothing to say.
    pub digest: Digest,
    pub rounds: Vec<u64>,
    /// A request for each round in which there is something to do. They are left out if the site's poll had this
    /// digest.
    pub proof_requests: Vec<ProofRequest>,
}

/// An inquest's question to one site. It repeats all that the site once heard of the round, so that a site need keep
/// only a few hashes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProofRequest {
    pub placement: Placement,
    pub committee: Arc<Committee>,
    pub seal: Arc<SealSummary>,
    pub endorsement: Arc<Endorsement>,
    pub challenge: Challenge,
    pub scope: Scope,
    pub residue: Projection,
    /// False once the log has the site's answer.
    pub wants_answer: bool,
    /// What neighbours signed that differs from what this site did, by their ring indices.
    pub disputes: Vec<(RingIndex, Attestation)>,
}

/// What all the sites of one inquest are asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub study: Digest,
    pub round: u64,
    pub context: Digest,
    pub challenge: Challenge,
    pub shape: Shape,
    pub scope: Scope,
}

/// A site's word on the projection of the mask that it shares with one neighbour.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EdgeClaim {
    pub question: Question,
    pub own: End,
    pub other: End,
    pub commitments: Digest,
}

/// A signed [`EdgeClaim`], less what its reader knows already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub commitments: Digest,
    pub signature: Signature,
}

/// What a site sends to an inquest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InquestProof {
    Answer(Box<Signed<Answer>>),
    Opening(EdgeOpening),
}

/// A site's word that its upload hid nothing large and no forged size histogram. It can be checked without anything else.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub question: Question,
    pub own: End,
    pub claim: Claim,
    /// One for each counted neighbour, by ring index.
    pub edges: Vec<AnsweredEdge>,
    pub proof: Smallness,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AnsweredEdge {
    pub other: End,
    pub commitments: Commitments,
    /// The signature of the [`EdgeClaim`].
    pub signature: Signature,
}

/// Makes one disputed mask public, so that anyone can see which end lied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EdgeOpening {
    pub study: Digest,
    pub round: u64,
    pub other: RingIndex,
    pub disclosure: Disclosure,
}

/// A signed claim, with the opening that shows it to be false.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FalseEdge {
    pub claim: Signed<EdgeClaim>,
    pub disclosure: Disclosure,
    /// Whether the claim's signer opened the edge, and not the other end.
    pub by_signer: bool,
}

impl InquestCause {
    /// Whether honest sites alone can have brought the inquest about.
    pub fn may_be_harmless(self) -> bool {
        matches!(self, Self::SizeChange | Self::SpotCheck)
    }
}

impl InquestProof {
    pub fn study(&self) -> Digest {
        match self {
            Self::Answer(answer) => answer.body.question.study,
            Self::Opening(opening) => opening.study,
        }
    }

    pub fn round(&self) -> u64 {
        match self {
            Self::Answer(answer) => answer.body.question.round,
            Self::Opening(opening) => opening.round,
        }
    }
}

impl Question {
    pub fn probe(&self) -> Probe {
        Projector::new(&self.challenge, self.shape).probe(self.scope)
    }

    /// What one site's [`Smallness`] proof is bound to.
    pub fn binding(&self, site: End) -> Digest {
        Digest::of_value("wardround answer binding v1", &(self, site))
    }

    pub fn edge_claim(&self, own: End, other: End, commitments: &Commitments) -> EdgeClaim {
        EdgeClaim { question: *self, own, other, commitments: digest_of(commitments) }
    }

    /// What both ends should have signed, if `ends.0` has truly opened their edge.
    pub fn true_edge(&self, ends: (End, End), disclosure: &Disclosure) -> Option<Digest> {
        let edge = Edge::opened(self.context.as_bytes(), &self.probe(), ends, disclosure)?;
        Some(digest_of(&edge.commitments()))
    }
}

impl Attestation {
    pub fn signed(&self, question: Question, own: End, other: End) -> Signed<EdgeClaim> {
        Signed {
            body: EdgeClaim { question, own, other, commitments: self.commitments },
            signature: self.signature,
        }
    }
}

impl Answer {
    /// Whether `signer` signed each edge, and the proof holds. It takes some tens of milliseconds.
    pub fn holds(&self, signer: &PublicKey) -> bool {
        let is_signed = |edge: &AnsweredEdge| {
            edge.attestation().signed(self.question, self.own, edge.other).verify(signer).is_ok()
        };
        let edges = self.edges.iter().map(|edge| (&edge.commitments, self.own < edge.other));
        self.edges.iter().all(is_signed)
            && self.proof.holds(self.question.binding(self.own).as_bytes(), &self.claim, edges)
    }
}

impl AnsweredEdge {
    pub fn attestation(&self) -> Attestation {
        Attestation { commitments: digest_of(&self.commitments), signature: self.signature }
    }
}

impl FalseEdge {
    /// Whether the claim is not what the opened mask gives. It expands that mask.
    pub fn is_shown(&self) -> bool {
        let EdgeClaim { question, own, other, commitments } = self.claim.body;
        let ends = if self.by_signer { (own, other) } else { (other, own) };
        question.shape.is_plausible()
            && question.true_edge(ends, &self.disclosure).is_some_and(|truth| truth != commitments)
    }
}

impl Statement for EdgeClaim {
    const DOMAIN: &'static str = "wardround edge v1";
}

impl Statement for Answer {
    const DOMAIN: &'static str = "wardround answer v1";
}

fn digest_of(commitments: &Commitments) -> Digest {
    Digest::of_value("wardround commitments v1", commitments)
}
