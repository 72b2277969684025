//! The sums in a node's memory, and how they stay on enough nodes: `intake/batches.rs` and `intake/custody.rs`.

use std::collections::BTreeMap;
use std::rc::Rc;

use rand::seq::IndexedRandom;
use wardround_identity::Digest;
use wardround_ledger::Life;
use wardround_protocol::Stage;

use super::{Node, PeerMessage};
use crate::env::{Env, Ms};

#[derive(Default)]
pub struct Batches(BTreeMap<Digest, Held>);

#[derive(Clone)]
pub struct Held {
    pub sum: Rc<[u32]>,
    pub round: u64,
    /// The maker and its serial. Unknown for a copy that was fetched.
    pub made: Option<(Life, u64)>,
}

const CUSTODY_INTERVAL: Ms = 100;

impl Batches {
    pub fn get(&self, id: &Digest) -> Option<&Held> {
        self.0.get(id)
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = Digest> {
        self.0.keys().copied()
    }

    /// Of the maker's earlier batches, all but the parent were turned down or superseded.
    pub(super) fn keep_proposed(&mut self, id: Digest, parent: Option<Digest>, new: Held) {
        let is_earlier = |held: &Held| held.made.zip(new.made).is_some_and(|(a, b)| a.0 == b.0 && a.1 < b.1);
        self.0.retain(|id, held| !is_earlier(held) || Some(*id) == parent);
        self.0.insert(id, new);
    }

    pub(super) fn keep_accepted(&mut self, id: Digest, held: Held) {
        self.0.insert(id, Held { made: None, ..held });
    }
}

impl Node {
    pub(super) fn mind_batches(&mut self, env: &mut Env) {
        if !self.every(CUSTODY_INTERVAL) {
            return;
        }
        let (cursor, round) = (self.ledger.cursor(), self.ledger.round());
        let is_over = |number| (number, Stage::Ended) <= (cursor.round, cursor.stage);
        self.batches
            .0
            .retain(|id, held| !is_over(held.round) && !round.is_some_and(|round| round.has_retired(id)));
        let will_unmask = self.leading.is_some() && cursor.stage > Stage::Upload;
        let batches = round.into_iter().flat_map(|round| round.batches());
        for (id, kept) in batches.filter(|(id, _)| self.batches.get(id).is_none()) {
            let (holders, others): (Vec<_>, Vec<_>) = (self.gossip.reports())
                .partition(|peer| peer.batches.contains(id) || kept.keepers.contains(&peer.life));
            let ahead = others.iter().filter(|peer| peer.life.node < self.life.node).count();
            let is_short = holders.len() + ahead < env.plan.copies();
            if let Some(source) = holders.choose(&mut env.rng).filter(|_| is_short || will_unmask) {
                self.tell(source.life.node, PeerMessage::WantBatch(*id), env);
            }
        }
    }
}
