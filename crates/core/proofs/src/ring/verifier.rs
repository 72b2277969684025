//! A node's check of an upload, which an auditor can repeat. It uses no randomness, no floats and no vector kernel.

use std::ops::Range;

use crate::parts::norm::{self, Claim};
use crate::parts::{Equations, ITEM_BYTES, Label, Point, Reader, Scalar, Share, TESTS, decode_points};
use crate::{self as proofs, FalseProof};

use crate::bands::{COLUMNS, LANES, LINES, Layout, STEPS};
use crate::ring::folds::{ARITY, later_folds};
use crate::ring::key::{Key, mixture_limit};
use crate::ring::opening::{self, Terms};
use crate::ring::relations::Public;
use crate::ring::statement::Statement;
use crate::verifier::RingCommitments;

/// What a node must check of one site's upload. The masked words are not needed.
#[derive(Clone, Copy, Debug)]
pub struct Upload<'a> {
    pub statement: &'a Statement,
    /// The digest to which the round's masks are bound.
    pub context: [u8; 32],
    pub ring_index: u32,
    pub commitments: &'a [u8],
    pub proof: &'a [u8],
}

impl Upload<'_> {
    pub fn verify(&self) -> Result<RingCommitments, FalseProof> {
        let digest = *self.hasher().update(self.proof).finalize().as_bytes();
        Equations::settle(&[digest], |_, equations| self.read(equations)).remove(0)
    }

    /// Takes the commitments to some bands and some rows of the rest, **without** looking at the proof.
    pub fn verified_earlier_in(
        &self,
        bands: Range<usize>,
        rest: Range<usize>,
    ) -> Result<RingCommitments, FalseProof> {
        let (first_row, end) = (LANES * bands.start, LANES * bands.end);
        let rows = decode_points(&self.own_commitments()?[ITEM_BYTES * first_row..ITEM_BYTES * end]);
        let rest = self.rest().verified_earlier_in(rest)?;
        Ok(RingCommitments { first_row, rows: rows.ok_or(FalseProof::Malformed)?, rest })
    }

    /// The hash of all that the proof is about.
    pub(crate) fn hasher(&self) -> blake3::Hasher {
        Label::RingProof.hasher(&[
            &self.statement.digest(),
            &self.context,
            &self.ring_index.to_le_bytes(),
            self.commitments,
        ])
    }

    /// What it returns counts only if the equations hold.
    pub fn read(&self, equations: &mut Equations) -> Result<RingCommitments, FalseProof> {
        if self.proof.len() != self.statement.proof_bytes() {
            return Err(FalseProof::Malformed);
        }
        let (rows, share) = self.points()?;
        let (rest_proof, proof) = self.proof.split_at(self.statement.rest().proof_bytes());
        let rest = proofs::Upload { proof: rest_proof, ..self.rest() }.read(Some(&share), equations)?;
        let mut reader = Reader::new(self.hasher().update(rest_proof).clone(), proof);
        read_proof(self.statement.layout(), &self.context, &rows, share.commitment, &mut reader, equations)?;
        reader.finish()?;
        Ok(RingCommitments { first_row: 0, rows, rest })
    }

    /// The commitments to the rows, and to their share of the limit.
    fn points(&self) -> Result<(Vec<Point>, Share), FalseProof> {
        let bytes = self.own_commitments()?;
        let mut rows = decode_points(bytes).ok_or(FalseProof::Malformed)?;
        let commitment = rows.pop().ok_or(FalseProof::Malformed)?;
        Ok((rows, Share { commitment, digest: share_digest(self.statement, bytes) }))
    }

    /// The commitments must have their length.
    fn rest(&self) -> proofs::Upload<'_> {
        let Self { statement, context, ring_index, .. } = *self;
        let commitments = &self.commitments[..statement.rest().commitment_bytes()];
        proofs::Upload {
            statement: statement.rest(),
            context,
            ring_index,
            pledge: None,
            commitments,
            proof: &[],
        }
    }

    /// Those that follow the rest's.
    fn own_commitments(&self) -> Result<&[u8], FalseProof> {
        if self.commitments.len() != self.statement.commitment_bytes() {
            return Err(FalseProof::Malformed);
        }
        Ok(&self.commitments[self.statement.rest().commitment_bytes()..])
    }
}

/// What ties the proof of the rest to the commitments to the rows and the share.
pub(crate) fn share_digest(statement: &Statement, commitments: &[u8]) -> [u8; 32] {
    Label::RingProof.digest(&[&statement.digest(), commitments])
}

/// Reads the proof that `share` commits to the weighted squares of `rows`. The steps are those of the specification.
fn read_proof(
    layout: &Layout,
    context: &[u8; 32],
    rows: &[Point],
    share: Point,
    reader: &mut Reader,
    equations: &mut Equations,
) -> Result<(), FalseProof> {
    // Step 1 claims the squares.
    let [squares] = reader.point_array()?;
    let mut public = Public { lambda: reader.challenges.scalar(), ..Public::default() };
    let mut products = reader.points(1)?;
    public.folds.push(reader.challenges.words(LINES));

    // Step 2 projects.
    public.line_tests = reader.challenges.words(LINES * layout.blocks());
    let pad = reader.points(TESTS)?;
    public.column_tests = reader.challenges.words(COLUMNS * layout.bands());
    public.w = reader.integers(TESTS * TESTS, layout.projection_shape().entry_bytes)?;
    (public.alpha, public.beta) = (reader.challenges.words(TESTS), reader.challenges.words(TESTS));
    let u = reader.points(layout.column_vectors())?;

    // Step 3 folds.
    let mut read_folds = |reader: &mut Reader, count: usize| {
        (0..count).try_for_each(|_| {
            products.extend(reader.points(1)?);
            public.folds.push(reader.challenges.words(ARITY));
            Ok(())
        })
    };
    let [along, across] = later_folds(layout);
    read_folds(reader, along)?;
    let y = reader.points(layout.column_vectors())?;
    read_folds(reader, across)?;

    // Step 4 mixes.
    public.draw_mixers(layout, &mut reader.challenges);
    let (mixture, [quotient]) = (reader.points(layout.blocks())?, reader.point_array()?);
    let limit = Point::mul_base(&mixture_limit(layout).into());
    let claim = Claim { rows: &mixture, weights: &vec![1; mixture.len()], limit };
    norm::verify(&layout.mixture_shape(), &claim, reader, equations)?;
    let claim =
        Claim { rows: &[], weights: &[], limit: Point::mul_base(&layout.most_squares().into()) - squares };
    norm::verify(&layout.squares_shape(), &claim, reader, equations)?;

    // Step 5 opens.
    let equation = public.equation(layout, &Key::new(layout, context), &mut reader.challenges);
    let terms = |factors: &[Scalar], points: &[Point]| {
        Terms::from_iter(factors.iter().copied().zip(points.iter().copied()))
    };
    let mut vectors =
        Vec::from_iter(products.iter().chain(&y).chain(&u).map(|&point| vec![(Scalar::ONE, point)]));
    vectors.extend(mixture.chunks(STEPS).map(|steps| terms(&equation.steps, steps)));
    vectors.push(terms(&equation.hashes, &[rows, &[quotient]].concat()));
    vectors.push(public.alpha.iter().copied().map(Scalar::from).zip(pad).collect());
    vectors.push(terms(&equation.last_fold, &y));
    let target = share + public.lambda * squares + Point::mul_base(&equation.constant);
    opening::verify(&equation.forms, vectors, target, reader, equations)
}
