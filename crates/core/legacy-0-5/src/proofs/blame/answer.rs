//! A site's proof that one row of its masked words holds the integers that it committed to.
//!
//! Over the integers, the words less the masks and the values are `2^k` times some small carries. Anyone can form a
//! commitment `K` to those from the site's edges, and the site proves that their norm is small. Any other difference,
//! divided by `2^k` in the field, is huge. That holds whether or not the values fit their words, so every row can be asked about.

use std::collections::BTreeSet;

use super::edge::{Edge, OpenedMasks};
use super::{NotEvidence, Question};

use crate::proofs::equations::Equations;
use crate::proofs::group::{
    Blinder, ITEM_BYTES, Point, Scalar, decode_points, inverse_power_of_two, public_row,
};
use crate::proofs::hash::Label;

use crate::proofs::noise_signs::NoiseSigns;
use crate::proofs::norm::{self, Claim, Shape};

use crate::proofs::side::Side;
use crate::proofs::statement::{MAX_LIMIT, Statement};
use crate::proofs::transcript::Reader;

/// The public facts about one site's row. An answer begins with their digest, so it is evidence about no others.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    pub statement: &'a Statement,
    pub ring_index: u32,
    /// All the commitments of the site's verified upload.
    pub commitments: &'a [u8],
    /// The row's masked words. A node must match them against the root that the site's upload signed.
    pub words: &'a [u64],
    pub opened: OpenedMasks,
    /// The site's neighbours that the seal counts. A site must take them from a seal that it has checked.
    pub counted_neighbours: &'a BTreeSet<u32>,
}

/// An answer that has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Judged {
    edges: Option<Vec<Edge>>,
}

impl Question {
    /// For a node or an auditor, who must have checked that the site signed `answer`.
    pub fn judge(&self, case: &Case, answer: &[u8]) -> Result<Judged, NotEvidence> {
        if !self.fits(case) || !answer.starts_with(&self.digest(case)) {
            return Err(NotEvidence);
        }
        let known = self.known_part(case).ok_or(NotEvidence)?;
        Ok(Judged { edges: self.proven_edges(case, known, answer) })
    }

    /// The exact length of the answer of a site with this statement and so many counted neighbours.
    pub fn answer_bytes(&self, statement: &Statement, counted_neighbours: usize) -> usize {
        ITEM_BYTES * (1 + counted_neighbours) + self.shape(statement, counted_neighbours).proof_bytes()
    }

    /// What every answer about these facts begins with.
    pub fn digest(&self, case: &Case) -> [u8; 32] {
        let words = Vec::from_iter(case.words.iter().flat_map(|&word| self.row.signed(word).to_le_bytes()));
        let neighbours = Vec::from_iter(case.counted_neighbours.iter().flat_map(|other| other.to_le_bytes()));
        Label::Case.digest(&[
            &case.statement.digest(),
            &self.context,
            &case.ring_index.to_le_bytes(),
            &(self.row.index as u32).to_le_bytes(),
            &self.commitments(case),
            &words,
            &case.opened.0,
            &neighbours,
            self.side.map(|side| side as u8).as_slice(),
        ])
    }

    /// The answer's edges, if its proof holds.
    fn proven_edges(&self, case: &Case, known: Point, answer: &[u8]) -> Option<Vec<Edge>> {
        let (own, neighbours) = (case.ring_index, case.counted_neighbours);
        let (head, proof) = answer.split_at_checked(ITEM_BYTES * (1 + neighbours.len()))?;
        let encoded = &head[ITEM_BYTES..];
        let signed = |(&other, edge): (&u32, Point)| if own < other { edge } else { -edge };
        let hidden: Point = neighbours.iter().zip(decode_points(encoded)?).map(signed).sum();
        let claim = Claim {
            rows: &[(known - hidden) * inverse_power_of_two(self.row.word_bits)],
            weights: &[1],
            limit: Point::mul_base(&self.limit(case.statement, neighbours.len()).into()),
        };
        let (mut reader, mut equations) =
            (Reader::new(Label::CarryProof.hasher(&[head]), proof), Equations::new(&[answer]));
        norm::verify(&self.shape(case.statement, neighbours.len()), &claim, &mut reader, &mut equations)
            .ok()?;
        reader.finish().ok()?;
        Equations::all_hold([&equations]).then(|| encoded.as_chunks().0.to_vec())
    }

    /// `<q, G> - O - C_r`.
    fn known_part(&self, case: &Case) -> Option<Point> {
        let commitments = self.commitments(case);
        let (points, offset) = commitments.split_at(commitments.len().min(2 * ITEM_BYTES));
        let mut points = decode_points(&[&case.opened.0[..], points].concat())?;
        if let [_, _, noise] = &mut points[..] {
            *noise = NoiseSigns { context: self.context, ring_index: case.ring_index }
                .apply(self.row.index, *noise);
            if self.side == Some(Side::Minus) {
                let offset = Scalar::from_canonical_bytes(offset.try_into().ok()?).into_option()?;
                *noise = -(*noise + Blinder::H.times(&offset));
            }
        }
        let taken: Point = points.iter().sum();
        Some(public_row(&Vec::from_iter(case.words.iter().map(|&word| self.row.signed(word)))) - taken)
    }

    fn fits(&self, case: &Case) -> bool {
        *case.statement.layout() == self.layout
            && case.commitments.len() == case.statement.commitment_bytes()
            && case.statement.noise_limit().is_some() == self.side.is_some()
            && case.words.len() == self.row.len
            && !case.counted_neighbours.contains(&case.ring_index)
    }

    /// The row's commitment, and with noise also the noise's commitment and the offset.
    fn commitments(&self, case: &Case) -> Vec<u8> {
        let all = case.commitments.chunks(ITEM_BYTES);
        all.skip(self.row.index).step_by(self.layout.row_count()).flatten().copied().collect()
    }

    /// The masks and the word add at most `(neighbours + 2) / 2` to each carry. The values add a vector whose norm is at most
    /// `wraps`, or is below a half if that is 0. It follows from the public bound, so it tells nothing of the site's class.
    fn limit(&self, statement: &Statement, neighbours: usize) -> u128 {
        let wraps =
            (statement.weighted_bound(&self.row) / u128::from(self.row.weight)) >> (self.row.word_bits - 1);
        (self.row.len as u128 * (neighbours as u128 + 2).pow(2) + 2 * wraps.pow(2)).min(MAX_LIMIT)
    }

    /// The blinding base is `J`, so a false row blinding, which leaves a multiple of `H` in `K`, cannot be hidden.
    fn shape(&self, statement: &Statement, neighbours: usize) -> Shape {
        Shape::new(Blinder::J, self.layout.columns(), 1, self.limit(statement, neighbours))
    }
}

impl Judged {
    /// The edges of a true answer, one for each counted neighbour. A false answer has none, and convicts its signer.
    pub fn edges(&self) -> Option<&[Edge]> {
        self.edges.as_deref()
    }
}
