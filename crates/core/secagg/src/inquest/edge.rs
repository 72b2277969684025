//! Pedersen commitments to the projection of one pairwise mask.
//!
//! Their blindings come from the mask's own seed, so two honest ends make the very same bytes. Nobody else can open
//! them, and those for another challenge are unrelated.

use std::sync::LazyLock;

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use tari_bulletproofs_plus::PedersenGens;
use tari_bulletproofs_plus::generators::pedersen_gens::ExtensionDegree;
use tari_bulletproofs_plus::ristretto::create_pedersen_gens_with_extension_degree;
use zeroize::Zeroizing;

use super::{Probe, Projection, ROWS};
use crate::kdf::Label;
use crate::masks::Mask;
use crate::proof::Purpose;
use crate::{Disclosure, End, Masks};

/// What one end knows of an edge. It is as secret as the mask.
pub struct Edge {
    projection: Projection,
    blinding_key: Zeroizing<[u8; 32]>,
    /// Whether this end added the mask. The other subtracted it.
    pub(super) adds: bool,
}

/// One point for each row, if it is well formed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitments(Vec<[u8; 32]>);

impl Edge {
    /// Makes any edge at all. The true one comes from [`Secrets::edge`](crate::Secrets::edge).
    pub fn new(projection: Projection, blinding_key: [u8; 32], adds: bool) -> Self {
        Self { projection, blinding_key: Zeroizing::new(blinding_key), adds }
    }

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

    pub fn projection(&self) -> Projection {
        self.projection
    }

    pub fn commitments(&self) -> Commitments {
        let rows = self.projection.rows().iter().enumerate();
        Commitments::of(rows.map(|(row, &value)| commit(&value.into(), &self.blinding(row))))
    }

    pub(crate) fn of(mask: Mask, probe: &Probe) -> Self {
        // Commitments to two projections of one mask must not share blindings, or their difference would show.
        let question: [&[u8]; 3] = [mask.seed(), &probe.projector.key, &probe.scope.to_bytes()];
        let (blinding_key, adds) = (Label::EdgeBlindings.bytes(&question), mask.is_added());
        let added = if adds { mask } else { mask.negated() };
        Self::new(probe.project_masks(&Masks(vec![added])), blinding_key, adds)
    }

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
        (rows..=ROWS).contains(&self.0.len()).then(|| points.collect())?
    }
}

pub(super) fn commit(value: &Scalar, blinding: &Scalar) -> RistrettoPoint {
    static BLINDING_BASE: LazyLock<RistrettoBasepointTable> =
        LazyLock::new(|| RistrettoBasepointTable::create(&generators().g_base_vec[0]));
    RistrettoPoint::mul_base(value) + &*BLINDING_BASE * blinding
}

/// The value's is the group's generator.
pub(super) fn generators() -> PedersenGens<RistrettoPoint> {
    create_pedersen_gens_with_extension_degree(ExtensionDegree::DefaultPedersen)
}
