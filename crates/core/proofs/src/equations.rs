//! A verifier's equations, gathered so that one multiscalar multiplication checks them all.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::traits::IsIdentity;

use crate::group::{Blinder, Point, Scalar, bases, public_sum};
use crate::hash::Label;
use crate::transcript::FalseProof;

/// A sum of equations, each under its own factor of 128 bits. If one is false, the sum is the identity only by chance.
pub struct Equations {
    factors: blake3::OutputReader,
    columns: Vec<Scalar>,
    generator: Scalar,
    blinders: [Scalar; 2],
    terms: Vec<(Scalar, Point)>,
}

impl Equations {
    /// The factors are hashed from `inputs`, which must cover every statement and proof that is checked together. So no
    /// prover can choose them, and all verifiers reach one verdict without any randomness.
    pub fn new(inputs: &[&[u8]]) -> Self {
        Self {
            factors: Label::Factors.hasher(inputs).finalize_xof(),
            columns: Vec::new(),
            generator: Scalar::ZERO,
            blinders: [Scalar::ZERO; 2],
            terms: Vec::new(),
        }
    }

    /// Checks a batch in one multiplication, and one by one if that fails. There is a digest of each statement with its
    /// proof, and `read` adds the equations of the one at an index.
    pub fn settle<T>(
        digests: &[[u8; 32]],
        read: impl Fn(usize, &mut Self) -> Result<T, FalseProof>,
    ) -> Vec<Result<T, FalseProof>> {
        let read = |index: usize| {
            let mut equations = Self::new(&[digests.as_flattened(), &(index as u64).to_le_bytes()]);
            read(index, &mut equations).map(|verified| (verified, equations))
        };
        let all = Vec::from_iter((0..digests.len()).map(read));
        let all_hold =
            all.iter().flatten().count() > 1 && Self::all_hold(all.iter().flatten().map(|read| &read.1));
        let settle = |(verified, equations): (T, Self)| {
            if all_hold || Self::all_hold([&equations]) { Ok(verified) } else { Err(FalseProof::DoesNotHold) }
        };
        all.into_iter().map(|read| read.and_then(settle)).collect()
    }

    /// Requires that `<vector, G>` under the blinding is the sum of `terms`.
    pub fn vector_opens(
        &mut self,
        vector: &[Scalar],
        blinding: (Scalar, Blinder),
        terms: impl IntoIterator<Item = (Scalar, Point)>,
    ) {
        let factor = self.add(blinding, terms);
        add_to(&mut self.columns, vector.iter().map(|value| factor * value));
    }

    /// Requires that `value P` under the blinding is the sum of `terms`.
    pub fn value_opens(
        &mut self,
        value: Scalar,
        blinding: (Scalar, Blinder),
        terms: impl IntoIterator<Item = (Scalar, Point)>,
    ) {
        let factor = self.add(blinding, terms);
        self.generator += factor * value;
    }

    pub fn all_hold<'a>(all: impl IntoIterator<Item = &'a Self>) -> bool {
        let fixed_bases = [RISTRETTO_BASEPOINT_POINT, Blinder::H.point(), Blinder::J.point()];
        let (mut columns, mut fixed, mut terms) = (Vec::new(), Vec::new(), Vec::new());
        for equations in all {
            add_to(&mut columns, equations.columns.iter().copied());
            add_to(
                &mut fixed,
                [equations.generator, equations.blinders[0], equations.blinders[1]].into_iter(),
            );
            terms.extend(equations.terms.iter().map(|(factor, point)| (*factor, point)));
        }
        terms.extend(columns.iter().copied().zip(bases(columns.len())));
        terms.extend(fixed.into_iter().zip(&fixed_bases));
        public_sum(&terms).is_identity()
    }

    /// Returns the factor for the rest of the opening.
    fn add(
        &mut self,
        (blinding, blinder): (Scalar, Blinder),
        terms: impl IntoIterator<Item = (Scalar, Point)>,
    ) -> Scalar {
        let mut bytes = [0; 16];
        self.factors.fill(&mut bytes);
        let factor = Scalar::from(u128::from_le_bytes(bytes));
        self.terms.extend(terms.into_iter().map(|(times, point)| (factor * times, point)));
        self.blinders[blinder as usize] -= factor * blinding;
        -factor
    }
}

fn add_to(sums: &mut Vec<Scalar>, values: impl ExactSizeIterator<Item = Scalar>) {
    sums.resize(sums.len().max(values.len()), Scalar::ZERO);
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
}
