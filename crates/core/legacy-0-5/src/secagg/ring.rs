//! Who masks with whom, and when that keeps the counted sites private.

use serde::{Deserialize, Serialize};

use crate::secagg::RingIndex;
use crate::secagg::sizing;

/// The mask graph: `size` places on a circle, each joined to those within `reach` on either side.
///
/// Every pair of numbers is a ring that is safe to compute with. One that comes from elsewhere should still be
/// compared with `Ring::for_cohort`, or held to the window rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ring {
    size: u32,
    reach: u32,
}

impl Ring {
    /// The narrowest ring on which the window rule holds about 99.9% of the time when a random `quorum` of the
    /// places is counted. It is the complete graph if nothing narrower will do.
    pub fn for_cohort(size: u32, quorum: u32, colluders: u32) -> Self {
        sizing::least_reach(size, quorum, colluders)
            .map_or(Self::complete(size), |reach| Self { size, reach })
    }

    /// The graph in which every site masks with every other.
    pub fn complete(size: u32) -> Self {
        Self { size, reach: size / 2 }
    }

    /// The number of places.
    pub fn size(self) -> u32 {
        self.size
    }

    /// How many neighbours each place has.
    pub fn degree(self) -> u32 {
        if self.is_complete() { self.size.saturating_sub(1) } else { 2 * self.reach }
    }

    /// Whether every site masks with every other.
    pub fn is_complete(self) -> bool {
        self.reach >= self.size / 2
    }

    /// The places that `ring_index` masks with, in ascending order; none if it is not on the ring.
    pub fn neighbours(self, ring_index: RingIndex) -> impl Iterator<Item = RingIndex> + use<> {
        let (size, centre, reach) = (u64::from(self.size), u64::from(ring_index), u64::from(self.reach));
        // An arc around the place, which may run past the last place and on from the first.
        let (start, end) = if ring_index.0 >= self.size {
            (0, 0)
        } else if self.is_complete() {
            (0, size)
        } else {
            let start = (centre + size - reach) % size;
            (start, start + 2 * reach + 1)
        };
        (0..end.saturating_sub(size))
            .chain(start..end.min(size))
            .map(|other| RingIndex(other as u32))
            .filter(move |&other| other != ring_index)
    }

    /// Whether any two disjoint runs of `reach` places together hold more than `colluders` counted sites.
    ///
    /// Cutting a ring takes two such gaps, so no colluders can then split the honest counted sites and learn the
    /// sum of a part. The complete graph cannot be cut, and only needs more counted sites than colluders.
    /// `counted` is in ring order; the rule fails if it has another length.
    pub fn window_rule_holds(self, counted: &[bool], colluders: u32) -> bool {
        if counted.len() != self.size as usize {
            return false;
        }
        let cut = if self.is_complete() {
            counted.iter().filter(|&&counted| counted).count()
        } else {
            emptiest_pair(counted, self.reach as usize)
        };
        cut > colluders as usize
    }
}

/// The fewest counted sites in two disjoint windows of `reach` places, on a ring of more than `2 * reach`.
fn emptiest_pair(counted: &[bool], reach: usize) -> usize {
    let size = counted.len();
    let windows = window_counts(counted, reach);
    // Windows at `first < second` are disjoint if `second - first` is between `reach` and `size - reach`. A queue
    // of rising counts keeps the emptiest such `first` at its front as `second` advances.
    let mut firsts = std::collections::VecDeque::new();
    let mut fewest = usize::MAX;
    for second in reach..size {
        let newest = second - reach;
        while firsts.pop_back_if(|first| windows[*first] >= windows[newest]).is_some() {}
        firsts.push_back(newest);
        firsts.pop_front_if(|first| second - *first > size - reach);
        fewest = fewest.min(windows[firsts[0]] + windows[second]);
    }
    fewest
}

/// The number of counted sites in the window that starts at each place.
fn window_counts(counted: &[bool], reach: usize) -> Vec<usize> {
    let mut count = counted[..reach].iter().filter(|&&counted| counted).count();
    let slide = |(&leaving, &entering): (&bool, &bool)| {
        let next = count + usize::from(entering) - usize::from(leaving);
        std::mem::replace(&mut count, next)
    };
    counted.iter().zip(counted.iter().cycle().skip(reach)).map(slide).collect()
}
