//! The sums that a node keeps, how they stay on enough nodes, and how they reach its disk for the seal:
//! `intake/batches.rs`, `intake/custody.rs` and `intake/store.rs`.

use std::collections::BTreeMap;
use std::rc::Rc;

use rand::seq::IndexedRandom;
use wardround_identity::Digest;
use wardround_ledger::{Command, Life, Round};
use wardround_protocol::Stage;

use super::replica::Purpose;
use super::{Node, PeerMessage};
use crate::Bug;
use crate::env::{Env, Ms};

#[derive(Clone, Default)]
pub struct Batches(BTreeMap<Digest, Held>);

#[derive(Clone)]
pub struct Held {
    pub sum: Rc<[u32]>,
    pub round: u64,
    /// The maker and its serial. Unknown for a copy that was fetched.
    pub made: Option<(Life, u64)>,
}

const CUSTODY_INTERVAL: Ms = 100;
const STORING_IS_OVERDUE: Ms = 2_000;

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
        self.store_batches(env);
        if !self.every(CUSTODY_INTERVAL) {
            return;
        }
        let (cursor, round) = (self.ledger.cursor(), self.ledger.round());
        let is_over = |number| (number, Stage::Ended) <= (cursor.round, cursor.stage);
        self.batches
            .0
            .retain(|id, held| !is_over(held.round) && !round.is_some_and(|round| round.has_retired(id)));
        self.disk.contents.batches.0.retain(|id, _| self.batches.get(id).is_some());
        if !round.is_some_and(Round::awaits_seal) {
            self.last_unclosed = self.uptime;
        }
        let storing_is_overdue = self.uptime - self.last_unclosed > STORING_IS_OVERDUE;
        let will_unmask = self.leading.is_some() && cursor.stage > Stage::Upload;
        let batches = round.into_iter().flat_map(|round| round.batches());
        for (id, kept) in batches.filter(|(id, _)| self.batches.get(id).is_none()) {
            let (holders, others): (Vec<_>, Vec<_>) = (self.gossip.reports())
                .partition(|peer| peer.batches.contains(id) || kept.keepers.contains(&peer.life));
            let ahead = others.iter().filter(|peer| peer.life.node < self.life.node).count();
            let is_short = holders.len() + ahead < env.plan.copies();
            let must_step_in = storing_is_overdue && !self.ledger.is_stored(kept);
            if let Some(source) =
                holders.choose(&mut env.rng).filter(|_| is_short || must_step_in || will_unmask)
            {
                if must_step_in && !is_short {
                    env.coverage.reach("node: stored a batch for a slow keeper");
                }
                self.tell(source.life.node, PeerMessage::WantBatch(*id), env);
            }
        }
    }

    fn store_batches(&mut self, env: &mut Env) {
        let closed = self.ledger.round().filter(|round| round.is_closed() && !self.awaits(Purpose::Stored));
        let untold = closed
            .into_iter()
            .flat_map(Round::batches)
            .filter(|(_, kept)| !kept.stored_by.contains(&self.life));
        let unstored: Vec<_> =
            untold.filter_map(|(id, _)| Some((*id, self.batches.get(id)?.clone()))).collect();
        if unstored.is_empty() {
            return;
        }
        let batches = unstored.iter().map(|(id, _)| *id).collect();
        if !env.planted(Bug::BatchNotWritten) {
            unstored.into_iter().for_each(|(id, held)| self.disk.contents.batches.keep_accepted(id, held));
        }
        self.propose(Purpose::Stored, Command::Stored { keeper: self.life, batches }, env);
    }
}
