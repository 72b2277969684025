//! Sums of products of scalars. The library reduces after every operation, and these reduce once, at the end.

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
        let mut sums = [0i128; 4];
        for (index, limb) in limbs.into_iter().enumerate() {
            sums[23 * index / 64] += i128::from(limb) << (23 * index % 64);
        }
        Self::from_sums(sums)
    }

    /// `Σ sums[i] 2^(64 i)`. The last sum is below 2^126.5, and the others are below 2^120.
    #[inline(always)]
    fn from_sums(mut sums: [i128; 4]) -> Self {
        /// The group's order, less 2^252.
        const EXCESS: [i128; 2] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6];
        // Taking off one order less than the nearest multiple leaves about 2^252.
        let orders = ((sums[3] + (1 << 59)) >> 60) - 1;
        let (low, high) = (i128::from(orders as u64), i128::from((orders >> 64) as i64));
        sums[0] -= low * EXCESS[0];
        sums[1] -= low * EXCESS[1] + high * EXCESS[0];
        sums[2] -= high * EXCESS[1];
        sums[3] -= orders << 60;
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

impl From<u64> for Wide {
    #[inline]
    fn from(word: u64) -> Self {
        Self([word, 0, 0, 0])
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
    let mut sum = Products::default();
    for (&left, &right) in left.iter().zip(right) {
        sum.add(left.into().0, right.into().0);
    }
    sum.reduced().scalar()
}

/// `Σ factors[a] rows[a]`.
pub fn fold<T: Copy + Into<Wide>>(rows: &[impl AsRef<[T]>], factors: &[u128]) -> Vec<Wide> {
    let column = |column: usize| {
        let mut sum = Products::default();
        for (row, &factor) in rows.iter().zip(factors) {
            sum.add(row.as_ref()[column].into().0, [factor as u64, (factor >> 64) as u64]);
        }
        sum.reduced()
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

    /// The whole sum, which is below 2^576.
    #[inline(always)]
    fn reduced(&self) -> Wide {
        /// `2^256`, `2^320` and so on, modulo the group's order.
        const WORTHS: [[u64; 4]; 5] = [
            [0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff],
            [0x5812631a5cf5d3ed, 0x93b8c838d39a5e06, 0xb2106215d086329a, 0x0ffffffffffffffe],
            [0x39822129a02a6271, 0xb64a7f435e4fdd95, 0x7ed9ce5a30a2c131, 0x02106215d086329a],
            [0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131],
            [0xa40611e3449c0f01, 0xd00e1ba768859347, 0xceec73d217f5be65, 0x0399411b7c309a3d],
        ];
        let (mut limbs, mut carry) = ([0; 9], 0);
        for (k, limb) in limbs[..8].iter_mut().enumerate() {
            let (sum, overflowed) = self.sums[k].overflowing_add(carry);
            *limb = sum as u64;
            carry = sum >> 64 | u128::from(self.overflows[k] + u64::from(overflowed)) << 64;
        }
        limbs[8] = carry as u64;
        let mut sums: [i128; 4] = std::array::from_fn(|k| limbs[k].into());
        for (&limb, worth) in limbs[4..].iter().zip(WORTHS) {
            let products = worth.map(|part| u128::from(limb) * u128::from(part));
            for k in 0..3 {
                sums[k] += i128::from(products[k] as u64);
                sums[k + 1] += (products[k] >> 64).cast_signed();
            }
            sums[3] += products[3].cast_signed();
        }
        Wide::from_sums(sums)
    }
}
