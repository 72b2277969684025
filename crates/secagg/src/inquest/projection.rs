//! What is projected, onto how many rows, and how large each row may be.

use std::fmt;
use std::ops::{Add, Range, Sub};

use serde::{Deserialize, Serialize};

use super::{BLOCK_WORDS, Sketch};
use crate::Masks;
use crate::encoding::TENSOR_WORDS;
use crate::expand::{Sign, expand};
use crate::kdf::Label;

pub const ROWS: usize = 64;

/// Each kind of word has rows of its own, or the slack that large ones need would hide a lie in small ones.
pub(super) const ELEMENT_ROWS: Range<usize> = 0..30;
pub(super) const LIMB_ROWS: Range<usize> = 30..46;
pub(super) const CONTROL_ROWS: Range<usize> = 46..62;
pub(super) const EXACT_ROWS: Range<usize> = 62..ROWS;

/// Selects the rows. A site that knew it before uploading could hide anything, so it prints redacted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge(pub [u8; 32]);

/// Where an upload's kinds of words lie, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub elements: u32,
    pub limbs: u32,
    /// The evaluation's words, which are not projected.
    pub extra: u32,
    /// How many tensors the votes are about.
    pub tensors: u32,
}

/// The most that one site's words may project to, in each group of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    elements: u32,
    limbs: u32,
    control: u32,
}

/// One word for each row, modulo 2^32. It is in halves because serde stops at arrays of 32.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Projection([[u32; ROWS / 2]; 2]);

/// The linear map that a challenge selects.
#[derive(Clone, Copy)]
pub struct Projector {
    pub(super) key: [u8; 32],
    pub(super) shape: Shape,
    /// [`BLOCK_WORDS`], but for tests that weaken it.
    pub(super) block: usize,
}

/// The independent streams of random words from which rows are made.
#[derive(Clone, Copy)]
pub(super) enum Coins {
    Rotations,
    Scatter,
    Elements,
    Limbs,
    Control,
    Exact,
}

impl Shape {
    /// The length of an upload.
    pub fn words(&self) -> usize {
        self.elements as usize + self.tail_words()
    }

    /// Where the votes lie. They are the last words of an upload.
    pub fn vote_words(&self) -> Range<usize> {
        self.elements as usize + self.limbs as usize + self.extra as usize..self.words()
    }

    /// Projecting a shape from elsewhere that is not could take all the memory.
    pub fn is_plausible(&self) -> bool {
        self.tail_words() <= 1 << 26
    }

    pub(super) fn tail_words(&self) -> usize {
        self.limbs as usize + self.extra as usize + self.tensors as usize * TENSOR_WORDS + 1
    }
}

impl Bounds {
    /// Whatever the words, a row exceeds this many times their norm with probability below 3e-8 (Hoeffding).
    pub(crate) const SLACK: f64 = 6.0;

    /// From the largest norms of an honest site's words. A bound of half the ring proves nothing, but is valid.
    pub(crate) fn for_norms(elements: f64, limbs: f64, control: f64) -> Self {
        let bound = |norm: f64| ((Self::SLACK * norm).ceil() as i32).cast_unsigned();
        Self { elements: bound(elements), limbs: bound(limbs), control: bound(control) }
    }

    pub fn of_row(&self, row: usize) -> u32 {
        let groups = [(ELEMENT_ROWS, self.elements), (LIMB_ROWS, self.limbs), (CONTROL_ROWS, self.control)];
        let bound = groups.into_iter().find(|(rows, _)| rows.contains(&row)).map_or(0, |(_, bound)| bound);
        bound.min(i32::MAX.cast_unsigned())
    }
}

impl Projection {
    pub fn from_fn(mut row: impl FnMut(usize) -> u32) -> Self {
        Self(std::array::from_fn(|half| std::array::from_fn(|index| row(half * ROWS / 2 + index))))
    }

    pub fn rows(&self) -> &[u32] {
        self.0.as_flattened()
    }

    pub(super) fn rows_mut(&mut self) -> &mut [u32] {
        self.0.as_flattened_mut()
    }
}

impl Projector {
    pub fn new(challenge: &Challenge, shape: Shape) -> Self {
        let Shape { elements, limbs, extra, tensors } = shape;
        let sizes = [elements, limbs, extra, tensors].map(u32::to_le_bytes);
        Self {
            key: Label::Projection.bytes(&[&challenge.0, sizes.as_flattened()]),
            shape,
            block: BLOCK_WORDS,
        }
    }

    /// For words that come a block at a time.
    pub fn sketch(&self) -> Sketch {
        Sketch::new(*self)
    }

    pub fn project(&self, words: &[u32]) -> Projection {
        let mut sketch = self.sketch();
        words.chunks(self.block).for_each(|block| sketch.absorb(block));
        sketch.finish()
    }

    /// An upload's projection, with the open masks that `cancel` cancels taken out, and with the exact rows less
    /// what they should be. For an honest site, only its masks with counted neighbours keep this from being small.
    pub fn residue(&self, upload: Projection, cancel: &Masks) -> Projection {
        let mut expected = Projection::default();
        self.add_exact_rows(&vec![1; self.shape.tensors as usize], &mut expected);
        upload + self.project_masks(cancel) - expected
    }

    pub(super) fn project_masks(&self, masks: &Masks) -> Projection {
        let (mut sketch, words) = (self.sketch(), self.shape.words());
        let mut block = zeroize::Zeroizing::new(vec![0; self.block.min(words)]);
        for first in (0..words).step_by(self.block) {
            let block = &mut block[..self.block.min(words - first)];
            block.fill(0);
            masks.apply(first, block);
            sketch.absorb(block);
        }
        sketch.finish()
    }

    /// `sums` are those of each tensor's class words.
    pub(super) fn add_exact_rows(&self, sums: &[u32], projection: &mut Projection) {
        let mut coefficients = vec![0; sums.len()];
        for (index, row) in projection.rows_mut()[EXACT_ROWS].iter_mut().enumerate() {
            self.draw(Coins::Exact, index * sums.len(), &mut coefficients);
            let terms =
                sums.iter().zip(&coefficients).map(|(sum, coefficient)| sum.wrapping_mul(*coefficient));
            *row = terms.fold(*row, u32::wrapping_add);
        }
    }

    pub(super) fn draw(&self, coins: Coins, first: usize, words: &mut [u32]) {
        words.fill(0);
        expand([(&Label::Coins.bytes(&[&self.key, &[coins as u8]]), Sign::Plus)].into_iter(), first, words);
    }
}

impl Add for Projection {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::from_fn(|row| self.rows()[row].wrapping_add(other.rows()[row]))
    }
}

impl Sub for Projection {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self::from_fn(|row| self.rows()[row].wrapping_sub(other.rows()[row]))
    }
}

impl fmt::Debug for Challenge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Challenge(redacted)")
    }
}

impl fmt::Debug for Projection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Projection(redacted)")
    }
}
