//! Row blindings, which come from the masks' seeds. They cancel in a sum as the masks do, so unmasking yields their sum
//! and nothing else.

use std::ops::Range;

use zeroize::Zeroizing;

use crate::proofs::group::Scalar;
use crate::proofs::hash::Label;

/// The secret from which one mask's words are expanded.
pub type Seed = [u8; 16];

/// A mask as a site applies it.
#[derive(Clone, Copy)]
pub struct Mask<'a> {
    pub seed: &'a Seed,
    pub is_added: bool,
}

/// The scalar that one seed gives one row.
pub fn derived(label: Label, seed: &Seed, row: usize) -> Scalar {
    signed_sums(label, [Mask { seed, is_added: true }].into_iter(), row..row + 1)[0]
}

/// A seed's stream has a number of six 64-bit limbs for each row, which is within 2^-131 of a uniform scalar. Such
/// numbers are added as integers, and reduced once.
const LIMBS: usize = 6;

fn signed_sums<'a>(
    label: Label,
    masks: impl Iterator<Item = Mask<'a>>,
    rows: Range<usize>,
) -> Zeroizing<Vec<Scalar>> {
    let mut limbs = Zeroizing::new(vec![[0; 8]; LIMBS * rows.len()]);
    let [mut added, mut subtracted] = [(); 2].map(|()| Zeroizing::new(vec![0u128; limbs.len()]));
    for mask in masks {
        let mut stream = Zeroizing::new(Zeroizing::new(label.hasher(&[mask.seed])).finalize_xof());
        stream.set_position((8 * LIMBS * rows.start) as u64);
        stream.fill(limbs.as_flattened_mut());
        let sums = if mask.is_added { &mut added } else { &mut subtracted };
        sums.iter_mut()
            .zip(limbs.iter())
            .for_each(|(sum, &limb)| *sum += u128::from(u64::from_le_bytes(limb)));
    }
    let rows = added.chunks(LIMBS).zip(subtracted.chunks(LIMBS));
    Zeroizing::new(rows.map(|(added, subtracted)| reduced(added) - reduced(subtracted)).collect())
}

fn reduced(sums: &[u128]) -> Scalar {
    let (mut bytes, mut carry) = ([0; 64], 0);
    for (limb, sum) in bytes.as_chunks_mut().0.iter_mut().zip(sums.iter().chain(&[0])) {
        carry += sum;
        *limb = (carry as u64).to_le_bytes();
        carry >>= 64;
    }
    Scalar::from_bytes_mod_order_wide(&bytes)
}
