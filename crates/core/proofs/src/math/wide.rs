//! Sums of products of scalars. The library reduces after every operation, and these reduce once, at the end.

use std::sync::LazyLock;

use crate::group::Scalar;

/// An integer below 2^253 that stands for a scalar, in limbs of 64 bits. It need not be reduced.
#[derive(Clone, Copy, Default)]
pub struct Wide([u64; 4]);

/// The distance in bits between the parts of [`Wide::from_parts`].
pub(super) const PART_BITS: u32 = 43;

impl Wide {
    /// `low + middle 2^43 + high 2^86`. The group's order is added, which makes it positive.
    #[inline]
    pub(super) fn from_parts([low, middle, high]: [i128; 3]) -> Self {
        const ORDER: (u128, i128) = (0x14def9dea2f79cd65812631a5cf5d3ed, 1 << 124);
        let shifted = |part: i128, bits: u32| (part.cast_unsigned() << bits, part >> (128 - bits));
        let terms =
            [(low.cast_unsigned(), low >> 127), shifted(middle, PART_BITS), shifted(high, 2 * PART_BITS)];
        let (low, high) = terms.into_iter().fold(ORDER, |sum, term| {
            let (low, carry) = sum.0.overflowing_add(term.0);
            (low, sum.1 + term.1 + i128::from(carry))
        });
        Self([low as u64, (low >> 64) as u64, high as u64, (high >> 64) as u64])
    }

    /// `Σ limbs[i] 2^(23 i)`, for limbs of at most 2^51.
    #[inline]
    pub fn from_limbs(limbs: [i64; 11]) -> Self {
        /// The group's order, less 2^252.
        const EXCESS: [i128; 2] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6];
        let mut sums = [0i128; 4];
        for (index, limb) in limbs.into_iter().enumerate() {
            sums[23 * index / 64] += i128::from(limb) << (23 * index % 64);
        }
        // Taking off one order less than the nearest multiple leaves about 2^252.
        let orders = ((sums[3] + (1 << 59)) >> 60) as i64 - 1;
        sums[0] -= i128::from(orders) * EXCESS[0];
        sums[1] -= i128::from(orders) * EXCESS[1];
        sums[3] -= i128::from(orders) << 60;
        let mut carry = 0;
        Self(sums.map(|sum| {
            carry = (carry >> 64) + sum;
            carry as u64
        }))
    }

    pub fn scalar(self) -> Scalar {
        Scalar::from_bytes_mod_order(bytemuck::cast(self.0.map(u64::to_le)))
    }
}

impl From<Scalar> for Wide {
    #[inline]
    fn from(scalar: Scalar) -> Self {
        Self(bytemuck::cast::<_, [u64; 4]>(scalar.to_bytes()).map(u64::from_le))
    }
}

impl From<i128> for Wide {
    #[inline]
    fn from(integer: i128) -> Self {
        Self::from_parts([integer, 0, 0])
    }
}

impl From<i64> for Wide {
    #[inline]
    fn from(integer: i64) -> Self {
        i128::from(integer).into()
    }
}

impl From<u128> for Wide {
    #[inline]
    fn from(word: u128) -> Self {
        Self([word as u64, (word >> 64) as u64, 0, 0])
    }
}

/// The inner product, as far as both go.
pub fn dot(left: &[impl Copy + Into<Wide>], right: &[impl Copy + Into<Wide>]) -> Scalar {
    static TWO_TO_512: LazyLock<Scalar> =
        LazyLock::new(|| Scalar::from_bytes_mod_order_wide(&[0xff; 64]) + Scalar::ONE);
    let mut sum = Products::default();
    for (&left, &right) in left.iter().zip(right) {
        sum.add(left.into().0, right.into().0);
    }
    let (low, high) = sum.carried();
    low + Scalar::from(high) * *TWO_TO_512
}

/// `Σ factors[a] rows[a]`.
pub fn fold<T: Copy + Into<Wide>>(rows: &[impl AsRef<[T]>], factors: &[u128]) -> Vec<Wide> {
    let column = |column: usize| {
        let mut sum = Products::default();
        for (row, &factor) in rows.iter().zip(factors) {
            sum.add(row.as_ref()[column].into().0, [factor as u64, (factor >> 64) as u64]);
        }
        // Each product is below 2^381, so nothing is carried past 2^512.
        Wide::from(sum.carried().0)
    };
    (0..rows[0].as_ref().len()).map(column).collect()
}

/// For each worth `2^(64 k)`, the sum of the limbs' products and how often it overflowed.
#[derive(Default)]
struct Products {
    sums: [u128; 8],
    overflows: [u64; 8],
}

impl Products {
    #[inline(always)]
    fn add<const N: usize>(&mut self, left: [u64; 4], right: [u64; N]) {
        for (i, &left) in left.iter().enumerate() {
            for (j, &right) in right.iter().enumerate() {
                let (sum, overflowed) =
                    self.sums[i + j].overflowing_add(u128::from(left) * u128::from(right));
                self.sums[i + j] = sum;
                self.overflows[i + j] = self.overflows[i + j].wrapping_add(overflowed.into());
            }
        }
    }

    /// The low 512 bits as a scalar, and the rest.
    #[inline(always)]
    fn carried(&self) -> (Scalar, u128) {
        let (mut bytes, mut carry) = ([0; 64], 0);
        for (k, limb) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            let (sum, overflowed) = self.sums[k].overflowing_add(carry);
            *limb = (sum as u64).to_le_bytes();
            carry = sum >> 64 | u128::from(self.overflows[k] + u64::from(overflowed)) << 64;
        }
        (Scalar::from_bytes_mod_order_wide(&bytes), carry)
    }
}
