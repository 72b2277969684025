//! The last step of the proof, which shows one equation on all committed vectors with one response.
//!
//! For vectors `w_1` to `w_D`, the response is `z = a + Σ e^i w_i`. The equation is `q(w_D) + Σ <l_i, w_i> = target`, where
//! `q` is a weighted sum of squares. Its left side is the coefficient of `e^2D` in `q(z) + Σ e^(2D - i) <l_i, z>`. The prover
//! commits to all other coefficients before `e` is drawn. Bootle, Cerulli, Chaidos, Groth and Petit do the same (EUROCRYPT 2016).

use crate::FalseProof;
use crate::parts::{
    Blinder, Committer, Equations, ITEM_BYTES, Point, Reader, Scalar, Writer, dot, in_ranges, powers,
    random_scalars,
};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::bands::{COLUMNS, DEGREE};
use crate::ring::combine::combined;

/// The left side of the equation.
pub(crate) struct Forms {
    /// `l_i`, for all vectors but the last. Entries that one lacks are zeros.
    pub linear: Vec<Vec<Scalar>>,
    /// The weight in `q` of each quarter of the last vector.
    pub squares: Vec<Scalar>,
}

/// A committed vector, with the blinding of its commitment. Entries that it lacks are zeros.
pub(crate) struct Secret {
    pub values: Vec<Scalar>,
    pub blinding: Scalar,
}

/// A commitment, as a sum of points under factors.
pub(crate) type Terms = Vec<(Scalar, Point)>;

/// The random vector `a`. It may serve one response only.
pub(crate) struct Mask {
    committer: &'static Committer,
    values: Zeroizing<Vec<Scalar>>,
    point: Zeroizing<Point>,
}

/// For so many vectors besides the last.
pub(crate) fn proof_bytes(vectors: usize) -> usize {
    ITEM_BYTES * (3 * (vectors + 1) + DEGREE + 2)
}

impl Mask {
    pub fn new(committer: &'static Committer, rng: &mut dyn CryptoRng) -> Self {
        let values = random_scalars(DEGREE, rng);
        Self { committer, point: committer.random_scalars(&values).into(), values }
    }

    /// Writes a commitment to each vector. The committer's time depends on what it sees, so it sees them only under the mask.
    pub fn commit(
        &self,
        vectors: Vec<Vec<Scalar>>,
        writer: &mut Writer,
        rng: &mut dyn CryptoRng,
    ) -> Vec<Secret> {
        let point = |values: &Vec<Scalar>| {
            let mut masked = self.values.clone();
            masked.iter_mut().zip(values).for_each(|(masked, value)| *masked += value);
            self.committer.random_scalars(&masked) - *self.point
        };
        let points: Vec<_> =
            in_ranges(vectors.len(), 16 * DEGREE, |some| Vec::from_iter(vectors[some].iter().map(point)));
        let hide = |(values, point)| Secret { values, blinding: writer.hidden(point, Blinder::H.draw(rng)) };
        vectors.into_iter().zip(points.concat()).map(hide).collect()
    }

    /// `target_blinding` is that of the commitment to the equation's right side.
    pub fn open(
        self,
        forms: &Forms,
        secrets: &[Secret],
        target_blinding: Scalar,
        writer: &mut Writer,
        rng: &mut dyn CryptoRng,
    ) {
        let vectors = Vec::from_iter(
            [&self.values[..]].into_iter().chain(secrets.iter().map(|secret| &secret.values[..])),
        );
        let top = secrets.len();
        let ranges: Vec<_> = in_ranges(vectors.len(), top * DEGREE, |some| {
            let mut coefficients = Zeroizing::new(vec![Scalar::ZERO; 3 * top]);
            for power in some {
                for (lower, other) in vectors[..=power].iter().enumerate() {
                    let product = forms.product(vectors[power], other);
                    coefficients[power + lower] += if lower == power { product } else { product + product };
                }
                for (index, form) in (1..).zip(&forms.linear) {
                    coefficients[2 * top - index + power] += dot(form, vectors[power]);
                }
            }
            coefficients
        });
        let own = writer.hidden(*self.point, Blinder::H.draw(rng));
        let blindings = Zeroizing::new(Vec::from_iter(
            [own].into_iter().chain(secrets.iter().map(|secret| secret.blinding)),
        ));
        let hide = |power: usize| {
            if power == 2 * top {
                return target_blinding;
            }
            writer.hidden_value(
                &ranges.iter().map(|coefficients| coefficients[power]).sum(),
                Blinder::H.draw(rng),
            )
        };
        let coefficient_blindings = Zeroizing::new(Vec::from_iter((0..3 * top).map(hide)));
        let e = powers(writer.challenges.scalar(), 3 * top);
        writer.scalars(combined(&vectors, &e));
        writer.scalars([dot(&blindings, &e), dot(&coefficient_blindings, &e)]);
    }
}

/// Reads the opening of `vectors`, and adds its two equations. `target` commits to the right side.
pub(crate) fn verify(
    forms: &Forms,
    vectors: Vec<Terms>,
    target: Point,
    reader: &mut Reader,
    equations: &mut Equations,
) -> Result<(), FalseProof> {
    let top = vectors.len();
    assert_eq!(forms.linear.len() + 1, top);
    let ([mask], mut coefficients) = (reader.point_array()?, reader.points(3 * top - 1)?);
    coefficients.insert(2 * top, target);
    let e = powers(reader.challenges.scalar(), 3 * top);
    let (z, blindings) = (reader.scalars(DEGREE)?, reader.scalars(2)?);

    let scaled = |(terms, &power): (Terms, &Scalar)| {
        terms.into_iter().map(move |(factor, point)| (power * factor, point))
    };
    let terms = vectors.into_iter().zip(&e[1..]).flat_map(scaled).chain([(Scalar::ONE, mask)]);
    equations.vector_opens(&z, (blindings[0], Blinder::H), terms);
    let linear = (1..).zip(&forms.linear).map(|(index, form)| e[2 * top - index] * dot(form, &z));
    let value = forms.product(&z, &z) + linear.sum::<Scalar>();
    equations.value_opens(value, (blindings[1], Blinder::H), e.into_iter().zip(coefficients));
    Ok(())
}

impl Forms {
    /// The symmetric product whose square is `q`.
    fn product(&self, a: &[Scalar], b: &[Scalar]) -> Scalar {
        let quarters = Vec::from_iter(a.chunks(COLUMNS).zip(b.chunks(COLUMNS)).map(|(a, b)| dot(a, b)));
        dot(&quarters, &self.squares)
    }
}
