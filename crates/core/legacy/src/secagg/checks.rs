//! Check words, which show a corrupted word in any round, however wide its bounds are.
//!
//! The value words of an upload are dealt into lanes by their index, and a site appends one check word for each lane
//! that makes the lane add up to zero modulo 2^32. The lanes of a sum of honest uploads then add up to zero too.

/// Two sites that each flip a top bit hide each other only if both words are in one lane.
pub(crate) const CHECK_WORDS: usize = 128;

pub(crate) type Lanes = [u32; CHECK_WORDS];

/// Adds `words`, whose first has the index `first`, to their lanes.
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
