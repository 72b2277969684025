//! The proof of the size report: its row `b` holds a single 1, and `V` commits to that class's limit.
//! So a site casts exactly one report, and the norm proof keeps it from understating its size.

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::commit::{Engine, RandomVector};
use crate::equations::Equations;
use crate::group::{Blinder, Blinding, ITEM_BYTES, Point, Scalar, bases, powers, random_scalars};
use crate::math::dot;
use crate::transcript::{FalseProof, Reader, Writer};
use subtle::{ConditionallySelectable, ConstantTimeEq};

/// The randomness of one report's proof.
pub(crate) struct Prepared {
    /// Its values add up to zero.
    a: RandomVector,
    blindings: [Blinding; 4],
}

pub(crate) fn proof_bytes(classes: usize) -> usize {
    ITEM_BYTES * (5 + classes + 3)
}

/// The report of `class`, and its commitment. No address or branch depends on the class.
pub(crate) fn commit(classes: usize, class: usize, blinding: &Scalar) -> (Vec<Scalar>, [u8; 32]) {
    let mut point = Point::default();
    for (index, base) in bases(classes).iter().enumerate() {
        point.conditional_assign(base, index.ct_eq(&class));
    }
    let report = (0..classes).map(|index| Scalar::from(index.ct_eq(&class).unwrap_u8()));
    (report.collect(), (point + Blinder::H.times(blinding)).compress().0)
}

impl Prepared {
    pub fn new(engine: Engine, classes: usize, rng: &mut dyn CryptoRng) -> Self {
        let mut a = random_scalars(classes, rng);
        a[0] = -a[1..].iter().sum::<Scalar>();
        Self {
            a: RandomVector::new(engine, Blinder::H, a, rng),
            blindings: std::array::from_fn(|_| Blinder::H.draw(rng)),
        }
    }

    /// `writer` must have hashed the limits and the report's commitment. Returns the blinding of `V`.
    pub fn prove(
        self,
        writer: &mut Writer,
        limits: &[u128],
        report: &[Scalar],
        report_blinding: &Scalar,
    ) -> Scalar {
        let (a, [for_v, for_b0, for_b1, for_l]) = (&self.a.values, self.blindings);
        let limit_blinding = writer.hidden_value(&dot(limits, report), for_v);
        writer.bytes(&self.a.commitment);
        let gammas = powers(writer.challenges.scalar(), limits.len());
        let weighted =
            Zeroizing::new(Vec::from_iter(gammas.iter().zip(a.iter()).map(|(gamma, a)| gamma * a)));
        let signs = Vec::from_iter(report.iter().map(|b| b + b - Scalar::ONE));
        let b0 = writer.hidden_value(&dot(&weighted, a), for_b0);
        let b1 = writer.hidden_value(&dot(&weighted, &signs), for_b1);
        let l = writer.hidden_value(&dot(limits, a), for_l);
        let e = writer.challenges.scalar();
        writer.scalars(a.iter().zip(report).map(|(a, b)| a + e * b));
        writer.scalars([self.a.blinding + e * report_blinding, b0 + e * b1, l + e * limit_blinding]);
        limit_blinding
    }
}

/// Reads the proof, and adds its four equations. Returns `V`.
pub(crate) fn verify(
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
