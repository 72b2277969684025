//! The proof that the squares of the length rows add up to little, which bounds the L2 norm of a site's words.
//!
//! A range for each row must allow for that row's worst luck, and so lets six times the honest norm pass. The sum of many
//! squares hardly varies (Johnson and Lindenstrauss), so it needs far less room. Bounding a norm by such a
//! sample follows Zhu et al.'s RiseFL (VLDB 2024).
//!
//! In row `r`, the residue less the masks is `v + 2^32 carry` over the integers. The site commits to each `v` and each
//! carry, and to the four 32-bit digits of what the sum of the squares leaves of its limit.
//!
//! - Bulletproofs+ show that all these are small integers, so that nothing below wraps around the group's order.
//! - One Schnorr proof of a linear relation shows that the site can open the commitments, that their values fit the residue
//!   and the edges' commitments, and that the squares and the digits add up to the limit. A square is linear in this
//!   sense: if `V = v G + b H`, then `v V` is a commitment to `v²`.

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};

use sigma_proofs::linear_relation::LinearCombination;
use sigma_proofs::{Instance, LinearRelation, verify_compact};

use super::edge::{ROW_BASES, blinding_base};
use super::projection::LENGTH_ROWS;
use super::ranges::Width;
use super::{Bounds, Projection};
use crate::secagg::kdf::Label;
use crate::secagg::proof::Purpose;

const COUNT: usize = LENGTH_ROWS.end - LENGTH_ROWS.start;
const DIGITS: usize = 4;
/// A proof commits to the rows' values, then to the digits, and then to the rows' carries.
pub(super) const POINTS: usize = 2 * COUNT + DIGITS;

/// The offsets that keep a value and a carry positive. A carry is at most the number of neighbours, and about half that.
const VALUE_SHIFT: i64 = 1 << 31;
const CARRY_SHIFT: i64 = 1 << 15;

/// What a proof is about, but for the edges.
#[derive(Clone, Copy)]
pub(super) struct Length<'a> {
    pub binding: &'a [u8; 32],
    pub residue: &'a Projection,
    pub bounds: Bounds,
}

impl Length<'_> {
    /// `masks` is the total of the edges' commitments, each with the sign that the prover gave its mask.
    pub fn holds(self, masks: RistrettoPoint, points: &[RistrettoPoint], proofs: &[&[u8]]) -> bool {
        let Some((relation, ranges)) = proofs.split_last().filter(|_| points.len() == POINTS) else {
            return false;
        };
        let (wide, narrow) = points.split_at(COUNT + DIGITS);
        let Some((of_wide, of_narrow)) = ranges.split_at_checked(Width::proofs_for(wide.len())) else {
            return false;
        };
        Width::Bits32.holds(&self.binding_of(Width::Bits32), wide, of_wide)
            && Width::Bits16.holds(&self.binding_of(Width::Bits16), narrow, of_narrow)
            && (self.relation(masks, points))
                .is_some_and(|instance| verify_compact(&self.tag(), &instance, relation).is_ok())
    }

    /// With `G_r` the rows' generators and `q` the residue, it says that the prover knows secrets for which
    ///
    /// - `V_r = v_r G + a_r H` and `K_r = k_r G + b_r H` in each row, once the shifts are taken off;
    /// - `Σ q_r G_r − masks = Σ (v_r + 2^32 k_r) G_r + c H`;
    /// - `limit G − Σ 2^(32 d) D_d = Σ v_r V_r + e H`.
    fn relation(self, masks: RistrettoPoint, points: &[RistrettoPoint]) -> Option<Instance<RistrettoPoint>> {
        let (values, rest) = points.split_at(COUNT);
        let (digits, carries) = rest.split_at(DIGITS);
        let [value_shift, carry_shift] =
            [VALUE_SHIFT, CARRY_SHIFT].map(|shift| RistrettoPoint::mul_base(&signed(shift)));
        let mut relation = LinearRelation::<RistrettoPoint>::new();
        let (g, h) = (relation.generator(), relation.allocate_element_with(blinding_base()));
        let (mut rows, mut squares) = (Vec::new(), Vec::new());
        for row in 0..COUNT {
            let [value, value_blinding, carry, carry_blinding] = relation.allocate_scalars();
            let committed =
                relation.allocate_eq_with(values[row] - value_shift, value * g + value_blinding * h);
            relation.allocate_eq_with(carries[row] - carry_shift, carry * g + carry_blinding * h);
            let base = relation.allocate_element_with(ROW_BASES[row]);
            rows.push((value, carry, base));
            squares.push((value, committed));
        }
        let [of_rows, of_squares] = relation.allocate_scalars();

        let residue = self.residue.rows()[LENGTH_ROWS].iter().map(|&row| Scalar::from(row));
        let unmasked = RistrettoPoint::vartime_multiscalar_mul(residue, &*ROW_BASES) - masks;
        let start = |secret| LinearCombination::from(secret * h);
        let total = rows.into_iter().fold(start(of_rows), |sum, (value, carry, base)| {
            sum + value * base + carry * base * place_of(1)
        });
        relation.allocate_eq_with(unmasked, total);

        let room = RistrettoPoint::vartime_multiscalar_mul((0..DIGITS).map(place_of), digits);
        let total = squares.into_iter().fold(start(of_squares), |sum, (value, point)| sum + value * point);
        relation.allocate_eq_with(RistrettoPoint::mul_base(&self.bounds.most_squares().into()) - room, total);
        relation.compile().ok()
    }

    fn tag(self) -> Vec<u8> {
        Purpose(Label::Squares, self.binding).tag()
    }

    fn binding_of(self, width: Width) -> [u8; 32] {
        Label::LengthRanges.bytes(&[self.binding, &[width as u8]])
    }
}

/// What a 32-bit digit is worth in this place.
fn place_of(digit: usize) -> Scalar {
    Scalar::from(1u128 << (32 * digit))
}

/// It does not branch on the value, which is secret.
fn signed(value: i64) -> Scalar {
    Scalar::from((value + (1 << 32)).cast_unsigned()) - place_of(1)
}
