//! What each set of instructions must provide: arithmetic modulo `p = 2^255 - 19`, with one number in each lane.

/// A number in five limbs of 51 bits, the lowest first.
pub(crate) type Limbs = [u64; 5];

pub(crate) const LOW_51: u64 = (1 << 51) - 1;
pub(crate) const MOST_LANES: usize = 8;

/// An affine point as the factors `(y + x) / 2`, `(y - x) / 2` and `d x y`, in two cache lines.
#[derive(Clone, Copy)]
#[repr(C, align(128))]
pub(crate) struct Entry(pub [u64; 16]);

/// A vector of numbers whose limbs are not carried. Carrying makes a factor, and only factors can be multiplied.
///
/// The methods run vector instructions unchecked. Each implementation is therefore private to its module, whose only
/// entry points require those instructions. All generic code must be inlined into these, or it would be very slow.
pub(crate) trait Field: Copy {
    const LANES: usize;
    type Factor: Copy;

    fn load(lanes: &[Limbs; MOST_LANES]) -> Self;
    /// The numbers, not fully reduced.
    fn store(&self) -> [Limbs; MOST_LANES];
    /// One lane of a factor, as an entry holds it.
    fn for_entry(number: Limbs) -> [u64; 5];
    fn load_entries(lanes: &[&Entry; MOST_LANES]) -> [Self::Factor; 3];

    fn factor(&self) -> Self::Factor;
    fn add(&self, other: &Self) -> Self::Factor;
    fn sub(&self, other: &Self) -> Self::Factor;
    fn mul(a: &Self::Factor, b: &Self::Factor) -> Self;
    /// The same without inlining, which keeps code small where speed matters less.
    fn mul_by_call(a: &Self::Factor, b: &Self::Factor) -> Self;

    /// `other` in the lanes whose bits are set, and `self` in the rest.
    fn blend(&self, other: &Self, lanes: u8) -> Self;
    /// Exchanges the lanes whose bits are set.
    fn swap(a: &mut Self::Factor, b: &mut Self::Factor, lanes: u8);

    #[inline(always)]
    fn constant(limbs: Limbs) -> Self {
        Self::load(&[limbs; MOST_LANES])
    }
}

/// The least number that is congruent to `limbs`, which must be below 2^63.
pub(crate) fn canonical(mut limbs: Limbs) -> Limbs {
    let carry = |limbs: &mut Limbs, first: u64| {
        limbs.iter_mut().fold(first, |carry, limb| {
            let sum = *limb + carry;
            *limb = sum & LOW_51;
            sum >> 51
        })
    };
    let excess = 19 * carry(&mut limbs, 0);
    // The number is now below 2p. It is at least p exactly if adding 19 carries out of the top.
    let is_large = carry(&mut limbs.clone(), excess + 19);
    carry(&mut limbs, excess + 19 * is_large);
    limbs
}

pub(crate) fn from_bytes(bytes: &[u8; 32]) -> Limbs {
    let halves = bytes.as_chunks().0;
    let (low, high) = (u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]));
    [low, low >> 51, low >> 102 | high << 26, high >> 25, high >> 76].map(|limb| limb as u64 & LOW_51)
}

pub(crate) fn to_bytes(limbs: Limbs) -> [u8; 32] {
    let [a, b, c, d, e] = canonical(limbs).map(u128::from);
    let mut bytes = [0; 32];
    bytes[..16].copy_from_slice(&(a | b << 51 | c << 102).to_le_bytes());
    bytes[16..].copy_from_slice(&(c >> 26 | d << 25 | e << 76).to_le_bytes());
    bytes
}

#[cfg(test)]
pub(crate) mod tests {
    use num_bigint::BigUint;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Random points almost never have extreme limbs, so this feeds them to the arithmetic itself.
    pub fn matches_big_integers<F: Field>() {
        let p: BigUint = (BigUint::from(1u8) << 255) - 19u8;
        let big = |number: F, lane: usize| BigUint::from_bytes_le(&to_bytes(number.store()[lane]));
        let mut rng = StdRng::seed_from_u64(1);
        let mut limb = |_| {
            *[0, 1, 1 << 50, LOW_51, LOW_51, LOW_51 - 18, rng.random_range(0..LOW_51)]
                .choose(&mut rng)
                .unwrap()
        };
        for _ in 0..5000 {
            let limbs = [(); 2].map(|()| std::array::from_fn(|_| std::array::from_fn(&mut limb)));
            let [a, b] = limbs.each_ref().map(F::load);
            let (product, square) = (F::mul(&a.factor(), &b.factor()), F::mul(&a.add(&b), &a.sub(&b)));
            let again = F::mul(&product.sub(&square), &square.add(&product));
            for lane in 0..F::LANES {
                let [a, b] = &limbs.map(|limbs| {
                    limbs[lane].iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << 51) + limb)
                });
                let (ab, rest) = (a * b % &p, (a + b) * (a + 2u8 * &p - b) % &p);
                let expected = (&ab + &p - &rest) * (&ab + &rest) % &p;
                assert_eq!([product, square, again].map(|number| big(number, lane)), [ab, rest, expected]);
            }
        }
    }

    #[test]
    fn numbers_around_multiples_of_p_are_reduced_fully() {
        let p = [LOW_51 - 18, LOW_51, LOW_51, LOW_51, LOW_51];
        for times in [1, 2, 3, 1024, 4095] {
            for more in -1..40 {
                let mut limbs = p.map(|limb| limb * times);
                limbs[0] = limbs[0].strict_add_signed(more);
                let least =
                    if more < 0 { [p[0] - 1, p[1], p[2], p[3], p[4]] } else { [more as u64, 0, 0, 0, 0] };
                assert_eq!(canonical(limbs), least);
            }
        }
    }
}
