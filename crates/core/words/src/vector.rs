//! The vector, its bytes, and its conversion to and from signed integers.

use std::fmt;

use zeroize::Zeroize;

use crate::carry::{Limb, TILE_LIMBS, add_tile, top_bits};
use crate::packing::{GROUP, SPARE_BYTES, pack, unpack};

/// The number of bits in a word, from 1 to 64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Width(u8);

/// Words of one width. Word `j` is the bits from `j * width` on, counted from the least bit of the first byte.
#[derive(Clone, PartialEq, Eq, Zeroize)]
pub struct Words {
    #[zeroize(skip)]
    width: Width,
    len: usize,
    /// The words, and then spare bytes. All bits after the last word are zero.
    bytes: Vec<u8>,
}

/// Why bytes are not a vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the words take {expected} bytes, and there are {found}")]
    Length { expected: usize, found: usize },
    #[error("the bits after the last word are not zero")]
    Padding,
}

impl Width {
    pub const fn new(bits: u8) -> Option<Self> {
        if matches!(bits, 1..=64) { Some(Self(bits)) } else { None }
    }

    /// The least width whose signed words hold `magnitude` and its negative, or 64.
    pub fn holding(magnitude: u64) -> Self {
        Self((65 - magnitude.leading_zeros()).min(64) as u8)
    }

    pub const fn bits(self) -> usize {
        self.0 as usize
    }

    /// The bytes that so many words take.
    pub const fn bytes(self, len: usize) -> usize {
        len.saturating_mul(self.bits()).div_ceil(8)
    }
}

impl Words {
    pub fn zeros(width: Width, len: usize) -> Self {
        Self { width, len, bytes: vec![0; width.bytes(len) + SPARE_BYTES] }
    }

    /// Packs each value modulo `2^width`.
    pub fn from_signed(width: Width, values: &[i64]) -> Self {
        let mut words = Self::zeros(width, values.len());
        pack_all(width, values, &mut words.bytes);
        words
    }

    /// Reads what [`Self::as_bytes`] gave. Each vector has exactly one form.
    pub fn from_bytes(width: Width, len: usize, bytes: &[u8]) -> Result<Self, Malformed> {
        let (expected, found) = (width.bytes(len), bytes.len());
        if found != expected {
            return Err(Malformed::Length { expected, found });
        }
        let mut words = Self::zeros(width, len);
        words.bytes[..found].copy_from_slice(bytes);
        words.clear_padding();
        if words.as_bytes().last() == bytes.last() { Ok(words) } else { Err(Malformed::Padding) }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.width.bytes(self.len)]
    }

    pub fn width(&self) -> Width {
        self.width
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Fills `values` with the words from `first` on, read in two's complement.
    ///
    /// # Panics
    /// If there are too few words.
    pub fn read_signed(&self, first: usize, values: &mut [i64]) {
        assert!(first + values.len() <= self.len, "the vector has only {} words", self.len);
        let bits = self.width.bits();
        let from_word = |index: usize| &self.bytes[index / GROUP * bits..];
        let (head, body) = values.split_at_mut(values.len().min(first.next_multiple_of(GROUP) - first));
        let ((groups, tail), middle) = (body.as_chunks_mut(), first + head.len());
        unpack(bits, from_word(middle), groups);
        for (index, part) in [(first, head), (middle + GROUP * groups.len(), tail)] {
            if !part.is_empty() {
                let mut group = [[0; GROUP]];
                unpack(bits, from_word(index), &mut group);
                part.copy_from_slice(&group[0][index % GROUP..][..part.len()]);
            }
        }
    }

    /// Fills `values` from the words at the start of `bytes`, as [`Self::from_bytes`] and [`Self::read_signed`] would. If enough
    /// other bytes follow, it does not copy the words first.
    pub fn read_signed_from(width: Width, bytes: &[u8], values: &mut [i64]) -> Result<(), Malformed> {
        let (len, own_bytes) = (values.len(), width.bytes(values.len()));
        match values.as_chunks_mut() {
            (groups, []) if bytes.len() >= own_bytes + size_of::<Limb>() => {
                unpack(width.bits(), bytes, groups)
            }
            _ => {
                Self::from_bytes(width, len, bytes.get(..own_bytes).unwrap_or(bytes))?.read_signed(0, values)
            }
        }
        Ok(())
    }

    /// All words, read in two's complement.
    pub fn to_signed(&self) -> Vec<i64> {
        let mut values = vec![0; self.len];
        self.read_signed(0, &mut values);
        values
    }

    /// Adds word by word, modulo `2^width`.
    ///
    /// # Panics
    /// If the widths or the lengths differ.
    pub fn add(&mut self, other: &Self) {
        self.combine(other, false);
    }

    /// The inverse of [`Self::add`].
    pub fn subtract(&mut self, other: &Self) {
        self.combine(other, true);
    }

    pub(crate) fn bytes_with_spare(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    pub(crate) fn limbs_mut(&mut self) -> &mut [Limb] {
        let limbs = self.width.bytes(self.len).div_ceil(8);
        &mut self.bytes.as_chunks_mut().0[..limbs]
    }

    pub(crate) fn clear_padding(&mut self) {
        let end = self.len * self.width.bits();
        let last = &mut self.bytes.as_chunks_mut().0[end / 64];
        *last = (u64::from_le_bytes(*last) & ((1 << (end % 64)) - 1)).to_le_bytes();
    }

    fn combine(&mut self, other: &Self, subtracts: bool) {
        assert_eq!((self.width, self.len), (other.width, other.len), "the vectors are unlike");
        let (width, mut carry) = (self.width.bits(), 0);
        let tiles = self.limbs_mut().chunks_mut(TILE_LIMBS).zip(other.bytes.as_chunks().0.chunks(TILE_LIMBS));
        for (index, (sum, words)) in tiles.enumerate() {
            carry = add_tile(sum, words, top_bits(width, index * TILE_LIMBS), subtracts, carry);
        }
    }
}

/// Appends the bytes of [`Words::from_signed`], without making the vector.
pub fn append_packed(width: Width, values: &[i64], bytes: &mut Vec<u8>) {
    let (start, len) = (bytes.len(), width.bytes(values.len()));
    bytes.resize(start + len + SPARE_BYTES, 0);
    pack_all(width, values, &mut bytes[start..]);
    bytes.truncate(start + len);
}

/// `bytes` must have room for the words and the spare bytes.
fn pack_all(width: Width, values: &[i64], bytes: &mut [u8]) {
    let (bits, (groups, rest)) = (width.bits(), values.as_chunks());
    pack(bits, groups, bytes);
    if !rest.is_empty() {
        let mut last = [0; GROUP];
        last[..rest.len()].copy_from_slice(rest);
        pack(bits, &[last], &mut bytes[groups.len() * bits..]);
    }
}

/// Adds the bytes of one vector to those of another, where they lie. The bits after the last word are ignored, and end as zeros.
///
/// # Panics
/// Unless both are as long as `len` words.
pub fn add_packed(width: Width, len: usize, sum: &mut [u8], other: &[u8]) {
    assert_eq!([sum.len(), other.len()], [width.bytes(len); 2], "the vectors are unlike");
    let ((limbs, rest), (other_limbs, other_rest)) = (sum.as_chunks_mut(), other.as_chunks());
    let mut carry = 0;
    for (index, (sum, words)) in limbs.chunks_mut(TILE_LIMBS).zip(other_limbs.chunks(TILE_LIMBS)).enumerate()
    {
        carry = add_tile(sum, words, top_bits(width.bits(), index * TILE_LIMBS), false, carry);
    }
    let padded =
        |bytes: &[u8]| -> [Limb; 1] { [std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))] };
    let mut last = padded(rest);
    add_tile(&mut last, &padded(other_rest), top_bits(width.bits(), limbs.len()), false, carry);
    rest.copy_from_slice(&last[0][..other_rest.len()]);
    if let Some(byte) = sum.last_mut() {
        *byte &= u8::MAX >> (8 * other.len() - len * width.bits());
    }
}

/// Words may be an unmasked update.
impl fmt::Debug for Words {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Words({} of {} bits, redacted)", self.len, self.width.bits())
    }
}
