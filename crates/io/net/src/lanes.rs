//! Tells nodes apart behind a load balancer, which hands each connection to any of them.
//!
//! An upload lives at one node, and a site must be able to leave a node that fails. So the one address is split into
//! lanes, and each keeps to a node of its own: it breaks off a handshake that shows another, and dials again.

use std::sync::Arc;

use parking_lot::Mutex;

/// One more than the replicas that may fail in a cluster of five.
pub const LANES: usize = 3;

/// Dials in a row after which a lane gives up on what it looks for. A balancer that picks among three nodes at
/// random misses a given one that often once in 650 times.
pub const MOST_MISSES: u32 = 16;

#[derive(Clone, Debug)]
pub struct Lane {
    all: Arc<Mutex<[State; LANES]>>,
    index: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct State {
    node: Option<u64>,
    misses: u32,
    /// Rises when the lane loses its node, so that connections to that one are not used again.
    epoch: u64,
    turned_away: u64,
}

impl Lane {
    pub fn all() -> [Self; LANES] {
        let all = Arc::<Mutex<_>>::default();
        std::array::from_fn(|index| Self { all: all.clone(), index })
    }

    pub fn epoch(&self) -> u64 {
        self.all.lock()[self.index].epoch
    }

    /// How many handshakes it has ever broken off.
    pub fn turned_away(&self) -> u64 {
        self.all.lock()[self.index].turned_away
    }

    /// Whether to keep a connection to `node` that was dialled in `epoch`.
    pub fn admits(&self, node: u64, epoch: u64) -> bool {
        let mut lanes = self.all.lock();
        let admitted = lanes[self.index].epoch == epoch && self.claim(node, &mut lanes);
        lanes[self.index].turned_away += u64::from(!admitted);
        admitted
    }

    fn claim(&self, node: u64, lanes: &mut [State; LANES]) -> bool {
        let holder = lanes.iter().position(|lane| lane.node == Some(node));
        let State { node: wanted, misses, .. } = lanes[self.index];
        match (wanted, holder) {
            (Some(wanted), _) if wanted == node => {}
            (None, None) => {}
            // No other node seems to be on offer. Sharing this one could leave every lane at it when it fails.
            (None, Some(holder)) if misses >= MOST_MISSES => lanes[holder].release(),
            (Some(_), _) if misses >= MOST_MISSES => {
                lanes[self.index].release();
                return false;
            }
            _ => {
                lanes[self.index].misses += 1;
                return false;
            }
        }
        (lanes[self.index].node, lanes[self.index].misses) = (Some(node), 0);
        true
    }
}

impl State {
    fn release(&mut self) {
        *self = Self { epoch: self.epoch + 1, turned_away: self.turned_away, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node at which the lane ends up, if the balancer offers these in turn.
    fn dial(lane: &Lane, offered: &[u64]) -> u64 {
        let mut dials = offered.iter().copied().cycle().take(2 * (MOST_MISSES as usize + 1));
        dials.find(|&node| lane.admits(node, lane.epoch())).unwrap()
    }

    #[test]
    fn each_lane_takes_a_node_of_its_own_and_keeps_to_it() {
        let lanes = Lane::all();
        assert_eq!(lanes.each_ref().map(|lane| dial(lane, &[4, 5, 6])), [4, 5, 6]);
        assert_eq!(lanes.each_ref().map(|lane| dial(lane, &[6, 5, 4])), [4, 5, 6]);
    }

    #[test]
    fn a_lane_whose_node_is_gone_finds_its_replacement_and_drops_the_old_connections() {
        let [lane, other, _] = Lane::all();
        assert_eq!((dial(&lane, &[1]), dial(&other, &[2])), (1, 2));
        let before = lane.epoch();
        assert_eq!(dial(&lane, &[2, 4]), 4);
        assert!(!lane.admits(4, before));
    }

    #[test]
    fn lanes_that_were_offered_only_one_node_part_again() {
        let lanes = Lane::all();
        assert_eq!(lanes.each_ref().map(|lane| dial(lane, &[1])), [1, 1, 1]);
        assert_eq!(lanes.each_ref().map(|lane| dial(lane, &[1, 2, 3])), [2, 3, 1]);
    }
}
