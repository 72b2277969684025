//! Masks: seeds, and their expansion by AES-128 in counter mode into words that are added modulo 2^32.

use std::fmt;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::MaskKey;
use crate::kdf::Label;

/// A list of masks, each to be added or subtracted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Masks(pub(crate) Vec<Mask>);

/// A site on the ring has a key with which no mask can be agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the site at place {place} has an invalid mask key; form a cohort without it")]
pub struct InvalidMaskKey {
    /// The site at fault.
    pub place: u32,
}

const BLOCK_WORDS: usize = 4;
/// A tile, its counters and one mask's stream fit in a 32 KiB first-level cache together.
const TILE_WORDS: usize = 2560;

impl Masks {
    /// Applies every mask to `words`, which begin at index `first_word` of the whole vector.
    ///
    /// Disjoint ranges are independent, so callers may split a vector over threads or machines at any offsets.
    pub fn apply(&self, first_word: usize, words: &mut [u32]) {
        let ciphers: Vec<_> =
            self.0.iter().map(|mask| (Aes128Enc::new((&mask.seed).into()), mask.sign)).collect();
        let (to_boundary, skip) =
            ((BLOCK_WORDS - first_word % BLOCK_WORDS) % BLOCK_WORDS, first_word % BLOCK_WORDS);
        let (head, aligned) = words.split_at_mut(to_boundary.min(words.len()));
        let mut expander = Expander::default();
        expander.apply(&ciphers, (first_word / BLOCK_WORDS) as u128, skip, head);
        let first_blocks = (first_word.div_ceil(BLOCK_WORDS) as u128..).step_by(TILE_WORDS / BLOCK_WORDS);
        for (tile, first_block) in aligned.chunks_mut(TILE_WORDS).zip(first_blocks) {
            expander.apply(&ciphers, first_block, 0, tile);
        }
    }

    /// How many masks [`Self::apply`] expands, which is what it costs.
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
}

/// One end of an edge of the ring.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct End {
    pub(crate) place: u32,
    pub(crate) key: MaskKey,
}

impl Mask {
    /// The self mask of the site at `place`.
    pub(crate) fn own(context: &[u8; 32], place: u32, self_seed: &Scalar) -> Self {
        Self {
            seed: Label::SelfMask.bytes(&[context, &place.to_le_bytes(), self_seed.as_bytes()]),
            sign: Sign::Plus,
        }
    }

    /// The mask of an edge as `own` applies it. The lower place adds it and the higher subtracts it.
    pub(crate) fn pairwise(
        context: &[u8; 32],
        secret: &Scalar,
        own: End,
        other: End,
    ) -> Result<Self, InvalidMaskKey> {
        let point = other.key.point().ok_or(InvalidMaskKey { place: other.place })?;
        let agreed = Zeroizing::new((point * secret).compress());
        let (low, high, sign) =
            if own < other { (own, other, Sign::Plus) } else { (other, own, Sign::Minus) };
        let seed = Label::PairMask.bytes(&[
            context,
            &low.place.to_le_bytes(),
            low.key.as_bytes(),
            &high.place.to_le_bytes(),
            high.key.as_bytes(),
            agreed.as_bytes(),
        ]);
        Ok(Self { seed, sign })
    }

    pub(crate) fn negated(mut self) -> Self {
        self.sign = match self.sign {
            Sign::Plus => Sign::Minus,
            Sign::Minus => Sign::Plus,
        };
        self
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Sign {
    Plus,
    Minus,
}

/// Scratch space for one tile. Its counter blocks are built once and encrypted under every seed, in the widest
/// batches that the processor has.
#[derive(Default)]
struct Expander {
    counters: Vec<Block>,
    stream: Vec<Block>,
}

impl Expander {
    /// `tile` begins `skip` words into `first_block`.
    fn apply(&mut self, ciphers: &[(Aes128Enc, Sign)], first_block: u128, skip: usize, tile: &mut [u32]) {
        let blocks = (skip + tile.len()).div_ceil(BLOCK_WORDS);
        self.counters.clear();
        self.counters.extend((first_block..).take(blocks).map(|index| Block::from(index.to_le_bytes())));
        self.stream.resize(blocks, Block::default());
        for (cipher, sign) in ciphers {
            cipher
                .encrypt_blocks_b2b(&self.counters, &mut self.stream)
                .expect("the buffers are equally long");
            let mask = &Block::slice_as_flattened(&self.stream).as_chunks().0[skip..];
            match sign {
                Sign::Plus => fold(tile, mask, u32::wrapping_add),
                Sign::Minus => fold(tile, mask, u32::wrapping_sub),
            }
        }
    }
}

fn fold(tile: &mut [u32], mask: &[[u8; 4]], operation: impl Fn(u32, u32) -> u32) {
    for (word, bytes) in tile.iter_mut().zip(mask) {
        *word = operation(*word, u32::from_le_bytes(*bytes));
    }
}
