//! Computes a projection in one pass. Every upload of every round goes through this, so it must be cheap.
//!
//! Dense rows over millions of words would not be. So elements are first scattered into buckets, in a way that
//! vector instructions can follow: a random rotation for each block, and a random sign and side for each word.

use std::ops::Range;

use multiversion::multiversion;

use super::projection::{CHECK_ROWS, Coins, ELEMENT_ROWS, LENGTH_ROWS};
use super::{BLOCK_WORDS, Projection, Projections, Projector};
use crate::checks::{CHECK_WORDS, Lanes, add_to_lanes};
use crate::histogram_rows::{self, ROW_WORDS};

/// One random word has a sign and a side for this many words, one in each stripe of a block.
const STRIPES: usize = 16;
/// Words that dense rows take at a time: they stay in the first-level cache with their coins.
const TILE_WORDS: usize = 2048;
/// Two coins for each bucket.
const COINS_PER_GROUP: usize = 4 * BLOCK_WORDS;

/// A projection under way.
pub struct Sketch {
    projector: Projector,
    absorbed: usize,
    /// Two sides of a block each, or the elements themselves if they fit.
    buckets: Vec<u32>,
    lanes: Lanes,
    rows: Vec<u32>,
    coins: Vec<u32>,
}

impl Projector {
    /// Begins a projection of words that come a block at a time.
    pub fn sketch(&self) -> Sketch {
        Sketch::new(*self)
    }

    pub fn project(&self, words: &[u32]) -> Projections {
        let mut sketch = self.sketch();
        words.chunks(self.block).for_each(|block| sketch.absorb(block));
        sketch.finish()
    }
}

impl Sketch {
    /// Takes the next [`BLOCK_WORDS`] words, or all that are left.
    pub fn absorb(&mut self, block: &[u32]) {
        let (shape, first) = (self.projector.shape, self.absorbed);
        let within = |words: Range<usize>| {
            let index = |word: usize| word.saturating_sub(first).min(block.len());
            &block[index(words.start)..index(words.end)]
        };
        let first_row = shape.histogram_words().start;
        let elements = within(0..shape.elements as usize);
        if self.coins.is_empty() {
            self.buckets.extend(elements);
        } else if !elements.is_empty() {
            self.scatter(first / self.projector.block, elements);
        }
        add_to_lanes(&mut self.lanes, first, within(0..shape.update_words()));
        self.rows.extend(within(first_row..first_row + shape.rows() * ROW_WORDS));
        self.absorbed += block.len();
    }

    /// Missing words count as zeros.
    pub fn finish(mut self) -> Projections {
        self.rows.resize(self.projector.shape.rows() * ROW_WORDS, 0);
        let cells = self.rows.as_chunks().0.iter().flat_map(histogram_rows::cells).map(u16::to_le_bytes);
        let mut update = self.update_rows();
        self.add_length_rows(&mut update);
        Projections { update, cells: cells.collect() }
    }

    pub(super) fn update_rows(&self) -> Projection {
        let mut projection = Projection::default();
        self.add_dense_rows(Coins::Elements, 0, &mut projection.rows_mut()[ELEMENT_ROWS]);
        self.projector.check_rows(&self.lanes, &mut projection.rows_mut()[CHECK_ROWS]);
        projection
    }

    /// Each coin has a bit for 32 rows, so each group of 32 takes its own part of the stream.
    pub(super) fn add_length_rows(&self, projection: &mut Projection) {
        for (group, rows) in projection.rows_mut()[LENGTH_ROWS].chunks_mut(32).enumerate() {
            self.add_dense_rows(Coins::Length, group * COINS_PER_GROUP, rows);
        }
    }

    fn new(projector: Projector) -> Self {
        let block = projector.block;
        let scatters = projector.shape.elements as usize > 2 * block;
        let zeros = |len| if scatters { vec![0; len] } else { Vec::new() };
        Self {
            projector,
            absorbed: 0,
            buckets: zeros(2 * block),
            lanes: [0; CHECK_WORDS],
            rows: Vec::new(),
            coins: zeros(block / STRIPES),
        }
    }

    fn scatter(&mut self, index: usize, elements: &[u32]) {
        let (block, stripe, mut rotation) = (self.projector.block, self.coins.len(), [0]);
        self.projector.draw(Coins::Rotations, index, &mut rotation);
        self.projector.draw(Coins::Scatter, index * stripe, &mut self.coins);
        let (left, right) = self.buckets.split_at_mut(block);
        for (number, words) in elements.chunks(stripe).enumerate() {
            let start = (rotation[0] as usize + number * stripe) % block;
            let (fits, bit) = (words.len().min(block - start), 2 * number as u32);
            // A rotation would leave every wide store straddling two cache lines.
            let unaligned = left[start..].as_ptr().align_offset(64).min(fits);
            for part in [0..unaligned, unaligned..fits, fits..words.len()] {
                let first = (start + part.start) % block;
                add_to_sides(
                    &words[part.clone()],
                    &self.coins[part],
                    bit,
                    &mut left[first..],
                    &mut right[first..],
                );
            }
        }
    }

    fn add_dense_rows(&self, coins: Coins, first_coin: usize, rows: &mut [u32]) {
        let mut drawn = [0; 2 * TILE_WORDS];
        for (index, tile) in self.buckets.chunks(TILE_WORDS).enumerate() {
            let (plus, minus) = drawn[..2 * tile.len()].split_at_mut(tile.len());
            self.projector.draw(coins, first_coin + 2 * index * TILE_WORDS, plus);
            self.projector.draw(coins, first_coin + (2 * index + 1) * TILE_WORDS, minus);
            add_tile(tile, plus, minus, rows);
        }
    }
}

/// Bit `bit` of each coin negates its word, and the next bit sends it to the right side.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add_to_sides(words: &[u32], coins: &[u32], bit: u32, left: &mut [u32], right: &mut [u32]) {
    for ((word, coin), (left, right)) in words.iter().zip(coins).zip(left.iter_mut().zip(right)) {
        let (negate, is_right) = (spread(*coin, bit), spread(*coin, bit + 1));
        let signed = (word ^ negate).wrapping_sub(negate);
        *left = left.wrapping_add(signed & !is_right);
        *right = right.wrapping_add(signed & is_right);
    }
}

/// A word's coefficient in row `r` is bit `r` of its first coin, less bit `r` of its second.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add_tile(words: &[u32], plus: &[u32], minus: &[u32], rows: &mut [u32]) {
    for (bit, row) in (0..).zip(rows) {
        let terms = (words.iter().zip(plus).zip(minus)).map(|((word, plus), minus)| {
            (word & spread(*plus, bit)).wrapping_sub(word & spread(*minus, bit))
        });
        *row = terms.fold(*row, u32::wrapping_add);
    }
}

/// A word of all ones if that bit of the coin is set, and otherwise zero.
#[inline(always)]
fn spread(coin: u32, bit: u32) -> u32 {
    (coin.wrapping_shl(31u32.wrapping_sub(bit)).cast_signed() >> 31).cast_unsigned()
}
