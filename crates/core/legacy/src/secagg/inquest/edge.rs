//! Pedersen commitments to the projection of one pairwise mask.
//!
//! Their blindings come from the mask's own seed, so two honest ends make the very same bytes. Nobody else can open
//! them, and those for another challenge are unrelated.

use std::sync::LazyLock;

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::traits::MultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use tari_bulletproofs_plus::PedersenGens;
use tari_bulletproofs_plus::generators::pedersen_gens::ExtensionDegree;
use tari_bulletproofs_plus::ristretto::create_pedersen_gens_with_extension_degree;
use zeroize::Zeroizing;

use super::projection::LENGTH_ROWS;
use super::{Probe, Projection, ROWS, UpdateCheck};
use crate::secagg::kdf::Label;
use crate::secagg::masks::Mask;
use crate::secagg::proof::Purpose;
use crate::secagg::{Disclosure, End, Masks};

/// What one end knows of an edge. It is as secret as the mask.
pub struct Edge {
    projection: Projection,
    blinding_key: Zeroizing<[u8; 32]>,
    has_length_rows: bool,
}

/// A list of points. A well-formed edge has one for each of the first rows, and one more if the length rows are in scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitments(Vec<[u8; 32]>);

/// One generator for each row, so that an edge needs only one point for them all. Nobody knows a relation between them.
pub(super) static ROW_BASES: LazyLock<Vec<RistrettoPoint>> = LazyLock::new(|| {
    let base = |row: usize| Label::RowBase.bytes(&[&(row as u32).to_le_bytes()]);
    LENGTH_ROWS.map(|row| RistrettoPoint::from_uniform_bytes(&base(row))).collect()
});

impl Edge {
    /// The true edge, if `opener` has truly opened it.
    pub fn opened(
        context: &[u8; 32],
        probe: &Probe,
        (opener, other): (End, End),
        opening: &Disclosure,
    ) -> Option<Self> {
        let agreed =
            opening.agreed(Purpose(Label::EdgeOpening, context), opener.key.point()?, other.key.point()?)?;
        Some(Self::of(Mask::agreed(context, &agreed, opener, other), probe))
    }

    pub fn commitments(&self) -> Commitments {
        let rows = self.projection.rows()[..ROWS].iter().enumerate();
        let points = rows.map(|(row, &value)| commit(&value.into(), &self.blinding(row)));
        Commitments::of(points.chain(self.has_length_rows.then(|| self.length_commitment())))
    }

    pub(crate) fn of(mask: Mask, probe: &Probe) -> Self {
        // Commitments to two projections of one mask must not share blindings, or their difference would show.
        let question: [&[u8]; 3] = [mask.seed(), &probe.projector.key, &probe.scope.to_bytes()];
        let (blinding_key, adds) = (Label::EdgeBlindings.bytes(&question), mask.is_added());
        let added = if adds { mask } else { mask.negated() };
        Self {
            projection: probe.project_masks(&Masks(vec![added])),
            blinding_key: Zeroizing::new(blinding_key),
            has_length_rows: probe.scope.update == UpdateCheck::Length,
        }
    }

    /// The one commitment to all the length rows of the mask.
    pub(super) fn length_commitment(&self) -> RistrettoPoint {
        let values = self.projection.rows()[LENGTH_ROWS].iter().map(|&value| Scalar::from(value));
        RistrettoPoint::multiscalar_mul(values, &*ROW_BASES) + commit(&Scalar::ZERO, &self.blinding(ROWS))
    }

    /// The length rows share the blinding of the first of them.
    pub(super) fn blinding(&self, row: usize) -> Zeroizing<Scalar> {
        Label::Blinding.scalar(&[&*self.blinding_key, &[row as u8]])
    }
}

impl Commitments {
    pub(super) fn of(points: impl Iterator<Item = RistrettoPoint>) -> Self {
        Self(points.map(|point| point.compress().0).collect())
    }

    pub(super) fn points(&self, rows: usize) -> Option<Vec<RistrettoPoint>> {
        let points = self.0.iter().take(rows).map(|&point| CompressedRistretto(point).decompress());
        (rows..=rows.max(ROWS)).contains(&self.0.len()).then(|| points.collect())?
    }
}

pub(super) fn commit(value: &Scalar, blinding: &Scalar) -> RistrettoPoint {
    static BLINDING_BASE: LazyLock<RistrettoBasepointTable> =
        LazyLock::new(|| RistrettoBasepointTable::create(&blinding_base()));
    RistrettoPoint::mul_base(value) + &*BLINDING_BASE * blinding
}

pub(super) fn blinding_base() -> RistrettoPoint {
    generators().g_base_vec[0]
}

/// The value's is the group's generator.
pub(super) fn generators() -> PedersenGens<RistrettoPoint> {
    create_pedersen_gens_with_extension_degree(ExtensionDegree::DefaultPedersen)
}
