//! Masks: where their seeds come from, and which way each is applied.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use curve25519_dalek::ristretto::CompressedRistretto;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::secagg::expand::{Sign, expand};
use crate::secagg::kdf::Label;
use crate::secagg::{MaskKey, RingIndex};

/// A list of masks, each to be added to a range of words or subtracted from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Masks(pub(crate) Vec<Mask>);

/// A site on the ring has a key with which no mask can be agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the site at ring index {ring_index} has an invalid mask key; form a cohort without it")]
pub struct InvalidMaskKey {
    /// The site at fault.
    pub ring_index: RingIndex,
}

impl Masks {
    /// Applies every mask to `words`, which begin at index `first_word` of the whole vector.
    ///
    /// Disjoint ranges are independent, so callers may split a vector over threads or machines at any offsets.
    pub fn apply(&self, first_word: usize, words: &mut [u32]) {
        let at_hand = first_word..first_word + words.len();
        let ranges: BTreeSet<_> = self.0.iter().map(|mask| (mask.words.start, mask.words.end)).collect();
        for range in ranges.into_iter().map(|(start, end)| start..end) {
            let covered = overlap(&range, &at_hand);
            if !covered.is_empty() {
                let seeds =
                    self.0.iter().filter(|mask| mask.words == range).map(|mask| (&mask.seed, mask.sign));
                expand(seeds, covered.start, &mut words[covered.start - first_word..][..covered.len()]);
            }
        }
    }

    /// How many masks there are. [`Self::apply`] expands each that covers its words.
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }
}

impl fmt::Debug for Masks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Masks({} redacted)", self.len())
    }
}

#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub(crate) struct Mask {
    seed: [u8; 16],
    #[zeroize(skip)]
    sign: Sign,
    /// The words that it covers. Word `k` of an upload always gets word `k` of the seed's stream.
    #[zeroize(skip)]
    words: Range<usize>,
}

const ALL_WORDS: Range<usize> = 0..usize::MAX;

/// One end of an edge of the ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct End {
    pub ring_index: RingIndex,
    pub key: MaskKey,
}

impl Mask {
    /// The same, from the point on which the two ends agree.
    pub(crate) fn agreed(context: &[u8; 32], agreed: &CompressedRistretto, own: End, other: End) -> Self {
        let (low, high, sign) =
            if own < other { (own, other, Sign::Plus) } else { (other, own, Sign::Minus) };
        let seed = Label::PairMask.bytes(&[
            context,
            &low.ring_index.to_le_bytes(),
            low.key.as_bytes(),
            &high.ring_index.to_le_bytes(),
            high.key.as_bytes(),
            agreed.as_bytes(),
        ]);
        Self { seed, sign, words: ALL_WORDS }
    }

    pub(crate) fn seed(&self) -> &[u8; 16] {
        &self.seed
    }

    pub(crate) fn is_added(&self) -> bool {
        matches!(self.sign, Sign::Plus)
    }

    pub fn negated(mut self) -> Self {
        self.sign = match self.sign {
            Sign::Plus => Sign::Minus,
            Sign::Minus => Sign::Plus,
        };
        self
    }
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    one.start.max(other.start)..one.end.min(other.end)
}
