//! Verifies uploads, several at a time. Each is read as its layout says, with or without ring rows.

use std::ops::Range;

use crate::equations::Equations;
use crate::ring;
use crate::transcript::FalseProof;
use crate::verifier::{RingCommitments, Upload, Verified};

/// Verifies several uploads for much less than each costs alone. The results are those of [`Upload::verify`], in order.
pub fn verify_batch(uploads: &[Upload]) -> Vec<Result<Verified, FalseProof>> {
    let digests = Vec::from_iter(
        uploads.iter().map(|upload| *upload.hasher().update(upload.proof).finalize().as_bytes()),
    );
    Equations::settle(&digests, |index, equations| {
        let upload = &uploads[index];
        match upload.statement.in_ring_rows() {
            Some(_) if upload.pledge.is_some() => Err(FalseProof::OtherNoise),
            Some(statement) => Ok(upload.holding(upload.in_ring_rows(&statement).read(equations)?)),
            None => upload.read(None, equations),
        }
    })
}

impl Upload<'_> {
    pub fn verify(&self) -> Result<Verified, FalseProof> {
        verify_batch(&[*self]).remove(0)
    }

    /// Takes the commitments **without** looking at the proof or the pledge. This is only for an upload that the log
    /// records as verified, after a restart or on another replica. The caller must match them against the logged hash.
    pub fn verified_earlier(&self) -> Result<Verified, FalseProof> {
        self.verified_earlier_in(0..self.statement.layout().row_count())
    }

    /// Like [`Self::verified_earlier`], for a [total of these rows](crate::Total::of_rows). It decodes only their points.
    ///
    /// # Panics
    /// If the layout has no such rows.
    pub fn verified_earlier_in(&self, rows: Range<usize>) -> Result<Verified, FalseProof> {
        let layout = self.statement.layout();
        let Some((split, statement)) = layout.split().zip(self.statement.in_ring_rows()) else {
            return self.points(rows.clone()).and_then(|points| self.witness(rows, points));
        };
        let (bands, rest) = (split.bands_in(layout, &rows), split.rest_in(layout, &rows));
        Ok(self.holding(self.in_ring_rows(&statement).verified_earlier_in(bands, rest)?))
    }

    fn in_ring_rows<'a>(&'a self, statement: &'a ring::Statement) -> ring::Upload<'a> {
        let Self { context, ring_index, commitments, proof, .. } = *self;
        ring::Upload { statement, context, ring_index, commitments, proof }
    }

    fn holding(&self, ring: RingCommitments) -> Verified {
        Verified {
            statement: self.statement.clone(),
            context: self.context,
            ring_index: self.ring_index,
            digest: self.hasher().finalize().into(),
            first_row: 0,
            rows: Vec::new(),
            noise: Vec::new(),
            ring: Some(ring.into()),
        }
    }
}
