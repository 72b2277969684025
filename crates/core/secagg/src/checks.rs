//! Check words, which show a corrupted word in any round, however wide its bounds are.
//!
//! The value words of an upload are dealt into lanes by their index, and a site appends one check word for each lane
//! that makes the lane add up to zero modulo 2^32. The lanes of a sum of honest uploads then add up to zero too.

use multiversion::multiversion;

/// Two sites that each flip a top bit hide each other only if both words are in one lane.
pub(crate) const CHECK_WORDS: usize = 128;

pub(crate) type Lanes = [u32; CHECK_WORDS];

/// Adds `words`, whose first has the index `first`, to their lanes.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn add_to_lanes(lanes: &mut Lanes, first: usize, words: &[u32]) {
    let mut totals = [0u32; CHECK_WORDS];
    for row in words.chunks(CHECK_WORDS) {
        totals.iter_mut().zip(row).for_each(|(total, word)| *total = total.wrapping_add(*word));
    }
    for (offset, total) in totals.into_iter().enumerate() {
        let lane = &mut lanes[(first + offset) % CHECK_WORDS];
        *lane = lane.wrapping_add(total);
    }
}

/// The check words that follow `values`.
pub(crate) fn check_words(values: &[u32]) -> Lanes {
    let mut lanes = [0; CHECK_WORDS];
    add_to_lanes(&mut lanes, 0, values);
    check_words_of_lanes(lanes, values.len())
}

/// The check words that follow this many values, which have been added to `lanes`.
pub(crate) fn check_words_of_lanes(mut lanes: Lanes, values: usize) -> Lanes {
    // Check word `k` has the index `values + k`, and belongs to the lane of that index.
    lanes.rotate_left(values % CHECK_WORDS);
    lanes.map(u32::wrapping_neg)
}
