//! What is projected, onto how many rows, and how large each row may be.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::secagg::checks::{CHECK_WORDS, Lanes};
use crate::secagg::expand::{Sign, expand};
use crate::secagg::histogram_rows;
use crate::secagg::kdf::Label;

/// The rows that release 0.2.0 had. An edge commits to each of them on its own.
pub const ROWS: usize = 64;

/// Each kind of word has rows of its own, or the slack that large ones need would hide a lie in small ones. Low limbs
/// have none, because any value of a limb is worth just a few high words.
pub(super) const HISTOGRAM_ROWS: Range<usize> = 0..16;
pub(super) const ELEMENT_ROWS: Range<usize> = 16..42;
pub(super) const CHECK_ROWS: Range<usize> = 42..ROWS;
/// More rows over the elements, whose squares are added up.
pub(super) const LENGTH_ROWS: Range<usize> = ROWS..256;

/// What one report adds to a report row.
pub(super) const ONE_HISTOGRAM: i32 = 1 << 16;

/// The words that a sketch takes at a time.
/// Two errors of 2^31 cancel if they fall in one bucket, which a cheat can make as likely as 1 in twice this.
pub const BLOCK_WORDS: usize = 1 << 16;

/// Selects the rows. A site that knew it before uploading could hide anything, so it prints redacted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge(pub [u8; 32]);

/// Where an upload's kinds of words lie. Its extra words are not projected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub elements: u32,
    pub limbs: u32,
    pub extra_words: u32,
    /// How many tensors have a histogram row.
    pub tensors: u32,
}

/// The most that one site's elements may project to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    elements: u32,
}

/// One word for each row, modulo 2^32. It is in groups because serde stops at arrays of 32.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Projection([[u32; 32]; LENGTH_ROWS.end / 32]);

/// The two parts of a projection, as they are stored.
pub(super) type FirstRows = [[u32; 32]; ROWS / 32];
pub(super) type LengthRows = [[u32; 32]; (LENGTH_ROWS.end - ROWS) / 32];

/// All that a node keeps of an upload in case of an inquest.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Projections {
    /// The projection of the update, whose histogram rows are zero.
    pub(super) update: FirstRows,
    /// The masked total of each cell of each histogram row, little-endian, since nobody knows yet which will be in doubt.
    /// The bytes of the length rows follow, except in format 6, whose entries have no other place for them.
    pub(super) cells: Vec<[u8; 2]>,
}

/// The linear maps that a challenge selects.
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
    Checks,
    Length,
}

impl Shape {
    /// The most limbs of one element. They reach the least float32 under any limit that can be signed, with any weights.
    pub(crate) const MOST_LIMBS: u8 = 12;

    /// Where the size histograms lie. They are the last words of an upload.
    pub fn histogram_words(&self) -> Range<usize> {
        let first = self.update_words() + self.extra_words as usize;
        first..first + histogram_rows::words(self.tensors as usize)
    }

    /// Projecting a shape from elsewhere that is not could take all the memory.
    pub fn is_plausible(&self) -> bool {
        self.limbs <= self.elements.saturating_mul(Self::MOST_LIMBS.into()) && self.tensors <= 1 << 20
    }

    /// The number of elements, low limbs and check words, with which an upload begins.
    pub(super) fn update_words(&self) -> usize {
        self.elements as usize + self.limbs as usize + CHECK_WORDS
    }

    pub(super) fn rows(&self) -> usize {
        histogram_rows::count(self.tensors as usize)
    }
}

impl Bounds {
    /// Whatever the words, a row exceeds this many times their norm with probability below 3e-8 (Hoeffding).
    const SLACK: f64 = 6.0;

    /// The squares of the length rows may add up to this many times what they do on average for the longest honest words.
    /// Those exceed it with probability below 1e-24 (Chernoff), unless scattering has put their largest values together.
    const SQUARES_SLACK: f64 = 2.5;

    /// Whether the elements' rows may cover at most half of the ring, so that words of noise cannot meet the bounds.
    pub fn is_tight(&self) -> bool {
        self.elements <= 1 << 30
    }

    /// The most that the squares of an honest site's length rows add up to. It is in integers, since all must agree on it.
    pub(super) fn most_squares(&self) -> u128 {
        // A row's square is on average half the square of the norm.
        const TIMES: u128 = (Bounds::SQUARES_SLACK * (LENGTH_ROWS.end - ROWS) as f64 / 2.0) as u128;
        match self.elements < i32::MAX.cast_unsigned() {
            true => (TIMES * u128::from(self.elements).pow(2)).div_ceil((Self::SLACK * Self::SLACK) as u128),
            // The bound was capped, so it does not tell the norm.
            false => (LENGTH_ROWS.len() as u128) << 62,
        }
    }

    /// The values that an honest site's row can have, among the first [`ROWS`].
    pub fn of_row(&self, row: usize) -> RangeInclusive<i32> {
        let bound = i32::try_from(self.elements).unwrap_or(i32::MAX);
        match row {
            _ if HISTOGRAM_ROWS.contains(&row) => 0..=ONE_HISTOGRAM,
            _ if ELEMENT_ROWS.contains(&row) => -bound..=bound,
            _ => 0..=0,
        }
    }
}

impl Projection {
    pub fn rows(&self) -> &[u32] {
        self.0.as_flattened()
    }

    /// The rows that release 0.2.0 had, which encode as its projections did.
    pub fn first_rows(&self) -> [[u32; 32]; ROWS / 32] {
        std::array::from_fn(|group| self.0[group])
    }

    pub(super) fn length_rows(&self) -> LengthRows {
        std::array::from_fn(|group| self.0[ROWS / 32 + group])
    }

    pub(super) fn of(first: FirstRows, length: LengthRows) -> Self {
        Self(std::array::from_fn(|group| *first.get(group).unwrap_or_else(|| &length[group - first.len()])))
    }

    pub(super) fn rows_mut(&mut self) -> &mut [u32] {
        self.0.as_flattened_mut()
    }
}

impl Projector {
    pub fn new(challenge: &Challenge, shape: Shape) -> Self {
        let counts = [shape.elements, shape.limbs, shape.extra_words, shape.tensors].map(u32::to_le_bytes);
        let parts: [&[u8]; 2] = [&challenge.0, counts.as_flattened()];
        Self { key: Label::Projection.bytes(&parts), shape, block: BLOCK_WORDS }
    }

    /// Random multiples of the lanes' totals, which are all zero in an honest upload.
    pub(super) fn check_rows(&self, lanes: &Lanes, rows: &mut [u32]) {
        let mut coefficients = [0; CHECK_WORDS];
        for (index, row) in rows.iter_mut().enumerate() {
            self.draw(Coins::Checks, index * CHECK_WORDS, &mut coefficients);
            let terms =
                lanes.iter().zip(coefficients).map(|(total, coefficient)| total.wrapping_mul(coefficient));
            *row = terms.fold(0, u32::wrapping_add);
        }
    }

    pub(super) fn draw(&self, coins: Coins, first: usize, words: &mut [u32]) {
        words.fill(0);
        expand([(&Label::Coins.bytes(&[&self.key, &[coins as u8]]), Sign::Plus)].into_iter(), first, words);
    }
}

impl fmt::Debug for Challenge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Challenge(redacted)")
    }
}

impl fmt::Debug for Projections {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Projections(redacted)")
    }
}

impl fmt::Debug for Projection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Projection(redacted)")
    }
}
