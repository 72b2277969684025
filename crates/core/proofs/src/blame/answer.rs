//! A site's proof that one row of its masked words holds the integers that it committed to.
//!
//! Over the integers, the words less the masks and the values are `2^k` times some small carries. Anyone can form a
//! commitment `K` to those from the site's edges, and the site proves that their norm is small. Any other difference,
//! divided by `2^k` in the field, is huge.
//! An honest site's carries are small only if its values fit their words, so an inquest asks about no other row.

use std::collections::BTreeSet;

use rand::CryptoRng;
use zeroize::Zeroizing;

use super::edge::{Edge, OpenedMasks};
use super::{MaskWords, NotEvidence, Question};
use crate::commit::Engine;
use crate::equations::Equations;
use crate::group::{Blinder, ITEM_BYTES, Point, Scalar, decode_points, inverse_power_of_two, public_row};
use crate::hash::Label;
use crate::layout::Row;
use crate::noise_signs::NoiseSigns;
use crate::norm::{self, Claim, Shape, Witness};
use crate::seeds::{Seeds, derived};
use crate::side::Side;
use crate::statement::Statement;
use crate::transcript::{Reader, Writer};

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

/// A site's reply. It signs `bytes`, and its edges apart so that their other ends can be shown them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub bytes: Vec<u8>,
    /// One for each counted neighbour, in order. They are also in `bytes`.
    pub edges: Vec<Edge>,
}

/// Why a site does not answer. A false answer would convict it, while silence only suspends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoAnswer {
    /// It could answer if its values fit their words, but that would tell the coordinator that they do.
    #[error("the coordinator asks about narrow words, which no inquest examines; tell the alliance")]
    NarrowWords,
    #[error("the coordinator's account of the opened masks is false; tell the alliance")]
    FalseOpenedMasks,
    #[error("the site no longer has the seeds, words or commitments of that round")]
    OtherUpload,
    #[error("the site's masked words do not hold what it committed to; check this machine's memory and disk")]
    WordsDiffer,
}

/// An answer that has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Judged {
    edges: Option<Vec<Edge>>,
}

impl Question {
    /// For a site. It checks its own answer before returning it.
    pub fn answer(
        &self,
        case: &Case,
        seeds: &Seeds,
        mask_words: MaskWords,
        rng: &mut dyn CryptoRng,
    ) -> Result<Answer, NoAnswer> {
        if *case.statement.layout() == self.layout && !self.can_be_answered(case.statement) {
            return Err(NoAnswer::NarrowWords);
        }
        let answer = self.unchecked_answer(case, seeds, mask_words, rng)?;
        match self.judge(case, &answer.bytes) {
            Ok(judged) if judged.edges() == Some(&answer.edges) => Ok(answer),
            _ => Err(NoAnswer::WordsDiffer),
        }
    }

    /// Whether the words of this row hold all that the statement allows. That is public.
    pub fn can_be_answered(&self, statement: &Statement) -> bool {
        self.row.holds(statement.weighted_bound(&self.row))
    }

    /// For a node or an auditor, who must have checked that the site signed `answer`.
    pub fn judge(&self, case: &Case, answer: &[u8]) -> Result<Judged, NotEvidence> {
        if !self.fits(case) || !answer.starts_with(&self.digest(case)) {
            return Err(NotEvidence);
        }
        let known = self.known_part(case).ok_or(NotEvidence)?;
        Ok(Judged { edges: self.proven_edges(case, known, answer) })
    }

    /// The exact length of the answer of a site with so many counted neighbours.
    pub fn answer_bytes(&self, counted_neighbours: usize) -> usize {
        ITEM_BYTES * (1 + counted_neighbours) + self.shape(counted_neighbours).proof_bytes()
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

    /// The best answer that a cheat can make. An honest site must call [`Self::answer`], since a false one convicts it.
    pub fn unchecked_answer(
        &self,
        case: &Case,
        seeds: &Seeds,
        mask_words: MaskWords,
        rng: &mut dyn CryptoRng,
    ) -> Result<Answer, NoAnswer> {
        if !self.fits(case) || seeds.ring_index != case.ring_index {
            return Err(NoAnswer::OtherUpload);
        }
        let (engine, neighbours) = (Engine::fastest(), case.counted_neighbours);
        let opened = seeds.without_pairs(|other| neighbours.contains(other));
        if self.opened_masks(&opened, mask_words).ok_or(NoAnswer::OtherUpload)? != case.opened {
            return Err(NoAnswer::FalseOpenedMasks);
        }
        let edges = self.edges_with(engine, seeds, neighbours, mask_words).ok_or(NoAnswer::OtherUpload)?;

        let unopened = case.words.iter().zip(self.opened_row(&opened, mask_words));
        let unopened = unopened.map(|(&word, opened)| i128::from(self.row.signed(word)) - i128::from(opened));
        let (mut rests, mut blinding) = (Zeroizing::new(Vec::from_iter(unopened)), Scalar::ZERO);
        for mask in neighbours.iter().filter_map(|&other| seeds.pair(other)) {
            let edge_blinding = derived(Label::EdgeBlinding, mask.seed, self.row.index);
            let (sign, edge_blinding) = if mask.is_added { (1, edge_blinding) } else { (-1, -edge_blinding) };
            let words = self.mask_row(mask.seed, mask_words);
            rests.iter_mut().zip(words.iter()).for_each(|(rest, &word)| *rest -= sign * i128::from(word));
            blinding -= edge_blinding;
        }
        // Rounding to a multiple of 2^k takes off the site's value, which fits its word.
        let bits = self.row.word_bits;
        let carries = Zeroizing::new(Vec::from_iter(
            rests.iter().map(|rest| ((rest + (1 << (bits - 1))) >> bits) as i64),
        ));
        let mut squares = carries.iter().map(|carry| u128::from(carry.unsigned_abs()).pow(2));
        let unused = squares.try_fold(self.limit(neighbours.len()), u128::checked_sub);
        let witness = Witness {
            rows: &[Row { first_value: 0, weight: 1, ..self.row }],
            values: &*carries,
            bounds: &[],
            blindings: &[blinding * inverse_power_of_two(bits)],
            unused: unused.ok_or(NoAnswer::WordsDiffer)?,
            limit_blinding: Scalar::ZERO,
        };

        let mut bytes = Vec::from_iter(self.digest(case).into_iter().chain(edges.iter().flatten().copied()));
        let mut writer = Writer::new(Label::CarryProof.hasher(&[&bytes]));
        let prepared = norm::Prepared::new(engine, self.shape(neighbours.len()), rng);
        prepared.prove(&mut writer, &witness, rng).expect("a vector never stops");
        bytes.extend(writer.finish());
        Ok(Answer { bytes, edges })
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
            limit: Point::mul_base(&self.limit(neighbours.len()).into()),
        };
        let (mut reader, mut equations) =
            (Reader::new(Label::CarryProof.hasher(&[head]), proof), Equations::new(&[answer]));
        norm::verify(&self.shape(neighbours.len()), &claim, &mut reader, &mut equations).ok()?;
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
            && self.can_be_answered(case.statement)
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

    /// The masks and the word add at most `(neighbours + 2) / 2` to each carry.
    fn limit(&self, neighbours: usize) -> u128 {
        self.row.len as u128 * (neighbours as u128 + 2).pow(2)
    }

    /// The blinding base is `J`, so a false row blinding, which leaves a multiple of `H` in `K`, cannot be hidden.
    fn shape(&self, neighbours: usize) -> Shape {
        Shape::new(Blinder::J, self.layout.columns(), 1, self.limit(neighbours))
    }
}

impl Case<'_> {
    /// The edges that an answer names, whether or not it holds.
    pub fn stated_edges<'a>(&self, answer: &'a [u8]) -> Option<&'a [Edge]> {
        Some(answer.get(ITEM_BYTES..ITEM_BYTES * (1 + self.counted_neighbours.len()))?.as_chunks().0)
    }
}

impl Judged {
    /// The edges of a true answer, one for each counted neighbour. A false answer has none, and convicts its signer.
    pub fn edges(&self) -> Option<&[Edge]> {
        self.edges.as_deref()
    }
}
