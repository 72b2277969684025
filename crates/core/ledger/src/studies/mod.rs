//! All the studies that a cluster has started, and how far each has got.

pub(crate) mod comparisons;
mod continued;
pub(crate) mod figures_apart;
pub(crate) mod kept_apart;
mod leads;
mod local_from;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name};
use wardround_protocol::{Charter, Cursor, RoundId, Stage};

use crate::alliance::nodes::OnMajority;
use crate::studies::comparisons::Comparisons;
use crate::versions::Watch;
use crate::{Rejection, Study};

/// The studies. None is ever removed, so that a name is used once and finished studies' models stay fetchable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Studies {
    /// The studies, in the order in which they were started. Copies of a ledger share each until one of them changes it.
    all: Vec<Arc<Study>>,
    /// Each study's index in `all`, by the digest of its charter.
    indices: BTreeMap<Digest, usize>,
    pub(crate) comparisons: Comparisons,
    /// See [`Self::turn`].
    pub(crate) turns: BTreeMap<Digest, u64>,
    /// See [`Self::code`].
    code: BTreeSet<Digest>,
    leads: BTreeMap<Name, leads::Lead>,
}

/// Each study's cursor at one moment, by the digest of its charter.
///
/// A node uses it to tell when it may drop what it keeps for a round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursors {
    rounds: BTreeMap<Digest, Cursor>,
    /// The number of each study's newest version, or `None` if that is deleted.
    newest: BTreeMap<Digest, Option<u64>>,
}

/// Follows [`Studies::files`] as a ledger goes on, so that a node need not list every version to see what has changed.
#[derive(Default)]
pub struct FileWatch {
    studies: BTreeMap<Digest, Watch>,
    /// How many archives of code there were at the last look.
    archives: usize,
}

impl Studies {
    /// The studies, in the order in which they were started.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Study> {
        self.all.iter().map(Arc::as_ref)
    }

    pub fn named(&self, name: &Name) -> Option<&Study> {
        self.iter().find(|study| study.name() == name)
    }

    /// The study whose charter has this digest.
    pub fn get(&self, digest: Digest) -> Option<&Study> {
        self.all.get(*self.indices.get(&digest)?).map(Arc::as_ref)
    }

    /// The study's place in the order of starts, in which one that goes on after its end counts as started again. It is 0 if
    /// the last start was under an earlier release.
    pub fn turn(&self, study: Digest) -> u64 {
        self.turns.get(&study).copied().unwrap_or(0)
    }

    /// The studies that this member belongs to.
    pub fn of_member<'a>(&'a self, member: &Membership) -> impl DoubleEndedIterator<Item = &'a Study> {
        self.iter().filter(|study| study.admits(member))
    }

    /// The studies whose models are in demand: those that are unfinished, and the one that was started last.
    pub fn in_use(&self) -> impl Iterator<Item = &Study> {
        let last = self.all.last().map(|study| study.digest);
        self.iter().filter(move |study| {
            !study.is_finished() || (Some(study.digest) == last && !study.versions().is_erased())
        })
    }

    /// The hashes of all the files that the replicas must keep.
    pub fn files(&self) -> impl Iterator<Item = Digest> {
        self.iter().flat_map(|study| study.versions().files()).chain(self.code.iter().copied())
    }

    /// The digests of the archives of signed code. None is ever deleted, since the audit log names them.
    pub fn code(&self) -> &BTreeSet<Digest> {
        &self.code
    }

    /// Like [`Cursors::is_past`], without the cost of listing every study.
    pub fn is_past(&self, round: RoundId, stage: Stage) -> bool {
        self.get(round.study)
            .map(Study::cursor)
            .is_some_and(|now| (now.round, now.stage) > (round.number, stage))
    }

    pub fn cursors(&self) -> Cursors {
        let newest = |study: &Study| (!study.versions().is_erased()).then(|| study.newest().number);
        Cursors {
            rounds: self.iter().map(|study| (study.digest, study.cursor())).collect(),
            newest: self.iter().map(|study| (study.digest, newest(study))).collect(),
        }
    }

    pub(crate) fn keep_code(&mut self, code: Digest, lead: Option<Name>, _: OnMajority) {
        if let Some(lead) = lead {
            self.leads.entry(lead).or_default().code.insert(code);
        }
        self.code.insert(code);
    }

    pub(crate) fn check_code_is_kept(&self, charter: &Charter) -> Result<(), Rejection> {
        let kept = charter.lead().map_or(Some(&self.code), |lead| self.leads.get(lead).map(|it| &it.code));
        if charter.code().is_none_or(|code| kept.is_some_and(|kept| kept.contains(&code))) {
            Ok(())
        } else {
            Err(Rejection::NoCode)
        }
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Study> {
        self.all.iter_mut().map(Arc::make_mut)
    }

    pub(crate) fn get_mut(&mut self, digest: Digest) -> Option<&mut Study> {
        self.all.get_mut(*self.indices.get(&digest)?).map(Arc::make_mut)
    }

    /// Shrinks the finished studies. A study is not shrunk as soon as it ends, since that is when it is likeliest to be amended.
    pub(crate) fn put_finished_away(&mut self) {
        self.iter_mut().filter(|study| study.is_finished()).for_each(Study::put_away);
    }

    pub(crate) fn give_the_last_turn_to(&mut self, study: Digest) {
        let last = self.turns.values().copied().max().unwrap_or(0);
        self.turns.insert(study, last + 1);
    }

    pub(crate) fn add(&mut self, study: Study) {
        self.indices.insert(study.digest, self.all.len());
        self.all.push(study.into());
    }
}

impl FileWatch {
    /// Adds to `files` at least all that have come or gone since the last look, and returns those of the whole set that the
    /// replicas must keep. The ledger must not be older than at the last look.
    pub fn look(&mut self, studies: &Studies, files: &mut BTreeSet<Digest>) -> BTreeSet<Digest> {
        for study in studies.iter() {
            self.studies.entry(study.digest).or_default().look(study.versions(), files);
        }
        if std::mem::replace(&mut self.archives, studies.code.len()) != studies.code.len() {
            files.extend(&studies.code);
        }
        let is_kept = |&hash: &Digest| {
            studies.code.contains(&hash)
                || studies.iter().any(|it| self.studies[&it.digest].is_kept(it.versions(), hash))
        };
        files.iter().copied().filter(is_kept).collect()
    }
}

impl Cursors {
    pub fn iter(&self) -> impl Iterator<Item = (Digest, Cursor)> {
        self.rounds.iter().map(|(&study, &cursor)| (study, cursor))
    }

    /// The rounds under way, each with its stage.
    pub fn open_rounds(&self) -> impl Iterator<Item = (RoundId, Stage)> {
        let open = self.iter().filter(|(_, cursor)| cursor.stage != Stage::Ended);
        open.map(|(study, cursor)| (RoundId { study, number: cursor.round }, cursor.stage))
    }

    /// Whether the round has left this stage behind. A round of an unknown study has not: this node may be lagging.
    pub fn is_past(&self, round: RoundId, stage: Stage) -> bool {
        self.rounds
            .get(&round.study)
            .is_some_and(|cursor| (cursor.round, cursor.stage) > (round.number, stage))
    }

    pub fn has_ended(&self, round: RoundId) -> bool {
        self.is_past(round, Stage::Unmask)
    }

    /// Whether the study has got to this version.
    pub fn has_reached(&self, study: Digest, version: u64) -> bool {
        self.newest.get(&study).is_some_and(|&newest| newest >= Some(version))
    }

    /// Whether even the study's newest version is deleted, so that it will never make another.
    pub fn is_erased(&self, study: Digest) -> bool {
        self.newest.get(&study) == Some(&None)
    }
}
