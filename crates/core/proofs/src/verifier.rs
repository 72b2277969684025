//! A node's check of an upload, which an auditor can repeat. It uses no randomness, and never runs the vector kernel.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::equations::Equations;
use crate::group::{Blinder, ITEM_BYTES, Point, Scalar, decode_points};
use crate::hash::Label;
use crate::noise_signs::NoiseSigns;
use crate::norm::{self, Claim, Shape};
use crate::report;
use crate::share::Share;
use crate::statement::Statement;
use crate::transcript::{FalseProof, Reader};

/// What a node must check of one site's upload. The masked words are not needed.
#[derive(Clone, Copy, Debug)]
pub struct Upload<'a> {
    pub statement: &'a Statement,
    /// The digest to which the round's masks are bound.
    pub context: [u8; 32],
    pub ring_index: u32,
    /// With differential privacy, what the site's dealing signed. It must never be taken from the upload itself.
    pub pledge: Option<NoisePledge>,
    pub commitments: &'a [u8],
    pub proof: &'a [u8],
}

/// The digest of a site's commitments to its noise. The site signs it before the round's rotation is drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoisePledge([u8; 32]);

/// The commitments of an upload whose proof holds. Nothing else can be added to a [`Total`](crate::Total).
#[derive(Clone)]
pub struct Verified {
    pub(crate) statement: Statement,
    pub(crate) context: [u8; 32],
    pub(crate) ring_index: u32,
    /// A hash of all these fields.
    pub(crate) digest: [u8; 32],
    pub(crate) first_row: usize,
    /// For each row from that one on, the commitment to the update.
    pub(crate) rows: Vec<Point>,
    /// With noise, for the same rows: the commitment to the noise with its sign, and the offset of the minus side's blinding.
    pub(crate) noise: Vec<(Point, Scalar)>,
    /// If the layout has ring rows, this has all the commitments.
    pub(crate) ring: Option<Box<RingCommitments>>,
}

/// The commitments of an upload with ring rows.
#[derive(Clone, Debug)]
pub(crate) struct RingCommitments {
    pub first_row: usize,
    /// Those to the ring rows from that one on.
    pub rows: Vec<Point>,
    pub rest: Verified,
}

impl Upload<'_> {
    /// The hash of all that the update's proof is about.
    pub(crate) fn hasher(&self) -> blake3::Hasher {
        Label::UploadProof.hasher(&[
            &self.statement.digest(),
            &self.context,
            &self.ring_index.to_le_bytes(),
            self.commitments,
        ])
    }

    /// The hash with which the proof's transcript begins.
    pub(crate) fn proof_hasher(&self, share: Option<&Share>) -> blake3::Hasher {
        match share {
            None => self.hasher(),
            Some(share) => Label::SharedProof.hasher(&[self.hasher().finalize().as_bytes(), &share.digest]),
        }
    }

    /// Reads the proof, against the first part's limit less any share. This is **not** a check: what it returns counts
    /// only if the equations hold, together with those of the share's own proof.
    pub(crate) fn read(
        &self,
        share: Option<&Share>,
        equations: &mut Equations,
    ) -> Result<Verified, FalseProof> {
        let (statement, layout) = (self.statement, self.statement.layout());
        if self.proof.len() != statement.proof_bytes() {
            return Err(FalseProof::Malformed);
        }
        let points = self.points(0..layout.row_count())?;
        let (rows, noise_rows) = points.split_at(layout.row_count());
        let weights = Vec::from_iter(layout.rows().map(|row| row.weight));
        let public = |limit: u128| Point::mul_base(&limit.into());

        let pledge = statement.noise_limit().map(|_| {
            NoisePledge::of(statement, &self.commitments[ITEM_BYTES * rows.len()..ITEM_BYTES * points.len()])
        });
        if pledge != self.pledge {
            return Err(FalseProof::OtherNoise);
        }
        let (noise_proof, proof) = self.proof.split_at(statement.noise_proof_bytes());
        if let Some((pledge, limit)) = pledge.zip(statement.noise_limit()) {
            let mut reader = Reader::new(pledge.hasher(), noise_proof);
            let claim = Claim { rows: noise_rows, weights: &weights, limit: public(limit) };
            norm::verify(&statement.shape(0, limit), &claim, &mut reader, equations)?;
            reader.finish()?;
        }

        let mut reader = Reader::new(self.proof_hasher(share), proof);
        for (part, range) in layout.parts().iter().enumerate() {
            let largest = statement.largest_limit(part);
            let limit = match statement.class_limits().zip(layout.report_row()) {
                Some((limits, row)) if part == 0 => {
                    report::verify(limits, rows[row], &mut reader, equations)?
                }
                _ => public(largest),
            };
            let limit = share.filter(|_| part == 0).map_or(limit, |share| limit - share.commitment);
            let claim = Claim { rows: &rows[range.clone()], weights: &weights[range.clone()], limit };
            norm::verify(&statement.shape(part, largest), &claim, &mut reader, equations)?;
        }
        reader.finish()?;
        self.witness(0..layout.row_count(), points)
    }

    /// The commitments to these rows of the update, and then to those of any noise.
    pub(crate) fn points(&self, rows: Range<usize>) -> Result<Vec<Point>, FalseProof> {
        if self.commitments.len() != self.statement.commitment_bytes() {
            return Err(FalseProof::Malformed);
        }
        let mut points = Vec::new();
        for some in self.sections(rows).take(2) {
            points.extend(decode_points(some).ok_or(FalseProof::Malformed)?);
        }
        Ok(points)
    }

    /// These rows of the update's commitments. With noise, those of the noise's commitments and of the offsets follow.
    fn sections(&self, rows: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let sections = self.commitments.chunks((ITEM_BYTES * self.statement.layout().row_count()).max(1));
        sections.map(move |all| &all[ITEM_BYTES * rows.start..ITEM_BYTES * rows.end])
    }

    pub(crate) fn witness(&self, range: Range<usize>, mut rows: Vec<Point>) -> Result<Verified, FalseProof> {
        let signs = NoiseSigns { context: self.context, ring_index: self.ring_index };
        let offsets = self.sections(range.clone()).nth(2).unwrap_or_default().as_chunks().0;
        let noise = (range.clone().zip(rows.split_off(range.len())).zip(offsets))
            .map(|((row, noise), &offset)| {
                Some((signs.apply(row, noise), Scalar::from_canonical_bytes(offset).into_option()?))
            })
            .collect::<Option<_>>();
        Ok(Verified {
            statement: self.statement.clone(),
            context: self.context,
            ring_index: self.ring_index,
            digest: self.hasher().finalize().into(),
            first_row: range.start,
            rows,
            noise: noise.ok_or(FalseProof::Malformed)?,
            ring: None,
        })
    }
}

impl Statement {
    /// The exact length of an upload's commitments.
    pub fn commitment_bytes(&self) -> usize {
        if let Some(statement) = self.in_ring_rows() {
            return statement.commitment_bytes();
        }
        ITEM_BYTES * self.layout().row_count() * if self.noise_limit().is_some() { 3 } else { 1 }
    }

    /// The exact length of an upload's proof.
    pub fn proof_bytes(&self) -> usize {
        if let Some(statement) = self.in_ring_rows() {
            return statement.proof_bytes();
        }
        let parts = (0..self.layout().parts().len())
            .map(|part| self.shape(part, self.largest_limit(part)).proof_bytes());
        let report = self.class_limits().map_or(0, |limits| report::proof_bytes(limits.len()));
        self.noise_proof_bytes() + report + parts.sum::<usize>()
    }

    pub(crate) fn shape(&self, part: usize, largest_limit: u128) -> Shape {
        Shape::new(Blinder::H, self.layout().columns(), self.layout().parts()[part].len(), largest_limit)
    }

    fn noise_proof_bytes(&self) -> usize {
        self.noise_limit().map_or(0, |limit| self.shape(0, limit).proof_bytes())
    }
}

impl NoisePledge {
    pub(crate) fn of(statement: &Statement, commitments: &[u8]) -> Self {
        Self(Label::NoisePledge.digest(&[&statement.digest(), commitments]))
    }

    /// The hash of all that the noise's proof is about.
    pub(crate) fn hasher(&self) -> blake3::Hasher {
        Label::NoiseProof.hasher(&[&self.0])
    }
}

impl Verified {
    pub fn ring_index(&self) -> u32 {
        self.ring_index
    }
}

impl fmt::Debug for Verified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Verified(ring index {}, {} rows)", self.ring_index, self.rows.len())
    }
}
