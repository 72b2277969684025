//! Size classes, one of which a site's size report names.

/// A size class. Class 0 holds what is all zero. The others are half an octave wide, so two classes double a size, and
/// the top one ends where every element is at the signed limit.
pub type Class = u8;

pub const TOP_CLASS: Class = 95;
