//! The runs of a series that an agent has seen end. They are kept in its state folder, so that an agent that reboots
//! chooses the same run as those that did not, and starts no trainer for a run that is over.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tracing::warn;
use wardround_identity::{Digest, Name};
use wardround_program::files;
use wardround_protocol::Status;

/// Losing the file costs only time, since the agent of an ended run finds that out again.
pub struct EndedRuns {
    file: PathBuf,
    /// A run has no value until the cluster has said where it ended.
    runs: BTreeMap<Name, Option<End>>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct End {
    charter: Option<Digest>,
    version: u64,
    round: u64,
}

/// What has become of a run since it ended.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Over,
    /// An amendment has given it more rounds.
    Extended,
    /// A restore may have taken back its end. Only the run's own agent has the receipts that tell.
    InDoubt,
}

const FILE: &str = "ended-runs.json";
/// A restore skips about a million round numbers.
const LEAST_JUMP_OF_A_RESTORE: u64 = 1000;

impl EndedRuns {
    pub fn in_folder(state: &Path) -> Self {
        let file = state.join(FILE);
        Self { runs: files::read_json(&file, "a list of runs").unwrap_or_default(), file }
    }

    pub fn add(&mut self, run: Name) {
        self.runs.insert(run, None);
    }

    /// Whether the run has ended under this charter. The series may have been signed again since.
    pub fn has(&self, run: &Name, charter: Digest) -> bool {
        self.runs.get(run).is_some_and(|end| end.is_none_or(|end| end.charter == Some(charter)))
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether the cluster's list of `studies` has each run as it ended.
    pub fn are_all_over(&self, studies: &[Status]) -> bool {
        self.runs.iter().all(|(run, &end)| fate(end, status_of(run, studies)) == Fate::Over)
    }

    /// Notes where each run ended, and forgets those that are in doubt. The list must be current, or else have them all over.
    pub fn update(&mut self, studies: &[Status]) {
        let before = self.runs.clone();
        self.runs.retain(|run, end| fate(*end, status_of(run, studies)) != Fate::InDoubt);
        for (run, end) in &mut self.runs {
            if let Some(&Status { finished: true, charter, version, round, .. }) = status_of(run, studies) {
                *end = Some(End { charter, version, round });
            }
        }
        let save = || {
            // Another study's trainer may have left a link here, before the folder was hidden from it.
            if self.file.is_symlink() {
                std::fs::remove_file(&self.file)?;
            }
            files::write(&self.file, &serde_json::to_vec(&self.runs)?)
        };
        if self.runs != before
            && let Err(error) = save()
        {
            warn!("{error:#}; after a restart, the agent will look at the ended runs again");
        }
    }
}

fn status_of<'a>(run: &Name, studies: &'a [Status]) -> Option<&'a Status> {
    studies.iter().find(|status| status.study.as_ref() == Some(run))
}

fn fate(end: Option<End>, now: Option<&Status>) -> Fate {
    let Some(now) = now else { return Fate::InDoubt };
    let Some(end) = end else { return if now.finished { Fate::Over } else { Fate::InDoubt } };
    let goes_on_from_there = now.charter == end.charter
        && now.version >= end.version
        && (end.round..end.round.saturating_add(LEAST_JUMP_OF_A_RESTORE)).contains(&now.round);
    match (goes_on_from_there, now.finished) {
        (false, _) => Fate::InDoubt,
        (true, true) => Fate::Over,
        (true, false) => Fate::Extended,
    }
}
