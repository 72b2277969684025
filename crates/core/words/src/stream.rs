//! Secret random bits that can be read at any position: AES-128 in counter mode.

use std::fmt;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use multiversion::multiversion;

/// The random bits of one seed. Each row has bits of its own: block `b` of row `r` is the encryption of `b` and then `r`,
/// each as 8 little-endian bytes.
#[derive(Clone)]
pub struct Stream(Aes128Enc);

impl Stream {
    pub fn new(seed: &[u8; 16]) -> Self {
        Self(Aes128Enc::new(seed.into()))
    }

    /// The words of 32 bits from `first` to `first + len` of a row, as little-endian bytes. `room` is scratch space.
    pub fn words<'a>(&self, row: usize, first: usize, len: usize, room: &'a mut Vec<u8>) -> &'a [[u8; 4]] {
        room.resize(16 * (first % 4 + len).div_ceil(4), 0);
        let blocks = Block::slice_as_chunks_mut(room).0;
        count_from(row as u64, first as u64 / 4, blocks);
        self.0.encrypt_blocks(blocks);
        &room.as_chunks().0[first % 4..][..len]
    }

    pub(crate) fn encrypt(&self, counters: &[Block], bits: &mut [Block]) {
        self.0.encrypt_blocks_b2b(counters, bits).expect("the buffers are equally long");
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Stream(redacted)")
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn count_from(row: u64, first_block: u64, counters: &mut [Block]) {
    let halves = Block::slice_as_flattened_mut(counters).as_chunks_mut().0;
    for (index, half) in (0..).zip(halves) {
        *half = if index % 2 == 0 { first_block + index / 2 } else { row }.to_le_bytes();
    }
}
