//! Packs and unpacks *groups* of eight words, which take as many bytes as one word has bits.
//!
//! The loops are compiled once for each width, so that every shift is a constant.

pub const GROUP: usize = 8;

/// The bytes that must follow the last word. Its group is filled up, and read or written in whole limbs.
pub const SPARE_BYTES: usize = 72;

/// Chooses the instance of a function for a width that is known only at run time.
macro_rules! for_width {
    ($bits:expr, $function:ident) => {
        for_width!($bits, $function, 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31
            32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64)
    };
    ($bits:expr, $function:ident, $($width:literal)*) => {
        match $bits {
            $($width => $function::<$width>,)*
            _ => unreachable!("a width is from 1 to 64"),
        }
    };
}

/// Writes the groups to the start of `bytes`, and zeros to at most seven bytes after them.
pub fn pack(bits: usize, groups: &[[i64; GROUP]], bytes: &mut [u8]) {
    for_width!(bits, pack_groups)(groups, bytes);
}

/// Reads the groups from the start of `bytes`, in two's complement.
pub fn unpack(bits: usize, bytes: &[u8], groups: &mut [[i64; GROUP]]) {
    for_width!(bits, unpack_groups)(bytes, groups);
}

fn pack_groups<const BITS: usize>(groups: &[[i64; GROUP]], bytes: &mut [u8]) {
    for (index, group) in groups.iter().enumerate() {
        let mut limbs = [0u64; GROUP + 1];
        for (place, value) in group.iter().enumerate() {
            let (word, bit) = (value.cast_unsigned() & (u64::MAX >> (64 - BITS)), place * BITS);
            limbs[bit / 64] |= word << (bit % 64);
            limbs[bit / 64 + 1] |= (word >> 1) >> (63 - bit % 64);
        }
        let room = bytes[index * BITS..][..BITS.next_multiple_of(8)].as_chunks_mut().0;
        room.iter_mut().zip(&limbs).for_each(|(bytes, limb)| *bytes = limb.to_le_bytes());
    }
}

fn unpack_groups<const BITS: usize>(bytes: &[u8], groups: &mut [[i64; GROUP]]) {
    for (index, group) in groups.iter_mut().enumerate() {
        let limbs = bytes[index * BITS..][..BITS.next_multiple_of(8)].as_chunks().0;
        for (place, value) in group.iter_mut().enumerate() {
            let (limb, shift) = (place * BITS / 64, place * BITS % 64);
            let mut word = u64::from_le_bytes(limbs[limb]) >> shift;
            if shift + BITS > 64 {
                word |= u64::from_le_bytes(limbs[limb + 1]) << (64 - shift);
            }
            *value = (word << (64 - BITS)).cast_signed() >> (64 - BITS);
        }
    }
}
