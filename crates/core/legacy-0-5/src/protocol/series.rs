//! A series: several runs of one study under a single signature of the root, such as for comparing learning rates.
//!
//! Each run is a study in its own right, with its own name and digest, so nothing of one run counts in another. The
//! root signs the charter of run 1, and anyone can derive the other runs' charters from it.

use serde::{Deserialize, Serialize};

use wardround_identity::{Digest, Name};

/// The part of a charter that makes it one of a series.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Series {
    /// Run 3 of the series `sweep` is the study `sweep-3`.
    pub name: Name,
    /// Which run this charter is for, from 1.
    pub run: u32,
    /// One for each run.
    pub first_models: Vec<FirstModel>,
    /// The time box of every run, unless the charter gives a range for it.
    pub expected_training_ms: u64,
}

/// The terms of a charter that depend on the values in its first model, and so may differ from run to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstModel {
    pub hash: Digest,
    pub fixed_part: Digest,
}

impl Series {
    /// The name of a run's study, or `None` if that would be too long for a name.
    pub fn name_of_run(series: &Name, run: u32) -> Option<Name> {
        format!("{series}-{run}").parse().ok()
    }
}
