//! All the studies that a cluster has started, and how far each has got.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};
use wardround_protocol::{Cursor, RoundId, Stage};

use crate::Study;

/// The studies by name. None is ever removed, so that a name is used once and finished studies' models stay fetchable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Studies {
    by_name: BTreeMap<Name, Study>,
    last_started: Option<Name>,
}

/// Each study's cursor at one moment, by the digest of its charter.
///
/// A node uses it to tell when it may drop what it keeps for a round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursors(BTreeMap<Digest, Cursor>);

impl Studies {
    pub fn iter(&self) -> impl Iterator<Item = &Study> {
        self.by_name.values()
    }

    pub fn named(&self, name: &Name) -> Option<&Study> {
        self.by_name.get(name)
    }

    /// The study whose charter has this digest.
    pub fn get(&self, digest: Digest) -> Option<&Study> {
        self.iter().find(|study| study.digest == digest)
    }

    /// The study that is unfinished. There is at most one.
    pub fn running(&self) -> Option<&Study> {
        self.iter().find(|study| !study.finished)
    }

    /// The study that a request means if it names none: the one that is unfinished, or else the one started last.
    pub fn current(&self) -> Option<&Study> {
        self.running().or_else(|| self.named(self.last_started.as_ref()?))
    }

    /// The studies whose models are in demand: those that are unfinished, and the one that was started last.
    pub fn in_use(&self) -> impl Iterator<Item = &Study> {
        self.iter().filter(|study| !study.finished || Some(study.name()) == self.last_started.as_ref())
    }

    /// The hashes of all the files that the replicas must keep.
    pub fn files(&self) -> impl Iterator<Item = Digest> {
        self.iter().flat_map(Study::files)
    }

    pub fn cursors(&self) -> Cursors {
        Cursors(self.iter().map(|study| (study.digest, study.cursor())).collect())
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Study> {
        self.by_name.values_mut()
    }

    pub(crate) fn add(&mut self, study: Study) {
        self.last_started = Some(study.name().clone());
        self.by_name.insert(study.name().clone(), study);
    }
}

impl Cursors {
    pub fn iter(&self) -> impl Iterator<Item = (Digest, Cursor)> {
        self.0.iter().map(|(&study, &cursor)| (study, cursor))
    }

    /// The rounds under way, each with its stage.
    pub fn open_rounds(&self) -> impl Iterator<Item = (RoundId, Stage)> {
        let open = self.iter().filter(|(_, cursor)| cursor.stage != Stage::Ended);
        open.map(|(study, cursor)| (RoundId { study, number: cursor.round }, cursor.stage))
    }

    /// Whether the round has left this stage behind. A round of an unknown study has not: this node may be lagging.
    pub fn is_past(&self, round: RoundId, stage: Stage) -> bool {
        self.0.get(&round.study).is_some_and(|cursor| (cursor.round, cursor.stage) > (round.number, stage))
    }

    pub fn has_ended(&self, round: RoundId) -> bool {
        self.is_past(round, Stage::Unmask)
    }
}
