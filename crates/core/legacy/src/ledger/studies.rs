//! All the studies that a cluster has started, and how far each has got.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};

use crate::ledger::Study;

/// The studies. None is ever removed, so that a name is used once and finished studies' models stay fetchable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Studies {
    /// The studies, in the order in which they were started.
    all: Vec<Study>,
    /// Each study's index in `all`, by the digest of its charter.
    indices: BTreeMap<Digest, usize>,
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
        self.iter().filter(move |study| !study.finished || Some(study.digest) == last)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Study> {
        self.all.iter_mut()
    }

    pub(crate) fn get_mut(&mut self, digest: Digest) -> Option<&mut Study> {
        self.all.get_mut(*self.indices.get(&digest)?)
    }

    pub(crate) fn add(&mut self, study: Study) {
        self.indices.insert(study.digest, self.all.len());
        self.all.push(study);
    }
}
