//! What is asked and answered in an inquest, which follows a sum that does not open its commitments. `spec/proofs.md` is the
//! specification.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_encoding::width_of;
use wardround_identity::{Digest, Signed, Statement};
use wardround_proofs::{self as proofs, Edge, Judged, Layout, OpenedMasks, Row};
use wardround_secagg::{Disclosure, End, RingIndex, Side, SideKey, mask_words};

use crate::upload_format::{words_in_row, words_of};
use crate::{Committee, Endorsement, Placed, Placement, SealSummary, Slice};

/// The inquests that concern one site, as of the site events that bring it.
///
/// A site keeps a round's secrets until a list from after that round leaves it out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PendingQuestions {
    /// Names what the site is asked to do. It is the default if there is nothing to say.
    pub digest: Digest,
    pub rounds: Vec<u64>,
    /// Those of the rounds for which the log lacks the site's answer, so that it must keep its upload.
    pub unanswered: Vec<u64>,
    /// One for each round in which there is something to do. They are left out if the site's poll had this digest.
    pub questions: Vec<SiteQuestion>,
}

/// An inquest's question to one site. It repeats all that the site once heard of the round, so that a site need keep
/// only a few hashes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteQuestion {
    pub placement: Placement,
    pub committee: Arc<Committee>,
    pub seal: Arc<SealSummary>,
    pub endorsement: Arc<Endorsement>,
    /// With differential privacy, it shows which side the seal has hidden.
    pub side_key: Option<SideKey>,
    /// What the site's upload proved.
    pub statement: proofs::Statement,
    pub row: u32,
    pub opened: OpenedMasks,
    /// False once the log has the site's answer.
    pub wants_answer: bool,
    /// The edges of one neighbour, whose edge with this site differs from the site's own.
    pub dispute: Option<Arc<Signed<Edges>>>,
}

/// The row that all the sites of one inquest are asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub study: Digest,
    pub round: u64,
    pub context: Digest,
    /// The digest of the layout of the round's uploads.
    pub layout: [u8; 32],
    pub row: u32,
    /// With differential privacy, the side of that row which was opened.
    pub side: Option<Side>,
}

/// What a site sends to an inquest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Answer(Box<FullAnswer>),
    /// From a site that cannot answer. Its edges still keep a neighbour from hiding an error behind it.
    Edges(Signed<Edges>),
    Disclosure(EdgeDisclosure),
}

/// An answer, with what ties it to the site's upload and to its neighbours' answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FullAnswer {
    pub answer: Signed<Answer>,
    /// The edges that the answer's proof is about. They are signed apart, so that a neighbour can be shown them.
    pub edges: Signed<Edges>,
    /// Shows that the answer's words are those of the upload.
    pub slice: Slice,
}

/// A site's word that one row of its masked words holds what it committed to. It can be checked without anything else.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub question: Question,
    pub ring_index: RingIndex,
    pub statement: proofs::Statement,
    /// All the commitments of the upload.
    pub commitments: Bytes,
    /// The row's masked words.
    pub words: Vec<u64>,
    pub opened: OpenedMasks,
    pub counted_neighbours: BTreeSet<u32>,
    pub proof: Bytes,
}

/// A site's commitments to one row of each mask that it shares with a counted neighbour. They hide the masks, and two
/// honest ends sign the same point.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edges {
    pub question: Question,
    pub own: End,
    /// The other end of each edge with its point, by ascending ring index.
    pub points: Vec<(End, Edge)>,
}

/// Makes the seed of one disputed edge public, so that anyone can see which end lied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EdgeDisclosure {
    pub question: Question,
    pub other: RingIndex,
    pub disclosure: Disclosure,
}

/// Signed edges, with the disclosure that shows one of them to be false.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FalseEdge {
    pub edges: Signed<Edges>,
    /// The other end of the false edge.
    pub other: RingIndex,
    pub layout: Layout,
    pub disclosure: Disclosure,
    /// Whether the edges' signer made the disclosure, and not the other end.
    pub by_signer: bool,
}

impl SiteQuestion {
    pub fn question(&self) -> Question {
        let (context, layout) = (&self.placement.context, *self.statement.layout().digest());
        Question {
            study: context.study,
            round: context.round,
            context: context.digest(),
            layout,
            row: self.row,
            side: self.side_key.map(|key| key.side),
        }
    }

    /// The neighbours that the seal counts, by ascending ring index.
    pub fn counted_neighbours(&self) -> impl Iterator<Item = &Placed> {
        let mut neighbours = Vec::from_iter(&self.placement.neighbours);
        neighbours.retain(|other| self.seal.counted.get(other.ring_index) == Some(&true));
        neighbours.sort_by_key(|other| other.ring_index);
        neighbours.into_iter()
    }

    /// The facts of the site's answer, given the row's masked words and the upload's commitments.
    pub fn answer_without_proof(&self, words: Vec<u64>, commitments: Bytes) -> Answer {
        Answer {
            question: self.question(),
            ring_index: self.placement.own.ring_index,
            statement: self.statement.clone(),
            commitments,
            words,
            opened: self.opened,
            counted_neighbours: self.counted_neighbours().map(|other| other.ring_index.0).collect(),
            proof: Bytes::new(),
        }
    }

    /// What the site signs of its edges, given a point for each counted neighbour.
    pub fn edges(&self, points: Vec<Edge>) -> Edges {
        let points = self.counted_neighbours().map(Placed::end).zip(points).collect();
        Edges { question: self.question(), own: self.placement.own.end(), points }
    }
}

impl Reply {
    pub fn question(&self) -> &Question {
        match self {
            Self::Answer(full) => &full.answer.body.question,
            Self::Edges(edges) => &edges.body.question,
            Self::Disclosure(disclosure) => &disclosure.question,
        }
    }

    pub fn study(&self) -> Digest {
        self.question().study
    }

    pub fn round(&self) -> u64 {
        self.question().round
    }
}

impl Question {
    /// The question as the mathematics needs it. There is none unless `layout` is the one named, and has the row.
    pub fn in_layout(&self, layout: &Layout) -> Option<proofs::Question> {
        let question = proofs::Question::new(layout, *self.context.as_bytes(), self.row as usize);
        question.filter(|_| *layout.digest() == self.layout).map(|question| question.on(self.side))
    }

    /// Where the row lies in the body of each upload.
    ///
    /// # Panics
    /// If `layout` lacks the row.
    pub fn bytes_in(&self, layout: &Layout) -> Range<u64> {
        let bytes = |row: Row| width_of(&row).bytes(words_in_row(&row, self.side.is_some())) as u64;
        let start = layout.rows().take(self.row as usize).map(bytes).sum();
        start..start + bytes(layout.row(self.row as usize))
    }

    /// The row's words, if the slice shows them to be those of the upload with this hash.
    ///
    /// # Panics
    /// If `layout` lacks the row.
    pub fn words_in(&self, layout: &Layout, slice: &Slice, upload: &Digest) -> Option<Vec<u64>> {
        let row = layout.row(self.row as usize);
        let bytes = slice.open(upload, self.bytes_in(layout))?;
        let (first, mut values) = (self.side.map_or(0, |side| side.words(row.len).start), vec![0; row.len]);
        words_of(width_of(&row), words_in_row(&row, self.side.is_some()), &bytes)
            .read_signed(first, &mut values);
        Some(values.into_iter().map(|value| row.word(value)).collect())
    }
}

impl Answer {
    /// The facts that the answer is about.
    pub fn case(&self) -> proofs::Case<'_> {
        proofs::Case {
            statement: &self.statement,
            ring_index: self.ring_index.0,
            commitments: &self.commitments,
            words: &self.words,
            opened: self.opened,
            counted_neighbours: &self.counted_neighbours,
        }
    }

    /// Checks the proof, which takes up to a second. There is no result if it is about other facts than the answer's.
    pub fn judge(&self) -> Option<Judged> {
        self.question.in_layout(self.statement.layout())?.judge(&self.case(), &self.proof).ok()
    }

    pub fn is_false(&self) -> bool {
        self.judge().is_some_and(|judged| judged.edges().is_none())
    }
}

impl Edges {
    /// The edge with this neighbour: its other end, and its point.
    pub fn with(&self, other: RingIndex) -> Option<(End, Edge)> {
        let index = self.points.binary_search_by_key(&other, |(end, _)| end.ring_index).ok()?;
        Some(self.points[index])
    }
}

impl FalseEdge {
    /// Whether the signed point is not the one that the disclosed seed makes.
    pub fn is_shown(&self) -> bool {
        self.points().is_some_and(|(signed, truth)| signed != truth)
    }

    fn points(&self) -> Option<(Edge, Edge)> {
        let Edges { question, own, .. } = self.edges.body;
        let (other, signed) = self.edges.body.with(self.other)?;
        let ends = if self.by_signer { (own, other) } else { (other, own) };
        let seed = self.disclosure.edge_seed(question.context.as_bytes(), ends)?;
        Some((signed, question.in_layout(&self.layout)?.true_edge(&seed, &mask_words)))
    }
}

impl Statement for Edges {
    const DOMAIN: &'static str = "wardround edges v1";
}

impl Statement for Answer {
    const DOMAIN: &'static str = "wardround answer v2";
}
