//! A node's disk, and how it catches up after a start: `files.rs` and `catch_up.rs`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use wardround_identity::Digest;
use wardround_ledger::{Command, NodeId};
use wardround_protocol::Stage;

use super::batches::Batches;
use super::replica::Purpose;
use super::{Node, PeerMessage};
use crate::cast::Cast;
use crate::env::{Env, Ms};

pub type Files = BTreeMap<Digest, Bytes>;

#[derive(Default)]
pub struct Disk {
    pub contents: Contents,
    /// From losing contents until it has them all again. The node itself cannot tell.
    pub is_damaged: bool,
    /// How often it was wiped or rolled back.
    pub losses: u32,
    /// What it held at the last two boots, the earlier first.
    backups: [Contents; 2],
    /// Files that the log may yet name, each with its round. A crash forgets these.
    promised: BTreeMap<Digest, u64>,
}

#[derive(Clone, Default)]
pub struct Contents {
    /// With the number of entries that it stands for.
    pub snapshot: Option<(usize, Bytes)>,
    pub files: Files,
    pub batches: Batches,
}

pub(super) enum Recovery {
    /// Has the files of these peers, and does not vote yet.
    Copying(BTreeSet<NodeId>),
    Joining,
    Serving,
}

const RETRY_PAUSE: Ms = 200;
const CHECK_INTERVAL: Ms = 1_000;

impl Node {
    pub fn votes(&self) -> bool {
        !matches!(self.recovery, Recovery::Copying(_))
    }

    pub(super) fn serves(&self) -> bool {
        matches!(self.recovery, Recovery::Serving)
    }

    pub(super) fn has_joined(&self) -> bool {
        self.ledger.life_of(self.life.node) == Some(self.life)
    }

    pub(super) fn mind_files(&mut self, env: &mut Env) {
        match &self.recovery {
            Recovery::Copying(heard) if heard.len() >= self.peers_to_hear(env) => {
                self.recovery = Recovery::Joining
            }
            Recovery::Copying(_) if self.every(RETRY_PAUSE) => self.ask_for_files(env),
            Recovery::Joining if !self.has_joined() => self.join(env),
            Recovery::Joining if self.has_newest() => self.recovery = Recovery::Serving,
            Recovery::Joining if self.every(RETRY_PAUSE) => self.ask_for_files(env),
            Recovery::Serving if self.every(CHECK_INTERVAL) => self.keep_up(env),
            _ => {}
        }
    }

    pub(super) fn ask_for_files(&self, env: &mut Env) {
        self.tell_all(&PeerMessage::WantFiles { asker: self.life }, env);
    }

    /// Before it votes there may be no leader to say which files are saved, so it takes them all.
    pub(super) fn take_files(&mut self, from: NodeId, mut files: Files) {
        if let Recovery::Copying(heard) = &mut self.recovery {
            heard.insert(from);
        } else {
            let wanted = self.wanted_files();
            files.retain(|hash, _| wanted.contains(hash));
        }
        self.disk.contents.files.extend(files);
    }

    fn peers_to_hear(&self, env: &Env) -> usize {
        (env.plan.nodes as usize).div_ceil(2)
    }

    fn join(&mut self, env: &mut Env) {
        if self.in_touch() && !self.awaits(Purpose::Join) {
            let replaces = self.ledger.life_of(self.life.node);
            self.propose(Purpose::Join, Command::Join { life: self.life, replaces }, env);
        }
    }

    fn keep_up(&mut self, env: &mut Env) {
        let (wanted, cursor) = (self.wanted_files(), self.ledger.cursor());
        if wanted.iter().all(|hash| self.disk.has(hash)) {
            self.disk.is_damaged = false;
        } else {
            self.ask_for_files(env);
        }
        if !wanted.is_empty() {
            self.disk.sweep(&wanted, cursor.round + u64::from(cursor.stage == Stage::Ended));
        }
    }

    fn wanted_files(&self) -> BTreeSet<Digest> {
        self.ledger.study().into_iter().flat_map(|study| study.files()).collect()
    }

    fn has_newest(&self) -> bool {
        self.ledger.study().is_none_or(|study| self.disk.has(&study.newest().hash))
    }
}

impl Disk {
    pub fn has(&self, file: &Digest) -> bool {
        self.contents.files.contains_key(file)
    }

    pub fn wipe(&mut self) {
        (self.contents, self.is_damaged) = (Contents::default(), true);
        self.losses += 1;
    }

    pub fn roll_back(&mut self) {
        (self.contents, self.is_damaged) = (self.backups[0].clone(), true);
        self.losses += 1;
    }

    pub(super) fn with_first_model(cast: &Cast) -> Self {
        let files = [(cast.charter.body.first_model, cast.first_model.bytes().clone())].into();
        Self { contents: Contents { files, ..Contents::default() }, ..Self::default() }
    }

    pub(super) fn boot(&mut self) {
        self.backups = [std::mem::take(&mut self.backups[1]), self.contents.clone()];
        self.promised.clear();
    }

    pub(super) fn keep(&mut self, round: u64, files: Files) {
        for (hash, bytes) in files {
            self.promised.entry(hash).and_modify(|last| *last = round.max(*last)).or_insert(round);
            self.contents.files.insert(hash, bytes);
        }
    }

    fn sweep(&mut self, wanted: &BTreeSet<Digest>, open_round: u64) {
        self.promised.retain(|_, round| *round >= open_round);
        self.contents.files.retain(|hash, _| wanted.contains(hash) || self.promised.contains_key(hash));
    }
}

impl Default for Recovery {
    fn default() -> Self {
        Self::Copying(BTreeSet::new())
    }
}
