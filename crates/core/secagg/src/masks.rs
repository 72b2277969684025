//! Masks: where their seeds come from, and which way each is applied.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::expand::{Sign, expand};
use crate::kdf::Label;
use crate::{MaskKey, RingIndex};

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

    /// These masks and `others`.
    pub fn and(mut self, others: Self) -> Self {
        self.0.extend(others.0);
        self
    }

    /// The masks that do what these do to `words`, and leave all other words alone.
    pub fn within(mut self, words: Range<usize>) -> Self {
        self.0.iter_mut().for_each(|mask| mask.words = overlap(&mask.words, &words));
        self.0.retain(|mask| !mask.words.is_empty());
        self
    }

    /// The masks that cancel these.
    pub fn negated(self) -> Self {
        Self(self.0.into_iter().map(Mask::negated).collect())
    }

    /// How many masks there are. [`Self::apply`] expands each that covers its words.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether [`Self::apply`] does nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
    /// The self mask of the site at `ring_index`, which covers all words but the size histograms.
    pub(crate) fn own(
        context: &[u8; 32],
        ring_index: RingIndex,
        self_seed: &Scalar,
        first_histogram: usize,
    ) -> Self {
        let seed = Label::SelfMask.bytes(&[context, &ring_index.to_le_bytes(), self_seed.as_bytes()]);
        Self { seed, sign: Sign::Plus, words: 0..first_histogram }
    }

    /// The histogram mask of the site at `ring_index`, which covers the size histograms.
    pub(crate) fn histogram(
        context: &[u8; 32],
        ring_index: RingIndex,
        histogram_seed: &Scalar,
        first_histogram: usize,
    ) -> Self {
        let seed =
            Label::HistogramMask.bytes(&[context, &ring_index.to_le_bytes(), histogram_seed.as_bytes()]);
        Self { seed, sign: Sign::Plus, words: first_histogram..ALL_WORDS.end }
    }

    /// The secret words from which a site takes the noise and the rounding of its update. They are never added to an upload.
    pub(crate) fn dither(seed: u32, update: &[u8]) -> Self {
        Self { seed: Label::Dither.bytes(&[&seed.to_le_bytes(), update]), sign: Sign::Plus, words: ALL_WORDS }
    }

    /// The random words with which a site splits its values into two words. They are never added to an upload either.
    pub(crate) fn split(key: &[u8; 32]) -> Self {
        Self { seed: Label::Split.bytes(&[key]), sign: Sign::Plus, words: ALL_WORDS }
    }

    /// The mask of an edge as `own` applies it. The lower ring index adds it and the higher subtracts it.
    pub(crate) fn pairwise(
        context: &[u8; 32],
        secret: &Scalar,
        own: End,
        other: End,
    ) -> Result<Self, InvalidMaskKey> {
        let point = other.key.point().ok_or(InvalidMaskKey { ring_index: other.ring_index })?;
        Ok(Self::agreed(context, &Zeroizing::new((point * secret).compress()), own, other))
    }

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

    pub(crate) fn negated(mut self) -> Self {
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
