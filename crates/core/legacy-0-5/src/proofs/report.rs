//! The proof of the size report: its row `b` holds a single 1, and `V` commits to that class's limit.
//! So a site casts exactly one report, and the norm proof keeps it from understating its size.

use crate::proofs::equations::Equations;
use crate::proofs::group::{Blinder, ITEM_BYTES, Point, Scalar, powers};
use crate::proofs::math::dot;
use crate::proofs::transcript::{FalseProof, Reader};

pub fn proof_bytes(classes: usize) -> usize {
    ITEM_BYTES * (5 + classes + 3)
}

/// Reads the proof, and adds its four equations. Returns `V`.
pub fn verify(
    limits: &[u128],
    report: Point,
    reader: &mut Reader,
    equations: &mut Equations,
) -> Result<Point, FalseProof> {
    let [v, a] = reader.point_array()?;
    let gammas = powers(reader.challenges.scalar(), limits.len());
    let [b0, b1, l] = reader.point_array()?;
    let (one, e) = (Scalar::ONE, reader.challenges.scalar());
    let (z, blindings) = (reader.scalars(limits.len())?, reader.scalars(3)?);
    let blinding = |index: usize| (blindings[index], Blinder::H);
    let products = Vec::from_iter(z.iter().map(|z| z * (z - e)));
    equations.vector_opens(&z, blinding(0), [(one, a), (e, report)]);
    equations.value_opens(dot(&gammas, &products), blinding(1), [(one, b0), (e, b1)]);
    equations.value_opens(dot(limits, &z), blinding(2), [(one, l), (e, v)]);
    equations.value_opens(z.iter().sum::<Scalar>() - e, (Scalar::ZERO, Blinder::H), []);
    Ok(v)
}
