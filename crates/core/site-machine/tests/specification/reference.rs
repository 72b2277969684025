//! A second implementation of a site's keys, shares and masks, written from `spec/protocol.md` alone.
//!
//! It calls nothing of the product, takes AES from another library, and makes each mask in one plain pass.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, UnboundCipherKey};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};

const DOCUMENT: &str = include_str!("../../../../../spec/protocol.md");

pub type Key = [u8; 32];

/// One site in one round.
pub struct Reference {
    pub seed: [u8; 32],
    /// The seed as it was drawn, before it was bound to the committee.
    pub drawn: [u8; 32],
}

/// What the masks of a round depend on.
pub struct Cohort {
    pub context: [u8; 32],
    /// By place on the ring.
    pub mask_keys: Vec<Key>,
    pub reach: usize,
}

/// One row of an upload, before it is masked.
pub struct Row {
    pub index: usize,
    pub bits: usize,
    pub is_report: bool,
    pub words: Vec<u64>,
}

impl Reference {
    pub fn mask_key(&self) -> Key {
        public_key(&self.secret("mask secret"))
    }

    pub fn share_key(&self) -> Key {
        public_key(&scalar("share secret", &[&self.drawn]))
    }

    pub fn is_bound_to(&self, committee: &[u8; 32]) -> bool {
        self.seed == hash::<32>("committee seed", &[&self.drawn, committee])
    }

    /// The ciphertext for each holder.
    pub fn deal(&self, binding: &[u8; 32], holders: &[Key], colluders: usize) -> Vec<Vec<u8>> {
        let threshold = (holders.len() + colluders) / 2 + 1;
        let randomness: [u8; 32] =
            hash("dealing", &[&self.seed, binding, &le(threshold), holders.as_flattened()]);
        let ephemeral = scalar("ephemeral key", &[&randomness]);
        let polynomials = [(0, "self seed"), (1, "mask secret"), (2, "report seed")].map(|(which, label)| {
            let mut stream = stream("polynomial", &[&randomness, &[which]]);
            let coefficients = (1..threshold).map(|_| Scalar::from_bytes_mod_order_wide(&take(&mut stream)));
            Vec::from_iter([self.secret(label)].into_iter().chain(coefficients))
        });
        let ciphertext = |(index, holder): (usize, &Key)| {
            let x = Scalar::from(index as u64 + 1);
            let evaluate = |terms: &Vec<Scalar>| terms.iter().rfold(Scalar::ZERO, |sum, a| sum * x + a);
            let shares = polynomials.each_ref().map(|terms| evaluate(terms).to_bytes());
            let commit = |which: u8| {
                hash::<16>("share commitment", &[binding, &le(index), &[which], &shares[which as usize]])
            };
            let header = [0, 1, 2].map(commit).concat();
            let key: [u8; 32] = hash("parcel key", &[binding, &le(index), &agree(&ephemeral, holder)]);
            let (cipher, mut body) =
                (LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).unwrap()), shares.concat());
            cipher.seal_in_place_append_tag(Nonce::from(&[0; 12]), Aad::from(&header), &mut body).unwrap();
            [header, body].concat()
        };
        holders.iter().enumerate().map(ciphertext).collect()
    }

    /// Masks one row of the site at `place`, and packs it.
    pub fn masked_row(&self, row: Row, place: usize, cohort: &Cohort, pairs: &[([u8; 16], u64)]) -> Vec<u8> {
        let Row { index, bits, is_report, mut words } = row;
        let (mask, secret) =
            if is_report { ("report mask", "report seed") } else { ("self mask", "self seed") };
        let own = hash(mask, &[&cohort.context, &le(place), self.secret(secret).as_bytes()]);
        for &(seed, sign) in [(own, 1)].iter().chain(pairs) {
            add_mask(&mut words, index, bits, seed, sign);
        }
        let mut bytes = vec![0; (words.len() * bits).div_ceil(8)];
        for (at, word) in words.iter().enumerate() {
            (0..bits).for_each(|bit| {
                bytes[(at * bits + bit) / 8] |= ((word >> bit & 1) as u8) << ((at * bits + bit) % 8)
            });
        }
        bytes
    }

    /// The seed and the sign of the mask with each neighbour of the site at `place`.
    pub fn pair_masks(&self, place: usize, cohort: &Cohort) -> Vec<([u8; 16], u64)> {
        let (Cohort { context, mask_keys, reach }, mut pairs) = (cohort, Vec::new());
        for other in 0..mask_keys.len() {
            let apart = place.abs_diff(other);
            if (1..=*reach).contains(&apart.min(mask_keys.len() - apart)) {
                let (i, j) = (place.min(other), place.max(other));
                let agreed = agree(&self.secret("mask secret"), &mask_keys[other]);
                let seed =
                    hash("pair mask", &[context, &le(i), &mask_keys[i], &le(j), &mask_keys[j], &agreed]);
                pairs.push((seed, if place < other { 1 } else { u64::MAX }));
            }
        }
        pairs
    }

    pub fn mark_key(&self) -> [u8; 32] {
        blake3::derive_key("wardround secagg v1 mark key", &self.seed)
    }

    fn secret(&self, label: &str) -> Scalar {
        scalar(label, &[&self.seed])
    }
}

/// Adds `sign` times the seed's stream for this row. Word `j` gets the bits from `j * bits` on.
fn add_mask(words: &mut [u64], row: usize, bits: usize, seed: [u8; 16], sign: u64) {
    let blocks = 0..=(words.len() * bits).div_ceil(128) as u128;
    let mut stream: Vec<[u8; 16]> = blocks.map(|block| (block | (row as u128) << 64).to_le_bytes()).collect();
    let cipher = EncryptingKey::ecb(UnboundCipherKey::new(&AES_128, &seed).unwrap()).unwrap();
    cipher.encrypt(stream.as_flattened_mut()).unwrap();
    for (at, word) in words.iter_mut().enumerate() {
        let window = u128::from_le_bytes(*stream.as_flattened()[at * bits / 8..].first_chunk().unwrap());
        *word = word.wrapping_add(sign.wrapping_mul((window >> (at * bits % 8)) as u64));
    }
}

fn stream(label: &str, parts: &[&[u8]]) -> blake3::OutputReader {
    assert!(DOCUMENT.contains(&format!("(\"{label}\";")), "spec/protocol.md has no label {label:?}");
    let mut hasher = blake3::Hasher::new_derive_key(&format!("wardround secagg v1 {label}"));
    hasher.update(&parts.concat()).finalize_xof()
}

fn take<const N: usize>(stream: &mut blake3::OutputReader) -> [u8; N] {
    let mut bytes = [0; N];
    stream.fill(&mut bytes);
    bytes
}

fn hash<const N: usize>(label: &str, parts: &[&[u8]]) -> [u8; N] {
    take(&mut stream(label, parts))
}

fn scalar(label: &str, parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&hash(label, parts))
}

fn public_key(secret: &Scalar) -> Key {
    RistrettoPoint::mul_base(secret).compress().0
}

fn agree(secret: &Scalar, other: &Key) -> [u8; 32] {
    (CompressedRistretto(*other).decompress().unwrap() * secret).compress().0
}

fn le(number: usize) -> [u8; 4] {
    (number as u32).to_le_bytes()
}
