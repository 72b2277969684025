//! Secret random bits that can be read at any position: AES-128 in counter mode.

use std::fmt;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};

/// The random bits of one seed. Each row has bits of its own: block `b` of row `r` is the encryption of `b` and then `r`,
/// each as 8 little-endian bytes.
#[derive(Clone)]
pub struct Stream(Aes128Enc);

impl Stream {
    pub fn new(seed: &[u8; 16]) -> Self {
        Self(Aes128Enc::new(seed.into()))
    }

    pub fn encrypt(&self, counters: &[Block], bits: &mut [Block]) {
        self.0.encrypt_blocks_b2b(counters, bits).expect("the buffers are equally long");
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Stream(redacted)")
    }
}

pub fn count_from(row: u64, first_block: u64, counters: &mut [Block]) {
    let halves = Block::slice_as_flattened_mut(counters).as_chunks_mut().0;
    for (index, half) in (0..).zip(halves) {
        *half = if index % 2 == 0 { first_block + index / 2 } else { row }.to_le_bytes();
    }
}
