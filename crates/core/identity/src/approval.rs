//! A hospital's consent to studies.
//!
//! The root's signature shows that the alliance agreed to a charter, but not that this hospital did, and it never
//! expires. So a site's kit has a file `approved-NAME` for each study that the hospital has approved, which holds the
//! digest of that study's charter.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::files::Folder;
use crate::{Digest, KitError, Name};

/// The approvals in one kit's folder. Each study's name has at most one.
#[derive(Clone, Debug, PartialEq)]
pub struct Approvals {
    kit: PathBuf,
}

/// A hospital's approval of one charter, as it was when it was read from the kit.
#[derive(Clone, Debug, PartialEq)]
pub struct Approval {
    pub study: Name,
    /// The digest of the study's charter.
    pub charter: Digest,
    source: Approvals,
}

/// Why a kit does not say which study to work for.
#[derive(Debug, thiserror::Error)]
pub enum NoApproval {
    #[error(
        "this hospital has approved no study; get the study's charter from the alliance, \
         and run `wardround approve CHARTER --kit {}`",
        kit.display()
    )]
    None { kit: PathBuf },
    #[error(
        "this hospital has not approved a study called {study}; check the name, or get that study's charter \
         from the alliance and run `wardround approve CHARTER --kit {}`",
        kit.display()
    )]
    NotThisStudy { study: Name, kit: PathBuf },
    #[error(
        "this hospital has approved several studies, {0:?}; choose one with --study NAME, \
         or withdraw the others with `wardround approve --withdraw NAME`"
    )]
    Several(Vec<Name>),
    #[error(transparent)]
    Kit(#[from] KitError),
}

const FILE_PREFIX: &str = "approved-";

impl Approvals {
    pub fn in_kit(dir: impl AsRef<Path>) -> Self {
        Self { kit: dir.as_ref().into() }
    }

    /// Replaces any earlier approval of a study with this name. The caller has checked the root's signature.
    pub fn add(&self, study: &Name, charter: Digest) -> Result<(), KitError> {
        self.folder().write(&file_name(study), &format!("{charter}\n"))
    }

    /// The same as [`Self::add`], for thousands of throwaway kits, which need not outlast a power cut.
    pub fn add_unsynced(&self, study: &Name, charter: Digest) -> Result<(), KitError> {
        self.folder().unsynced().write(&file_name(study), &format!("{charter}\n"))
    }

    /// `name` is that of a study, or of a series to withdraw all its runs.
    pub fn withdraw(&self, name: &Name) -> Result<(), NoApproval> {
        for study in self.called(name)? {
            self.folder().remove(&file_name(&study))?;
        }
        Ok(())
    }

    /// The approved study of this name or else, if it is a series, its approved runs in their order.
    pub fn called(&self, name: &Name) -> Result<Vec<Name>, NoApproval> {
        let mut studies = self.studies()?;
        if studies.contains(name) {
            return Ok(vec![name.clone()]);
        }
        let run =
            |study: &Name| study.as_str().strip_prefix(name.as_str())?.strip_prefix('-')?.parse::<u32>().ok();
        studies.retain(|study| run(study).is_some());
        studies.sort_by_key(run);
        if studies.is_empty() {
            return Err(NoApproval::NotThisStudy { study: name.clone(), kit: self.kit.clone() });
        }
        Ok(studies)
    }

    pub fn get(&self, study: &Name) -> Result<Option<Approval>, KitError> {
        match self.folder().read(&file_name(study), str::parse) {
            Ok(charter) => Ok(Some(Approval { study: study.clone(), charter, source: self.clone() })),
            Err(KitError::Unreadable { cause, .. }) if cause.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The approval of the named study, or with no name the kit's only approval.
    pub fn choose(&self, study: Option<&Name>) -> Result<Approval, NoApproval> {
        let kit = self.kit.clone();
        let study = match study {
            Some(study) => study.clone(),
            None => match self.studies()?.as_slice() {
                [] => return Err(NoApproval::None { kit }),
                [only] => only.clone(),
                several => return Err(NoApproval::Several(several.to_vec())),
            },
        };
        self.get(&study)?.ok_or(NoApproval::NotThisStudy { study, kit })
    }

    /// The names of the approved studies, in order.
    pub fn studies(&self) -> Result<Vec<Name>, KitError> {
        let files = fs::read_dir(&self.kit).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let files = files.map_err(|cause| KitError::Unreadable { path: self.kit.clone(), cause })?;
        let study_of =
            |file: &fs::DirEntry| file.file_name().to_str()?.strip_prefix(FILE_PREFIX)?.parse().ok();
        let mut studies: Vec<Name> = files.iter().filter_map(study_of).collect();
        studies.sort();
        Ok(studies)
    }

    fn folder(&self) -> Folder<'_> {
        Folder::at(&self.kit)
    }
}

impl Approval {
    /// The folder of the kit that holds this approval.
    pub fn kit(&self) -> &Path {
        &self.source.kit
    }

    /// Whether the kit still holds this approval. The hospital may have withdrawn or replaced it since it was read.
    pub fn still_stands(&self) -> Result<bool, KitError> {
        Ok(self.source.get(&self.study)?.as_ref() == Some(self))
    }
}

fn file_name(study: &Name) -> String {
    format!("{FILE_PREFIX}{study}")
}
