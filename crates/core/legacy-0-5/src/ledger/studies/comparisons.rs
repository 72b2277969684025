//! Notices when a node's comparison of two studies' models is out of date.
//!
//! A study *takes up* a model when it starts, is reopened or goes back. The node that takes such a request first compares that
//! model's values with those of the other studies, which takes time. If another study takes up a model meanwhile, the
//! comparison has missed it. The request then has no effect, and its sender tries again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Digest;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Comparisons {
    pub take_ups: u64,
    /// For each study whose request is under way, the number of take-ups that its comparison has seen.
    pub seen: BTreeMap<Digest, u64>,
    /// Studies, each with the hash of another study's version that has the values of its first model.
    pub same_values: BTreeSet<(Digest, Digest)>,
}

impl Comparisons {
    pub fn is_outdated(&self, study: Digest) -> bool {
        self.seen.get(&study).is_some_and(|&seen| seen != self.take_ups)
    }

    pub fn note_compared(&mut self, study: Digest, take_ups: u64, same_values: Vec<Digest>) {
        self.seen.insert(study, take_ups);
        self.same_values.extend(same_values.into_iter().map(|model| (study, model)));
    }

    /// Whether this study's first model has the values of that model, in another file.
    pub fn began_with_values_of(&self, study: Digest, model: Digest) -> bool {
        self.same_values.contains(&(study, model))
    }

    pub fn note_take_up(&mut self, study: Digest) {
        self.take_ups += 1;
        self.seen.remove(&study);
    }
}
