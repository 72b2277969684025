//! What nodes say to each other outside the log: `peers/`, `api/peer.rs` and `presence.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use wardround_identity::Digest;
use wardround_ledger::{Life, NodeId};

use super::Node;
use super::batches::Held;
use super::files::Files;
use crate::Bug;
use crate::env::{Env, Ms};
use crate::network::Packet;

#[derive(Clone)]
pub enum PeerMessage {
    Report(Rc<Report>),
    KeepBatch {
        id: Digest,
        parent: Option<Digest>,
        held: Held,
    },
    /// `errand` is what the promise will name.
    KeepFiles {
        errand: Digest,
        round: u64,
        files: Files,
    },
    Promise {
        errand: Digest,
        life: Life,
    },
    WantBatch(Digest),
    Batch(Digest, Held),
    WantFiles {
        asker: Life,
    },
    Files {
        asker: Life,
        files: Files,
    },
}

pub struct Report {
    pub life: Life,
    pub batches: BTreeSet<Digest>,
    sites: Vec<usize>,
}

#[derive(Default)]
pub(super) struct Gossip {
    /// Of the peers that answer, each with when it came.
    reports: BTreeMap<NodeId, (Rc<Report>, Ms)>,
    polled_here: BTreeMap<usize, Ms>,
    polled_anywhere: BTreeMap<usize, Ms>,
}

/// Gets enough peers to keep something, whichever of them are slow or gone.
pub(super) struct Spread {
    errand: Digest,
    message: PeerMessage,
    needed: usize,
    keepers: Vec<Life>,
    ask_at: Ms,
}

const REPORT_INTERVAL: Ms = 200;
const SUSPICION: Ms = 1_000;
const LINGER: Ms = 4_000;

impl Node {
    pub fn hear(&mut self, from: NodeId, message: PeerMessage, env: &mut Env) {
        let (life, has_joined) = (self.life, self.has_joined());
        match message {
            PeerMessage::Report(report) => {
                self.gossip.polled_anywhere.extend(report.sites.iter().map(|&site| (site, self.uptime)));
                self.gossip.reports.insert(from, (report, self.uptime));
            }
            PeerMessage::KeepBatch { .. } | PeerMessage::KeepFiles { .. } if !has_joined => {}
            PeerMessage::KeepBatch { id, parent, held } => {
                if !env.planted(Bug::BatchNotKept) {
                    self.batches.keep_proposed(id, parent, held);
                }
                self.tell(from, PeerMessage::Promise { errand: id, life }, env);
            }
            PeerMessage::KeepFiles { errand, round, files } => {
                if !env.planted(Bug::FileNotWritten) {
                    self.disk.keep(round, files);
                }
                self.tell(from, PeerMessage::Promise { errand, life }, env);
            }
            PeerMessage::Promise { errand, life } => {
                let finishing = self.leading.as_mut().and_then(|leading| leading.spread());
                self.fold.spread().into_iter().chain(finishing).for_each(|spread| spread.count(errand, life));
            }
            PeerMessage::WantBatch(id) => {
                if let Some(held) = self.batches.get(&id) {
                    self.tell(from, PeerMessage::Batch(id, held.clone()), env);
                }
            }
            PeerMessage::Batch(id, held) => self.batches.keep_accepted(id, held),
            PeerMessage::WantFiles { asker } => {
                self.tell(from, PeerMessage::Files { asker, files: self.disk.contents.files.clone() }, env);
            }
            PeerMessage::Files { asker, files } if asker == life => self.take_files(from, files),
            PeerMessage::Files { .. } => {}
        }
    }

    pub(super) fn report(&mut self, env: &mut Env) {
        self.gossip.reports.retain(|_, (_, at)| self.uptime - *at < SUSPICION);
        if self.every(REPORT_INTERVAL) {
            let polling = self.gossip.polled_here.iter().filter(|&(_, at)| self.uptime - at < LINGER / 4);
            let sites = polling.map(|(&site, _)| site).collect();
            let report = Report { life: self.life, batches: self.batches.ids().collect(), sites };
            self.tell_all(&PeerMessage::Report(report.into()), env);
        }
    }

    pub(super) fn tell(&self, to: NodeId, message: PeerMessage, env: &mut Env) {
        env.send(Packet::Peer { from: self.life.node, to, message });
    }

    pub(super) fn tell_all(&self, message: &PeerMessage, env: &mut Env) {
        (0..env.plan.nodes)
            .filter(|&id| id != self.life.node)
            .for_each(|id| self.tell(id, message.clone(), env));
    }
}

impl Gossip {
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.reports.values().map(|(report, _)| &**report)
    }

    pub fn note_poll(&mut self, site: usize, uptime: Ms) {
        self.polled_here.insert(site, uptime);
        self.polled_anywhere.insert(site, uptime);
    }

    pub fn is_online(&self, site: usize, uptime: Ms) -> bool {
        self.polled_anywhere.get(&site).is_some_and(|at| uptime - at < LINGER)
    }
}

impl Spread {
    /// `maker` keeps a copy itself, which counts towards `needed`.
    pub fn new(errand: Digest, message: PeerMessage, maker: Life, needed: usize) -> Self {
        Self { errand, message, needed, keepers: vec![maker], ask_at: 0 }
    }

    /// The keepers, once there are enough.
    pub fn drive(&mut self, gossip: &Gossip, env: &mut Env) -> Option<Vec<Life>> {
        let (from, missing) = (self.keepers[0].node, self.needed - self.keepers.len());
        if missing > 0 && env.now >= self.ask_at {
            self.ask_at = env.now + 400;
            let mut idle: Vec<_> = gossip.reports.keys().copied().filter(|&id| !self.includes(id)).collect();
            idle.sort_by_cached_key(|_| env.unique());
            for to in idle.into_iter().take(missing) {
                env.send(Packet::Peer { from, to, message: self.message.clone() });
            }
        }
        (missing == 0).then(|| self.keepers.clone())
    }

    fn count(&mut self, errand: Digest, life: Life) {
        if errand == self.errand && self.keepers.len() < self.needed && !self.includes(life.node) {
            self.keepers.push(life);
        }
    }

    fn includes(&self, node: NodeId) -> bool {
        self.keepers.iter().any(|keeper| keeper.node == node)
    }
}
