//! The heavy computation of an inquest: commit to one row of each mask, and prove that the row holds what was committed.

use std::collections::BTreeSet;
use std::fmt;

use rand::CryptoRng;
use wardround_identity::SigningKey;
use wardround_proofs::{Edge, NoAnswer, Question, Seeds};
use wardround_protocol::{EdgeDisclosure, FullAnswer, Reply, SiteQuestion, Slice};
use wardround_secagg::{End, Secrets, mask_words};

use crate::Misbehaviour;
use crate::body::masks_of;
use crate::kept::Kept;

/// A question that has been checked and recorded, so that it can be replied to on any thread.
pub struct ReplyJob {
    pub(super) asked: SiteQuestion,
    pub(super) secrets: Secrets,
    pub(super) key: SigningKey,
    pub(super) task: Task,
}

pub(super) enum Task {
    /// With the upload, unless the site has lost it.
    Answer(Option<Box<Kept>>),
    /// `other` has signed `theirs` for their edge, and owns its key.
    Disclose { other: End, theirs: Edge },
}

/// What a site sends to an inquest.
#[derive(Clone, Debug)]
pub struct Replied {
    pub reply: Reply,
    /// Why the reply has only the site's edges. A false answer would convict the site, while none only suspends it.
    pub no_answer: Option<NoAnswer>,
}

impl ReplyJob {
    pub fn round(&self) -> u64 {
        self.asked.placement.context.round
    }

    /// The ring index of the other end, if the reply is the disclosure of an edge.
    pub fn disputed_with(&self) -> Option<u32> {
        if let Task::Disclose { other, .. } = self.task { Some(other.ring_index.0) } else { None }
    }

    pub fn run(self, rng: &mut impl CryptoRng) -> Result<Replied, Misbehaviour> {
        let question = self.asked.question().in_layout(self.asked.statement.layout());
        let question = question.ok_or(Misbehaviour::NoSuchRow)?;
        let seeds = masks_of(&self.asked.placement, &self.secrets)
            .map_err(|invalid| Misbehaviour::InvalidMaskKey { ring_index: invalid.ring_index })?
            .seeds()
            .on(self.asked.question().side);
        let upload = match &self.task {
            Task::Answer(upload) => upload.as_ref().ok_or(NoAnswer::OtherUpload),
            Task::Disclose { other, theirs } => {
                let reply = self.disclose(&question, &seeds, *other, theirs)?;
                return Ok(Replied { reply, no_answer: None });
            }
        };
        Ok(match upload.and_then(|upload| self.answer(&question, &seeds, upload, rng)) {
            Ok(reply) => Replied { reply, no_answer: None },
            Err(why) => {
                let neighbours = self.asked.counted_neighbours().map(|other| other.ring_index.0).collect();
                let edges = self.asked.edges(edges_with(&question, &seeds, &neighbours));
                Replied { reply: Reply::Edges(self.key.sign(edges)), no_answer: Some(why) }
            }
        })
    }

    /// The answer has been verified before it is signed.
    fn answer(
        &self,
        question: &Question,
        seeds: &Seeds,
        upload: &Kept,
        rng: &mut impl CryptoRng,
    ) -> Result<Reply, NoAnswer> {
        let (layout, hash) = (self.asked.statement.layout(), upload.trailer.signed.body.words);
        let slice = Slice::cut(&upload.words, self.asked.question().bytes_in(layout))
            .map_err(|_| NoAnswer::OtherUpload)?;
        let words = self.asked.question().words_in(layout, &slice, &hash).ok_or(NoAnswer::OtherUpload)?;
        let mut answer = self.asked.answer_without_proof(words, upload.trailer.commitments.clone());
        let proven = question.answer(&answer.case(), seeds, &mask_words, rng)?;
        answer.proof = proven.bytes.into();
        let (answer, edges) = (self.key.sign(answer), self.key.sign(self.asked.edges(proven.edges)));
        Ok(Reply::Answer(Box::new(FullAnswer { answer, edges, slice })))
    }

    /// Honest ends always agree, so no seed between two of them is ever disclosed.
    fn disclose(
        &self,
        question: &Question,
        seeds: &Seeds,
        other: End,
        theirs: &Edge,
    ) -> Result<Reply, Misbehaviour> {
        let is_disputed = edges_with(question, seeds, &[other.ring_index.0].into()) != [*theirs];
        let question = self.asked.question();
        let disclosure = (is_disputed
            .then(|| self.secrets.open_edge(question.context.as_bytes(), &other.key)))
        .flatten()
        .ok_or(Misbehaviour::FalseDispute { ring_index: other.ring_index })?;
        Ok(Reply::Disclosure(EdgeDisclosure { question, other: other.ring_index, disclosure }))
    }
}

impl fmt::Debug for ReplyJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ReplyJob(round {}, redacted)", self.round())
    }
}

fn edges_with(question: &Question, seeds: &Seeds, neighbours: &BTreeSet<u32>) -> Vec<Edge> {
    question
        .edges(seeds, neighbours, &mask_words)
        .expect("the seeds are of this context and these neighbours")
}
