//! The kit's record of the studies and the trainers that have ever been given a model.
//!
//! Such a trainer may have left a checkpoint behind, and may read it when it starts again. A crafted model could then make
//! one patient's record decide how that start fails. So the cause is never told again, even after the agent has restarted,
//! and even if the same trainer now works for another study.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tracing::warn;
use wardround_identity::{Approval, Digest, open_in_kit};

use super::recipe::Recipe;
use crate::agent::has_worked_for;

/// It has one digest on each line.
const FILE: &str = "given-models.txt";

#[derive(Clone)]
pub struct GivenModels {
    file: PathBuf,
    /// The digests of the study and of its trainer.
    lines: [String; 2],
    /// Earlier releases kept no such record, but their state folders show whether the site has joined a round.
    has_joined_a_round: bool,
}

impl GivenModels {
    pub fn new(approval: &Approval, recipe: &Recipe, folder: &Path) -> Self {
        let trainer = Digest::of_value("wardround trainer v1", &recipe.identity());
        Self {
            file: approval.kit().join(FILE),
            lines: [approval.charter, trainer].map(|digest| digest.to_string()),
            has_joined_a_round: has_worked_for(folder, approval.charter),
        }
    }

    /// Whether neither this study nor its trainer has had a model. A kit that cannot be written cannot show that.
    pub fn has_had_none(&self) -> bool {
        let record = self.open().and_then(|_| fs::read_to_string(&self.file));
        !self.has_joined_a_round
            && record.is_ok_and(|record| !self.lines.iter().any(|it| record.contains(it)))
    }

    /// Call it before the trainer gets its first task.
    pub fn note(&self) {
        let write = || -> io::Result<()> {
            let (mut file, record) = (self.open()?, fs::read_to_string(&self.file)?);
            if self.lines.iter().all(|line| record.contains(line)) {
                return Ok(());
            }
            file.write_all(format!("{}\n", self.lines.join("\n")).as_bytes())?;
            file.sync_data()?;
            self.file.parent().map_or(Ok(()), |kit| File::open(kit)?.sync_all())
        };
        match write() {
            Err(error) if self.has_had_none() => warn!(%error, "cannot write {}", self.file.display()),
            _ => {}
        }
    }

    fn open(&self) -> io::Result<File> {
        open_in_kit(&self.file, File::options().append(true))
    }
}
