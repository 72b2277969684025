//! A proof's bytes, which are also its Fiat-Shamir transcript.
//!
//! Writing or reading an item hashes it, so no message can be left out of a later challenge. The statement fixes the
//! number and size of all items, so a proof holds no lengths or tags, and has exactly one encoding.

use crate::group::{Blinding, ITEM_BYTES, Point, Scalar, decode_points};

/// Why a proof is refused. Each is evidence against a site that signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FalseProof {
    #[error("the commitments or the proof have the wrong length, or hold an invalid point or scalar")]
    Malformed,
    #[error("the noise is not the one that the site pledged")]
    OtherNoise,
    #[error("the proof does not show that the upload is within its bounds")]
    DoesNotHold,
}

/// The hash of the statement and of all messages so far.
pub struct Challenges(blake3::Hasher);

pub struct Writer {
    pub challenges: Challenges,
    bytes: Vec<u8>,
}

pub struct Reader<'a> {
    pub challenges: Challenges,
    rest: &'a [u8],
}

impl Challenges {
    pub fn words(&mut self, count: usize) -> Vec<u128> {
        let mut words = vec![[0; 16]; count];
        self.fill(words.as_flattened_mut());
        words.into_iter().map(u128::from_le_bytes).collect()
    }

    pub fn scalar(&mut self) -> Scalar {
        let mut bytes = [0; 64];
        self.fill(&mut bytes);
        Scalar::from_bytes_mod_order_wide(&bytes)
    }

    fn fill(&mut self, bytes: &mut [u8]) {
        // The mark makes two draws in a row differ.
        self.0.update(b"draw").finalize_xof().fill(bytes);
    }
}

impl Writer {
    /// `statement` has hashed all that the proof is about.
    pub fn new(statement: blake3::Hasher) -> Self {
        Self { challenges: Challenges(statement), bytes: Vec::new() }
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.challenges.0.update(bytes);
        self.bytes.extend(bytes);
    }

    /// Writes `point` under the blinding, which it returns.
    pub fn hidden(&mut self, point: Point, blinding: Blinding) -> Scalar {
        let (point, blinding) = blinding.hide(point);
        self.bytes(point.compress().as_bytes());
        blinding
    }

    /// Writes a commitment to one value, and returns its blinding.
    pub fn hidden_value(&mut self, value: &Scalar, blinding: Blinding) -> Scalar {
        self.hidden(Point::mul_base(value), blinding)
    }

    pub fn scalars(&mut self, scalars: impl IntoIterator<Item = Scalar>) {
        self.bytes(Vec::from_iter(scalars.into_iter().map(|scalar| scalar.to_bytes())).as_flattened());
    }

    /// Writes the low `bytes_each` of each integer.
    pub fn integers(&mut self, integers: &[i128], bytes_each: usize) {
        self.bytes(&Vec::from_iter(
            integers.iter().flat_map(|integer| integer.to_le_bytes().into_iter().take(bytes_each)),
        ));
    }

    /// A copy, for messages that may have to be taken back.
    pub fn draft(&self) -> Self {
        Self { challenges: Challenges(self.challenges.0.clone()), bytes: self.bytes.clone() }
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}

impl<'a> Reader<'a> {
    pub fn new(statement: blake3::Hasher, proof: &'a [u8]) -> Self {
        Self { challenges: Challenges(statement), rest: proof }
    }

    pub fn points(&mut self, count: usize) -> Result<Vec<Point>, FalseProof> {
        decode_points(self.bytes(count * ITEM_BYTES)?).ok_or(FalseProof::Malformed)
    }

    pub fn point_array<const N: usize>(&mut self) -> Result<[Point; N], FalseProof> {
        self.points(N).map(|points| std::array::from_fn(|index| points[index]))
    }

    pub fn scalars(&mut self, count: usize) -> Result<Vec<Scalar>, FalseProof> {
        let decode = |&bytes| Option::from(Scalar::from_canonical_bytes(bytes)).ok_or(FalseProof::Malformed);
        self.bytes(count * ITEM_BYTES)?.as_chunks().0.iter().map(decode).collect()
    }

    /// Reads signed integers of `bytes_each`, which is all that bounds them.
    pub fn integers(&mut self, count: usize, bytes_each: usize) -> Result<Vec<i128>, FalseProof> {
        let decode = |bytes: &[u8]| {
            let mut high = [0; 16];
            high[16 - bytes_each..].copy_from_slice(bytes);
            i128::from_le_bytes(high) >> (128 - 8 * bytes_each)
        };
        Ok(self.bytes(count * bytes_each)?.chunks(bytes_each).map(decode).collect())
    }

    pub fn finish(self) -> Result<(), FalseProof> {
        if self.rest.is_empty() { Ok(()) } else { Err(FalseProof::Malformed) }
    }

    fn bytes(&mut self, count: usize) -> Result<&'a [u8], FalseProof> {
        let bytes = self.rest.split_off(..count).ok_or(FalseProof::Malformed)?;
        self.challenges.0.update(bytes);
        Ok(bytes)
    }
}
