//! A model of the coordinator's shell around a real ledger. Each file stands for the part of `crates/apps/coordinator`
//! that it names, and should change when that part does.

mod batches;
mod files;
mod fold;
mod lead;
mod peers;
mod replica;
mod requests;

use wardround_ledger::{Ledger, Life, NodeId};

use self::batches::Batches;
use self::files::{Disk, Recovery};
use self::fold::Fold;
use self::lead::Leading;
use self::peers::Gossip;
pub use self::peers::PeerMessage;
use self::replica::Replica;
pub use self::requests::POLL_HOLD;
use self::requests::Requests;
use crate::env::{Env, Ms, TICK};
use crate::network::Party;

/// One life of one node. Only its disk outlasts a crash.
pub struct Node {
    pub life: Life,
    pub disk: Disk,
    pub batches: Batches,
    /// The time for which it has run. A frozen node does not notice what it missed.
    uptime: Ms,
    /// The uptime at which it last saw no round that waits for its seal.
    last_unclosed: Ms,
    ledger: Ledger,
    replica: Replica,
    recovery: Recovery,
    gossip: Gossip,
    requests: Requests,
    fold: Fold,
    leading: Option<Leading>,
}

impl Node {
    pub fn new(id: NodeId, env: &mut Env) -> Self {
        Self::boot(id, Disk::with_first_model(&env.cast), env)
    }

    pub fn restart(&mut self, env: &mut Env) {
        *self = Self::boot(self.life.node, std::mem::take(&mut self.disk), env);
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.uptime += TICK;
        self.follow_log(env);
        self.report(env);
        self.mind_files(env);
        if self.serves() {
            self.mind_batches(env);
            self.fold(env);
            self.lead(env);
            self.answer_polls(env);
        }
    }

    pub fn is_up_to_date(&self, env: &Env) -> bool {
        self.serves() && !self.disk.is_damaged && self.replica.applied == env.log.entries.len()
    }

    fn boot(node: NodeId, disk: Disk, env: &mut Env) -> Self {
        let mut booted = Self {
            life: Life { node, nonce: env.unique() },
            batches: disk.contents.batches.clone(),
            disk,
            uptime: 0,
            last_unclosed: 0,
            ledger: Ledger::default(),
            replica: Replica::default(),
            recovery: Recovery::default(),
            gossip: Gossip::default(),
            requests: Requests::default(),
            fold: Fold::default(),
            leading: None,
        };
        booted.disk.boot();
        if let Some((applied, snapshot)) = booted.disk.contents.snapshot.clone() {
            booted.restore(applied, &snapshot);
        }
        booted
    }

    fn party(&self) -> Party {
        Party::Node(self.life.node)
    }

    fn every(&self, interval: Ms) -> bool {
        self.uptime.is_multiple_of(interval)
    }
}
