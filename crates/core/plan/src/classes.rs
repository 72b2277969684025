//! Size classes, one of which a site's size report names.

use std::f64::consts::SQRT_2;

/// A size class. Class 0 holds what is all zero. The others are half an octave wide, so two classes double a size, and
/// the top one ends where every element is at the signed limit.
pub type Class = u8;

pub const TOP_CLASS: Class = 95;

/// The size classes of one tensor, or of the whole update.
#[derive(Clone, Copy, Debug)]
pub struct Classes {
    /// The upper edge of the top class.
    pub top: f64,
}

impl Classes {
    /// The largest size in `class`.
    pub fn edge(self, class: Class) -> f64 {
        if class == 0 { 0.0 } else { self.top * half_octaves(i16::from(class) - i16::from(TOP_CLASS)) }
    }

    pub fn of(self, size: f64) -> Class {
        (0..TOP_CLASS).find(|&class| size <= self.edge(class)).unwrap_or(TOP_CLASS)
    }
}

/// `2^(count / 2)`. It is built from bits, because `powf` differs between platforms.
pub fn half_octaves(count: i16) -> f64 {
    let octaves = f64::from_bits(((1023 + count.div_euclid(2)) as u64) << 52);
    if count % 2 == 0 { octaves } else { octaves * SQRT_2 }
}

/// The norm of `len` ones. An empty tensor counts as a scalar, so that this can be divided by.
pub fn root(len: usize) -> f64 {
    (len.max(1) as f64).sqrt()
}
