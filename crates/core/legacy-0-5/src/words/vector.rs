//! The vector, its bytes, and its conversion to and from signed integers.

use std::fmt;

use zeroize::Zeroize;

use crate::words::carry::{Limb, TILE_LIMBS, add_tile, top_bits};
use crate::words::packing::{GROUP, SPARE_BYTES, pack, unpack};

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

impl Width {
    pub const fn new(bits: u8) -> Option<Self> {
        if matches!(bits, 1..=64) { Some(Self(bits)) } else { None }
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
        let (bits, (groups, rest)) = (width.bits(), values.as_chunks());
        pack(bits, groups, &mut words.bytes);
        if !rest.is_empty() {
            let mut last = [0; GROUP];
            last[..rest.len()].copy_from_slice(rest);
            pack(bits, &[last], &mut words.bytes[groups.len() * bits..]);
        }
        words
    }

    pub fn width(&self) -> Width {
        self.width
    }

    pub fn len(&self) -> usize {
        self.len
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

    /// Adds word by word, modulo `2^width`.
    ///
    /// # Panics
    /// If the widths or the lengths differ.
    pub fn add(&mut self, other: &Self) {
        self.combine(other, false);
    }

    pub fn limbs_mut(&mut self) -> &mut [Limb] {
        let limbs = self.width.bytes(self.len).div_ceil(8);
        &mut self.bytes.as_chunks_mut().0[..limbs]
    }

    pub fn clear_padding(&mut self) {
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

/// Words may be an unmasked update.
impl fmt::Debug for Words {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Words({} of {} bits, redacted)", self.len, self.width.bits())
    }
}
