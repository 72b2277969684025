//! Expands seeds by AES-128 in counter mode, and adds the words modulo 2^32.
//!
//! This loop is most of a round's work, for sites and coordinator alike. It finishes one cache-sized tile under
//! every seed before it moves on, so the vector crosses the memory bus once. `journal/masks.md` has the figures.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};

use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

/// Whether a mask is added or subtracted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Sign {
    Plus,
    Minus,
}

/// Applies each seed's stream to `words`, starting `first_word` words into the stream.
pub(crate) fn expand<'a>(
    seeds: impl Iterator<Item = (&'a [u8; 16], Sign)>,
    first_word: usize,
    mut words: &mut [u32],
) {
    let ciphers: Vec<_> = seeds.map(|(seed, sign)| (Aes128Enc::new(seed.into()), sign)).collect();
    let mut tile = Tile::new();
    let (mut first_block, mut skip) = ((first_word / BLOCK_WORDS) as u64, first_word % BLOCK_WORDS);
    while !words.is_empty() {
        let (covered, rest) = words.split_at_mut(words.len().min(TILE_WORDS - skip));
        let total = tile.total(&ciphers, first_block, (skip + covered.len()).div_ceil(BLOCK_WORDS));
        add_words(covered, &total[skip..]);
        (words, first_block, skip) = (rest, first_block + TILE_BLOCKS as u64, 0);
    }
}

/// Adds `words` to `sum` modulo 2^32, as far as both go. It is compiled once for each width of vector.
pub fn add_words(sum: &mut [u32], words: &[u32]) {
    sum.iter_mut().zip(words).for_each(|(total, word)| *total = total.wrapping_add(*word));
}

const BLOCK_WORDS: usize = 4;
const TILE_BLOCKS: usize = 256;
const TILE_WORDS: usize = TILE_BLOCKS * BLOCK_WORDS;

/// Scratch space, aligned so that no wide load straddles two cache lines.
#[repr(C, align(64))]
struct Tile {
    counters: [Block; TILE_BLOCKS],
    stream: [Block; TILE_BLOCKS],
    total: [u32; TILE_WORDS],
}

impl Tile {
    fn new() -> Self {
        let blocks = [Block::default(); TILE_BLOCKS];
        Self { counters: blocks, stream: blocks, total: [0; TILE_WORDS] }
    }

    /// The signed sum of all streams over `blocks` blocks. The counters are built once and serve every seed.
    fn total(&mut self, ciphers: &[(Aes128Enc, Sign)], first_block: u64, blocks: usize) -> &[u32] {
        let (counters, stream) = (&mut self.counters[..blocks], &mut self.stream[..blocks]);
        count_from(first_block, Block::slice_as_flattened_mut(counters).as_chunks_mut().0);
        self.total.fill(0);
        for (cipher, sign) in ciphers {
            cipher.encrypt_blocks_b2b(counters, stream).expect("the buffers are equally long");
            accumulate(&mut self.total, Block::slice_as_flattened(stream).as_chunks().0, *sign);
        }
        &self.total
    }
}

impl Drop for Tile {
    fn drop(&mut self) {
        Block::slice_as_flattened_mut(&mut self.stream).zeroize();
        self.total.zeroize();
    }
}

/// Writes consecutive counters, each a little-endian number of 128 bits.
fn count_from(first: u64, halves: &mut [[u8; 8]]) {
    for (index, half) in (0..).zip(halves) {
        *half = if index % 2 == 0 { first + index / 2 } else { 0 }.to_le_bytes();
    }
}

/// Compiled once for each width of vector, and chosen at run time as the cipher is.
fn accumulate(total: &mut [u32], stream: &[[u8; 4]], sign: Sign) {
    let pairs = total.iter_mut().zip(stream.iter().copied().map(u32::from_le_bytes));
    match sign {
        Sign::Plus => pairs.for_each(|(word, mask)| *word = word.wrapping_add(mask)),
        Sign::Minus => pairs.for_each(|(word, mask)| *word = word.wrapping_sub(mask)),
    }
}
