//! Size classes, which are the buckets of the size histograms.

/// A size class. Class 0 holds what is all zero. The others are half an octave wide, so two classes double a size, and
/// the top one ends where every element is at the signed limit.
pub(super) type Class = u8;

pub(super) const TOP_CLASS: Class = 95;
