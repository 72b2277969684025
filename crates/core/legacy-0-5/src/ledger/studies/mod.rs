//! All the studies that a cluster has started, and how far each has got.

pub mod comparisons;
pub mod figures_apart;
pub mod kept_apart;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};

use crate::ledger::Study;
use crate::ledger::format::format_8::Since9;
use crate::ledger::studies::comparisons::Comparisons;

/// The studies. None is ever removed, so that a name is used once and finished studies' models stay fetchable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Studies {
    /// The studies, in the order in which they were started.
    pub all: Vec<Study>,
    /// Each study's index in `all`, by the digest of its charter.
    pub indices: BTreeMap<Digest, usize>,
    pub comparisons: Since9<Comparisons>,
    /// See `Self::turn`.
    pub turns: Since9<BTreeMap<Digest, u64>>,
}

impl Studies {
    /// The studies, in the order in which they were started.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Study> {
        self.all.iter()
    }

    pub fn named(&self, name: &Name) -> Option<&Study> {
        self.iter().find(|study| study.name() == name)
    }

    /// The study whose charter has this digest.
    pub fn get(&self, digest: Digest) -> Option<&Study> {
        self.all.get(*self.indices.get(&digest)?)
    }

    /// The studies whose models are in demand: those that are unfinished, and the one that was started last.
    pub fn in_use(&self) -> impl Iterator<Item = &Study> {
        let last = self.all.last().map(|study| study.digest);
        self.iter().filter(move |study| {
            !study.is_finished() || (Some(study.digest) == last && !study.versions().is_erased())
        })
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Study> {
        self.all.iter_mut()
    }

    pub fn get_mut(&mut self, digest: Digest) -> Option<&mut Study> {
        self.all.get_mut(*self.indices.get(&digest)?)
    }

    /// Shrinks the finished studies. A study is not shrunk as soon as it ends, since that is when it is likeliest to be amended.
    pub fn put_finished_away(&mut self) {
        self.iter_mut().filter(|study| study.is_finished()).for_each(Study::put_away);
    }

    pub fn give_the_last_turn_to(&mut self, study: Digest) {
        let last = self.turns.values().copied().max().unwrap_or(0);
        self.turns.insert(study, last + 1);
    }

    pub fn add(&mut self, study: Study) {
        self.indices.insert(study.digest, self.all.len());
        self.all.push(study);
    }
}
