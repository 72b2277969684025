//! Checking a norm proof.

use super::{Shape, next_claim, pairs};
use crate::equations::Equations;
use crate::group::{Point, Scalar, powers};
use crate::math::{Factor, TESTS, Wide, dot};
use crate::transcript::{FalseProof, Reader};

/// What a norm proof is about. The reader must have hashed all of it, or all that it follows from.
pub struct Claim<'a> {
    pub rows: &'a [Point],
    pub weights: &'a [u64],
    /// A commitment to the limit.
    pub limit: Point,
}

/// Reads the proof, and adds its four equations.
pub fn verify(
    shape: &Shape,
    claim: &Claim,
    reader: &mut Reader,
    equations: &mut Equations,
) -> Result<(), FalseProof> {
    assert!(claim.rows.len() + 1 == shape.height && claim.weights.len() == claim.rows.len());
    let [slack] = reader.point_array()?;
    let pad = reader.points(shape.tests)?;
    let (s, r) = shape.draw_tests(&mut reader.challenges);
    let w = reader.integers(shape.tests * TESTS, shape.entry_bytes)?;
    let (alpha, beta) = (reader.challenges.words(shape.tests), reader.challenges.words(TESTS));

    // `V*` as a sum of terms, and each row's factor in `y`.
    let (mut folded_claim, mut y_factors) = (vec![(Scalar::ONE, claim.limit)], vec![Scalar::ONE]);
    for &arity in &shape.arities {
        let products = reader.points(pairs(arity).count() - 1)?;
        let e = reader.challenges.words(arity);
        let factors = next_claim(&e);
        folded_claim.iter_mut().for_each(|term| term.0 *= factors[0]);
        folded_claim.extend(factors[1..].iter().copied().zip(products));
        let longer = e.iter().flat_map(|&e| y_factors.iter().map(move |factor| Scalar::from(e) * factor));
        y_factors = longer.take(shape.height).collect();
    }

    let [a, a_pad, q0, q1, q2, q3, l0, l2] = reader.point_array()?;
    let e = powers(reader.challenges.scalar(), 5);
    let (z, z_pad, blindings) = (reader.scalars(shape.columns)?, reader.scalars(TESTS)?, reader.scalars(4)?);
    let blinding = |index: usize| (blindings[index], shape.blinder);

    let factors =
        Factor::selected(&s, &alpha).into_iter().zip(y_factors).zip(claim.weights.iter().chain(&[1]));
    let factors = factors
        .map(|((in_u, in_y), &weight)| dot(&[Wide::from(in_u), in_y.into()], &e[1..]) * Scalar::from(weight));
    let rows = factors.zip(claim.rows.iter().copied().chain([slack]));
    equations.vector_opens(&z, blinding(0), rows.chain([(e[0], a)]));

    let pad = alpha.iter().map(|&alpha| e[1] * Scalar::from(alpha)).zip(pad);
    equations.vector_opens(&z_pad, blinding(1), pad.chain([(e[0], a_pad)]));

    let folded_claim = folded_claim.into_iter().map(|(factor, point)| (e[4] * factor, point));
    equations.value_opens(
        dot(&z, &z),
        blinding(2),
        e.iter().copied().zip([q0, q1, q2, q3]).chain(folded_claim),
    );

    let shown = dot(&alpha, &Vec::from_iter(w.chunks(TESTS).map(|row| dot(row, &beta))));
    let value = dot(&Factor::selected(&r, &beta), &z) + dot(&beta, &z_pad) - e[1] * shown;
    equations.value_opens(value, blinding(3), [(e[0], l0), (e[2], l2)]);
    Ok(())
}
