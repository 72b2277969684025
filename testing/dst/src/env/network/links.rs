//! Which machines can reach each other, and how fast.

use std::collections::BTreeMap;

use super::{Direction, Route, Traffic};
use crate::env::{Env, Party, STEP};

/// The way from one machine to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hop {
    pub from: Party,
    pub to: Party,
}

/// How a [`Hop`] is cut. Neither kind affects the opposite hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cut {
    /// The one cannot call the other, as behind a firewall. It still answers the other's calls.
    Calls,
    /// Nothing that the one sends gets through, neither requests nor replies. It still receives both.
    Bytes,
}

/// A sender may be this far ahead of its reader, in milliseconds of the slower link. It stands for TCP's buffers.
const WINDOW_MS: u64 = 200;
const LEAST_WINDOW_BYTES: u64 = 4 << 10;
const MOST_WINDOW_BYTES: u64 = 1 << 20;

impl Env {
    pub(super) fn is_cut(&self, route: Route, direction: Direction) -> bool {
        let is_cut_off = |end| {
            let ailments = self.ailments_of(end);
            match (route.traffic, end) {
                (Traffic::Clients | Traffic::Intruder, Party::Node(_)) => false,
                (Traffic::Raft, _) => self.now < ailments.cut_off.max(ailments.cut_off_from_raft),
                (Traffic::OtherPeerCalls, _) => {
                    self.now < ailments.cut_off.max(ailments.cut_off_from_transfers)
                }
                _ => self.now < ailments.cut_off,
            }
        };
        let cuts = [(Cut::Calls, route.hop(Direction::Request)), (Cut::Bytes, route.hop(direction))];
        [route.client, route.server].into_iter().any(is_cut_off)
            || cuts.iter().any(|cut| self.network.cuts.get(cut).is_some_and(|&until| self.now < until))
    }

    /// The bytes that each of these busy pipes may carry in one step. A machine's link has the same rate in each
    /// direction, and the pipes that use it get equal shares.
    pub(super) fn share_links(&self, hops: impl Iterator<Item = Hop> + Clone) -> Vec<u64> {
        let (mut sending, mut receiving) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
        for Hop { from, to } in hops.clone() {
            *sending.entry(from).or_default() += 1;
            *receiving.entry(to).or_default() += 1;
        }
        let share = |party, pipes: &BTreeMap<_, _>| self.bytes_per_s(party) * STEP / 1_000 / pipes[&party];
        hops.map(|hop| share(hop.from, &sending).min(share(hop.to, &receiving)).max(1)).collect()
    }

    pub(super) fn window_bytes(&self, route: Route) -> usize {
        let slower = self.bytes_per_s(route.client).min(self.bytes_per_s(route.server));
        (slower * WINDOW_MS / 1_000).clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES) as usize
    }

    pub fn bytes_per_s(&self, party: Party) -> u64 {
        let links = &self.plan.links;
        match party {
            Party::Site(number) => links.site_bytes_per_s[number % links.site_bytes_per_s.len()],
            Party::Node(_) | Party::Operator | Party::Intruder => links.node_bytes_per_s,
        }
    }
}
