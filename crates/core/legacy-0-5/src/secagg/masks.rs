//! Masks: where their seeds come from, which rows each covers, and which way it is applied.

use crate::proofs::{Row, Seed};
use crate::words::{Sign, Stream, Width, Words};

use curve25519_dalek::ristretto::CompressedRistretto;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::secagg::kdf::Label;
use crate::secagg::proof::Purpose;
use crate::secagg::{Disclosure, MaskKey, RingIndex};

/// One end of an edge of the ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct End {
    pub ring_index: RingIndex,
    pub key: MaskKey,
}

/// A site on the ring has a key with which no mask can be agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the site at ring index {ring_index} has an invalid mask key; form a cohort without it")]
pub struct InvalidMaskKey {
    /// The site at fault.
    pub ring_index: RingIndex,
}

/// The words that one seed's mask has in a row, before any sign. This is the `MaskWords`
/// that blame needs.
pub fn mask_words(seed: &Seed, row: &Row, words: &mut [u64]) {
    let width = Width::new(row.word_bits).expect("a layout has only valid widths");
    let mut mask = Zeroizing::new(Words::zeros(width, words.len()));
    mask.mask(&[(Stream::new(seed), Sign::Plus)], row.index, 0);
    mask.read_signed(0, bytemuck::cast_slice_mut(words));
}

impl Disclosure {
    /// The seed of the mask between two sites, if this is what `Secrets::open_edge` gave the
    /// first of them.
    pub fn edge_seed(&self, context: &[u8; 32], (opener, other): (End, End)) -> Option<Seed> {
        let agreed =
            self.agreed(Purpose(Label::EdgeOpening, context), opener.key.point()?, other.key.point()?)?;
        Some(MaskSeed::agreed(context, &agreed, opener, other).0)
    }
}

#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct MaskSeed(pub Seed);

impl MaskSeed {
    /// The seed of an edge, from the point on which its two ends agree.
    pub fn agreed(context: &[u8; 32], agreed: &CompressedRistretto, one: End, other: End) -> Self {
        let (low, high) = (one.min(other), one.max(other));
        Self(Label::PairMask.bytes(&[
            context,
            &low.ring_index.to_le_bytes(),
            low.key.as_bytes(),
            &high.ring_index.to_le_bytes(),
            high.key.as_bytes(),
            agreed.as_bytes(),
        ]))
    }
}
