//! Turns bytes into numbers whose sum over the sites gives those bytes if all sites have the same, and otherwise looks random.
//!
//! For each *symbol* `v` of three bytes, a site sends `r` and `r v` modulo a prime, with a secret random `r`. The ratio of the
//! two sums is `v` if all sites have that symbol. If two honest sites differ in it, the pair of sums is uniform. The bytes are
//! first encrypted under their own hash, so that sites which differ anywhere differ in nearly every symbol.

use std::iter;

use blake3::{Hasher, OutputReader};

const SYMBOL_BYTES: usize = 3;
/// The least prime above all symbols.
const PRIME: u64 = (1 << 24) + 43;
/// Words are added as integers, so each gets a random multiple of the prime below this, which hides the carries.
const MULTIPLES: u64 = 1 << 14;
/// No word reaches this. The total of the most sites is still exact in float64.
pub(super) const LIMIT: f64 = (PRIME * MULTIPLES) as f64;
const KEY_BYTES: usize = 18;
/// So many symbols share one more that makes their sum zero. It stands in for a symbol whose `r` happen to add up to zero.
const BLOCK: usize = 255;

pub(super) fn words_for(bytes: usize) -> usize {
    let symbols = (KEY_BYTES + bytes).div_ceil(SYMBOL_BYTES);
    2 * (symbols + symbols.div_ceil(BLOCK))
}

/// Appends one site's words.
pub(super) fn blind(bytes: &[u8], secret: &mut OutputReader, words: &mut Vec<f64>) {
    let key = key_of(bytes);
    let mut random = [[0; 16]; BLOCK + 1];
    for block in [&key[..], &encrypt(&key, bytes)].concat().chunks(BLOCK * SYMBOL_BYTES) {
        let symbols =
            block.chunks(SYMBOL_BYTES).map(|it| it.iter().rfold(0, |v, &byte| v << 8 | u64::from(byte)));
        let spare = PRIME - symbols.clone().sum::<u64>() % PRIME;
        secret.fill(random.as_flattened_mut());
        for (symbol, random) in symbols.chain([spare]).zip(random.map(u128::from_le_bytes)) {
            let r = random as u64 % PRIME;
            let word =
                |residue: u64, shift: u32| (residue + PRIME * ((random >> shift) as u64 % MULTIPLES)) as f64;
            words.extend([word(r, 64), word(r * symbol % PRIME, 96)]);
        }
    }
}

/// The `len` bytes that every site has, if they all have the same.
pub(super) fn read(sums: &[f64], len: usize) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    for block in sums.as_chunks().0.chunks(BLOCK + 1) {
        let [blinds, products] =
            [0, 1].map(|it| Vec::from_iter(block.iter().map(|pair: &[f64; 2]| pair[it] as u64 % PRIME)));
        let ratio = |(inverse, product): (u64, u64)| (inverse > 0).then_some(product * inverse % PRIME);
        let symbols = Vec::from_iter(iter::zip(inverses(&blinds), products).map(ratio));
        let missing = (PRIME - symbols.iter().flatten().sum::<u64>() % PRIME) % PRIME;
        if missing > 0 && !symbols.contains(&None) {
            return None;
        }
        for symbol in symbols.split_last()?.1 {
            bytes.extend(&symbol.unwrap_or(missing).to_le_bytes()[..SYMBOL_BYTES]);
        }
    }
    let (key, rest) = bytes.split_first_chunk()?;
    Some(encrypt(key, rest.get(..len)?)).filter(|bytes| key_of(bytes) == *key)
}

fn key_of(bytes: &[u8]) -> [u8; KEY_BYTES] {
    let mut key = [0; KEY_BYTES];
    Hasher::new_derive_key("wardround copies v1 key").update(bytes).finalize_xof().fill(&mut key);
    key
}

/// It also decrypts.
fn encrypt(key: &[u8; KEY_BYTES], bytes: &[u8]) -> Vec<u8> {
    let mut stream = vec![0; bytes.len()];
    Hasher::new_derive_key("wardround copies v1 stream").update(key).finalize_xof().fill(&mut stream);
    iter::zip(stream, bytes).map(|(a, b)| a ^ b).collect()
}

/// The inverse of each value, or 0 for 0. Montgomery's trick takes one true inversion for all of them.
fn inverses(values: &[u64]) -> Vec<u64> {
    let (mut inverses, mut product) = (Vec::with_capacity(values.len()), 1);
    for &value in values {
        inverses.push(if value == 0 { 0 } else { product });
        product = product * value.max(1) % PRIME;
    }
    let mut rest = inverse(product);
    for (inverse, &value) in iter::zip(&mut inverses, values).rev() {
        *inverse = *inverse * rest % PRIME;
        rest = rest * value.max(1) % PRIME;
    }
    inverses
}

/// By Fermat's little theorem.
fn inverse(value: u64) -> u64 {
    let step = |so_far: u64, bit: u32| {
        let square = so_far * so_far % PRIME;
        if (PRIME - 2) >> bit & 1 == 1 { square * value % PRIME } else { square }
    };
    (0..=PRIME.ilog2()).rfold(1, step)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn total(sites: &[&[u8]]) -> Vec<f64> {
        let mut total = vec![0.0; words_for(sites[0].len())];
        for (site, bytes) in sites.iter().enumerate() {
            let mut words = Vec::new();
            blind(bytes, &mut Hasher::new().update(&site.to_le_bytes()).finalize_xof(), &mut words);
            assert!(words.len() == total.len() && words.iter().all(|&word| word < LIMIT));
            total.iter_mut().zip(words).for_each(|(sum, word)| *sum += word);
        }
        total
    }

    #[test]
    fn bytes_come_back_only_if_every_site_has_the_same() {
        for len in [1, 2, 3, 747, 748, 5000] {
            let same = encrypt(&[0; KEY_BYTES], &vec![0; len]);
            let mut other = same.clone();
            other[len - 1] ^= 1;
            assert_eq!(read(&total(&[&same, &same, &other]), len), None);
            assert_eq!(read(&total(&[&same[..]; 3]), len), Some(same));
        }
        assert_eq!(read(&total(&vec![&[255; 8][..]; 10_000]), 8).unwrap(), [255; 8]);
    }

    #[test]
    fn a_symbol_whose_blinds_cancel_is_made_up_from_its_block() {
        let mut sums = total(&[&[7; 2000][..]; 3]);
        sums[40..42].fill(0.0);
        sums[600..602].fill(0.0);
        assert_eq!(read(&sums, 2000).unwrap(), [7; 2000]);
    }
}
