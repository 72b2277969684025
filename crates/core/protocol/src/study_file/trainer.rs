//! The keys that say what hospitals run and why: `purpose`, and the table `[trainer]`.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wardround_code::{BadFolder, BadPackage, Code, Package, Selected, Selection};

use super::StudyFile;
use crate::TrainerTerms;

/// Every invitation carries the charter, and a hospital must be able to read it.
const MAX_TEXT_BYTES: usize = 2000;
const MAX_PACKAGES: usize = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrainerTable {
    /// In the file it is relative to the file's folder.
    pub folder: PathBuf,
    pub command: Vec<String>,
    #[serde(default)]
    pub packages: Vec<Package>,
    /// Patterns of files that belong to the code although they are not source text.
    #[serde(default)]
    pub include: Vec<String>,
    /// Patterns of files that do not belong to it.
    #[serde(default)]
    pub exclude: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadTrainer {
    #[error(
        "purpose must have from 1 to {MAX_TEXT_BYTES} bytes; put a longer description in the code's README"
    )]
    Purpose,
    #[error(
        "`command` under [trainer] must be a program and its arguments, each in quotes of its own, as in \
         [\"python\", \"train.py\"], with at most {MAX_TEXT_BYTES} bytes"
    )]
    Command,
    #[error(
        "`command` under [trainer] has {0:?}, but every hospital runs the same words. The trainer finds its site's name in \
         the variable WARDROUND_SITE, its study's in WARDROUND_STUDY, and its records at WARDROUND_DATA"
    )]
    Placeholder(String),
    #[error(
        "`command` under [trainer] names {0:?}, which is no file of the code; give its path inside `folder`"
    )]
    MissingScript(String),
    #[error(
        "`packages` under [trainer] has over {MAX_PACKAGES} entries; list only those that the code imports"
    )]
    TooManyPackages,
    #[error("in `packages` under [trainer], {0}")]
    Package(#[from] BadPackage),
    #[error(
        "`folder` under [trainer] holds the study file itself, so every change to that would change the code; move the \
         code into a folder of its own, such as `code`"
    )]
    HoldsStudyFile,
    #[error(transparent)]
    Folder(#[from] BadFolder),
}

impl TrainerTable {
    pub fn read(&self) -> Result<Selected, BadTrainer> {
        Ok(Selection { folder: &self.folder, include: &self.include, exclude: &self.exclude }.read()?)
    }

    /// Makes `folder` a path from the working folder.
    pub(super) fn place_beside(&mut self, study_file: &Path) -> Result<(), BadTrainer> {
        self.folder =
            Path::new(".").join(study_file.with_file_name("")).join(&self.folder).components().collect();
        match (study_file.canonicalize(), self.folder.canonicalize()) {
            (Ok(file), Ok(folder)) if file.starts_with(&folder) => Err(BadTrainer::HoldsStudyFile),
            _ => Ok(()),
        }
    }

    fn terms(&self) -> Result<TrainerTerms, BadTrainer> {
        if self.packages.len() > MAX_PACKAGES {
            return Err(BadTrainer::TooManyPackages);
        }
        self.packages.iter().try_for_each(Package::check)?;
        let code = self.read()?.code;
        self.check_command(&code)?;
        Ok(TrainerTerms {
            code: code.digest(),
            command: self.command.clone(),
            packages: self.packages.clone(),
        })
    }

    fn check_command(&self, code: &Code) -> Result<(), BadTrainer> {
        let line = self.command.join(" ");
        let has_program = self.command.first().is_some_and(|it| !it.is_empty() && !it.contains(' '));
        if !has_program || line.len() > MAX_TEXT_BYTES || line.contains('\0') {
            return Err(BadTrainer::Command);
        }
        if let Some(found) =
            ["{site}", "{sites}", "{study}", "{data}"].into_iter().find(|it| line.contains(it))
        {
            return Err(BadTrainer::Placeholder(found.into()));
        }
        // An absolute path names a file of the hospital's, and an option or a line of a shell names none by itself.
        let is_script = |word: &str| {
            let is_a_path = !word.starts_with(['/', '-']) && !word.contains([' ', '=']);
            is_a_path && [".py", ".R", ".sh"].iter().any(|ending| word.ends_with(ending))
        };
        let is_missing =
            |word: &&String| is_script(word) && !code.files().contains_key(word.trim_start_matches("./"));
        self.command
            .iter()
            .find(is_missing)
            .map_or(Ok(()), |word| Err(BadTrainer::MissingScript(word.clone())))
    }
}

impl StudyFile {
    pub(super) fn checked_purpose(&self) -> Result<Option<String>, BadTrainer> {
        // A line of the file ends differently on Windows.
        let purpose = self.purpose.as_ref().map(|text| text.trim().replace("\r\n", "\n"));
        match &purpose {
            Some(text) if !(1..=MAX_TEXT_BYTES).contains(&text.len()) => Err(BadTrainer::Purpose),
            _ => Ok(purpose),
        }
    }

    pub(super) fn trainer_terms(&self) -> Result<Option<TrainerTerms>, BadTrainer> {
        self.trainer.as_ref().map(TrainerTable::terms).transpose()
    }

    /// An operator need not keep the code's folder once the study has started.
    pub fn has_other_trainer_than(&self, signed: Option<&TrainerTerms>) -> Result<bool, BadTrainer> {
        Ok(match self.trainer.as_ref().zip(signed) {
            Some((table, signed)) if !table.folder.exists() => {
                (&table.command, &table.packages) != (&signed.command, &signed.packages)
            }
            _ => self.trainer_terms()?.as_ref() != signed,
        })
    }
}
