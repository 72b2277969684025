//! Making a norm proof.

use rand::CryptoRng;
use zeroize::Zeroizing;

use super::folding::Folding;
use super::matrix::Matrix;
use super::{Pad, Shape, next_claim, pairs, roots};
use crate::commit::{Engine, RandomVector};
use crate::group::{Blinding, Scalar, powers, random_scalars, secret_sum};
use crate::layout::Row;
use crate::math::{Factor, TESTS, Wide, dot};
use crate::rows::{Rows, Stopped};
use crate::transcript::Writer;

/// The randomness of one norm proof, with its commitments. Two proofs under one pad would reveal every value, so this
/// cannot be cloned or stored, and proving consumes it.
pub struct Prepared {
    engine: Engine,
    shape: Shape,
    slack: Blinding,
    pad: Pad,
    /// For each fold, a blinding for each entry of `M` but the first.
    products: Vec<Vec<Blinding>>,
    opening: Opening,
}

/// What the prover knows.
pub struct Witness<'a> {
    pub rows: &'a [Row],
    pub values: &'a dyn Rows,
    /// The public bound on each row's magnitudes, which only saves time. It may be empty.
    pub bounds: &'a [u64],
    /// One for each of `rows`.
    pub blindings: &'a [Scalar],
    /// The limit, less the sum of the weighted squares.
    pub unused: u128,
    /// The blinding of the limit's commitment, which is zero for a public limit.
    pub limit_blinding: Scalar,
}

/// The randomness of step 6.
struct Opening {
    a: RandomVector,
    a_pad: RandomVector,
    blindings: [Blinding; 6],
}

/// What step 6 opens. Each vector comes with the blinding of its commitment.
struct Folded {
    u: (Vec<Wide>, Scalar),
    v: (Vec<Wide>, Scalar),
    y: (Vec<Wide>, Scalar),
    claim_blinding: Scalar,
}

impl Prepared {
    pub fn new(engine: Engine, shape: Shape, rng: &mut dyn CryptoRng) -> Self {
        let blinder = shape.blinder;
        let [a, a_pad] = [shape.columns, TESTS]
            .map(|len| RandomVector::new(engine, blinder, random_scalars(len, rng), rng));
        Self {
            engine,
            slack: blinder.draw(rng),
            pad: Pad::new(engine, &shape, rng),
            products: shape
                .arities
                .iter()
                .map(|&arity| pairs(arity).skip(1).map(|_| blinder.draw(rng)).collect())
                .collect(),
            opening: Opening { a, a_pad, blindings: std::array::from_fn(|_| blinder.draw(rng)) },
            shape,
        }
    }

    /// `writer` must have hashed the rows' commitments, their weights and the limit's commitment.
    pub fn prove(
        self,
        writer: &mut Writer,
        witness: &Witness,
        rng: &mut dyn CryptoRng,
    ) -> Result<(), Stopped> {
        let Self { engine, ref shape, slack, mut pad, products: product_blindings, opening } = self;

        // Step 1 fills the norm.
        let matrix = Matrix {
            shape,
            rows: witness.rows,
            values: witness.values,
            bounds: witness.bounds,
            slack: roots(witness.unused),
        };
        let slack_blinding = writer.hidden(secret_sum(&matrix.slack.map(Scalar::from)), slack);
        let weighted = witness
            .rows
            .iter()
            .zip(witness.blindings)
            .map(|(row, blinding)| Scalar::from(row.weight) * blinding);
        let mut blindings = Zeroizing::new(Vec::from_iter(weighted.chain([slack_blinding])));

        // Steps 2 and 3 rule out wrapping.
        let ((s, r, mut products), _) = pad.cover(engine, shape, writer, rng, |challenges| {
            let (s, r) = shape.draw_tests(challenges);
            let (projection, products) = matrix.project(&s, &r)?;
            Ok((projection, (s, r, products)))
        })?;

        // Step 4 reduces `W` to one number.
        let (alpha, beta) = (writer.challenges.words(shape.tests), writer.challenges.words(TESTS));
        let u_factors = Factor::selected(&s, &alpha);
        let u_blinding = dot(&u_factors, &blindings);
        let v = pad.folded(&alpha);

        // Step 5 folds the rows.
        let (mut folding, mut claim_blinding) = (Folding::new(&matrix, &u_factors), witness.limit_blinding);
        for (&arity, fresh) in shape.arities.iter().zip(product_blindings) {
            let entries =
                products[1..].iter().zip(fresh).map(|(product, fresh)| writer.hidden_value(product, fresh));
            let entry_blindings = Zeroizing::new(Vec::from_iter([claim_blinding].into_iter().chain(entries)));
            let e = writer.challenges.words(arity);
            claim_blinding = dot(&next_claim(&e), &entry_blindings);
            blindings = Zeroizing::new(blindings.chunks(arity).map(|group| dot(group, &e)).collect());
            products = folding.fold(e)?;
        }
        let (u, y) = folding.finish();

        let folded = Folded { u: (u, u_blinding), v, y: (y, blindings[0]), claim_blinding };
        opening.open(writer, folded, &Factor::selected(&r, &beta), &beta);
        Ok(())
    }
}

impl Opening {
    /// Step 6 settles the norm and the projection with one response, `z = a + e u + e² y`.
    fn open(self, writer: &mut Writer, folded: Folded, f: &[Factor], beta: &[u128]) {
        let Folded { u: (u, u_blinding), v: (v, v_blinding), y: (y, y_blinding), claim_blinding } = folded;
        let (a, a_pad, two) = (&self.a.values, &self.a_pad.values, Scalar::from(2u8));
        writer.bytes(&self.a.commitment);
        writer.bytes(&self.a_pad.commitment);
        let q_and_l = [
            dot(a, a),
            two * dot(a, &u),
            two * dot(a, &y) + dot(&u, &u),
            two * dot(&u, &y),
            dot(f, a) + dot(beta, a_pad),
            dot(f, &y),
        ];
        let hidden =
            q_and_l.iter().zip(self.blindings).map(|(value, fresh)| writer.hidden_value(value, fresh));
        let blindings = Zeroizing::new(Vec::from_iter(hidden));
        let e = powers(writer.challenges.scalar(), 5);
        writer.scalars((0..a.len()).map(|j| dot(&[a[j].into(), u[j], y[j]], &e)));
        writer.scalars((0..TESTS).map(|j| dot(&[a_pad[j].into(), v[j]], &e)));
        writer.scalars([
            self.a.blinding + e[1] * u_blinding + e[2] * y_blinding,
            self.a_pad.blinding + e[1] * v_blinding,
            dot(&blindings[..4], &e) + e[4] * claim_blinding,
            blindings[4] + e[2] * blindings[5],
        ]);
    }
}
