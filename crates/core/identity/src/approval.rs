//! A hospital's consent to studies.
//!
//! The root's signature shows that the alliance agreed to a charter, but not that this hospital did, and it never
//! expires. So a site's kit has a file `approved-NAME` for each study that the hospital has approved, which holds the
//! digest of that study's charter. If the name ends in a number, as a run of a series does, a second line says whether
//! it is one. Once the hospital has approved a revision, further lines list the digests of all the terms that it has approved.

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
    /// The digest of the study's first charter, which names the study in all its revisions.
    pub charter: Digest,
    /// The digests of the study's charters that the hospital has approved. One that joined late may lack the first.
    pub terms: Vec<Digest>,
    series: InSeries,
    source: Approvals,
}

/// What an approval's file says about the charter's series.
#[derive(Clone, Debug, PartialEq)]
enum InSeries {
    Yes(Name),
    No,
    /// Releases before 0.5.0 did not record it.
    Unrecorded,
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

/// The most runs of a series. A hospital must be able to read the list of first models before it approves.
pub const MAX_RUNS: u32 = 100;

const FILE_PREFIX: &str = "approved-";
const SERIES: &str = "series ";
const TERMS: &str = "terms ";
const NO_SERIES: &str = "no series";

impl Approvals {
    pub fn in_kit(dir: impl AsRef<Path>) -> Self {
        Self { kit: dir.as_ref().into() }
    }

    /// Approves a study that is in no series, in place of any earlier one with this name. The caller has checked the
    /// root's signature.
    pub fn add(&self, study: &Name, charter: Digest) -> Result<(), KitError> {
        self.add_terms(study, charter, charter, None)
    }

    /// Approves the charter with the digest `terms`, beside any others of the study whose first charter has the digest
    /// `charter`. That study is a run of this `series`, or of none.
    pub fn add_terms(
        &self,
        study: &Name,
        charter: Digest,
        terms: Digest,
        series: Option<&Name>,
    ) -> Result<(), KitError> {
        let before = self.get(study).ok().flatten().filter(|approval| approval.charter == charter);
        let mut approved = before.map(|approval| approval.terms).unwrap_or_default();
        approved.extend(Some(terms).filter(|terms| !approved.contains(terms)));
        let mut text = match series {
            Some(series) => format!("{charter}\n{SERIES}{series}\n"),
            None if as_run(study).is_some() => format!("{charter}\n{NO_SERIES}\n"),
            None => format!("{charter}\n"),
        };
        if approved != [charter] {
            text.extend(approved.iter().map(|terms| format!("{TERMS}{terms}\n")));
        }
        self.folder().write(&file_name(study), &text)
    }

    /// Approves these runs, and withdraws from any other run of a series with this name. It returns those.
    pub fn add_series(&self, series: &Name, runs: &[(Name, Digest)]) -> Result<Vec<Name>, KitError> {
        let mut others = self.runs_of(series)?;
        // Old approvals such as `covid-19` are taken for runs only if they count up from 1. Whether the others are
        // runs shows when their charters arrive: see `Approval::end_unless_for_a_run`.
        let is_in_sequence =
            |(run, number): &(&Name, u32)| as_run(run).is_some_and(|(_, own)| own == *number);
        let after_a_gap = others.split_off(others.iter().zip(1..).take_while(is_in_sequence).count());
        others
            .extend(after_a_gap.into_iter().filter(|run| self.series_of(run) != Some(InSeries::Unrecorded)));
        // Beside the new runs, the old approvals that are no runs would come to look like some.
        let is_no_run =
            |it: &Name| as_run(it).is_some_and(|(stem, _)| stem == series.as_str()) && !others.contains(it);
        for study in self.studies()?.into_iter().filter(is_no_run) {
            if let Ok(Some(Approval { series: InSeries::Unrecorded, charter, .. })) = self.get(&study) {
                self.add(&study, charter)?;
            }
        }
        others.retain(|other| runs.iter().all(|(run, _)| run != other));
        for other in &others {
            self.folder().remove(&file_name(other))?;
        }
        for (run, charter) in runs {
            self.add_terms(run, *charter, *charter, Some(series))?;
        }
        Ok(others)
    }

    /// Like [`Self::add`], for thousands of throwaway kits, which need not outlast a power cut.
    pub fn add_unsynced(&self, study: &Name, charter: Digest) -> Result<(), KitError> {
        self.folder().unsynced().write(&file_name(study), &format!("{charter}\n"))
    }

    /// Withdraws from the study of this name, and from every run of the series of this name. It returns them.
    pub fn withdraw(&self, name: &Name) -> Result<Vec<Name>, NoApproval> {
        let own = self.studies()?.into_iter().filter(|study| study == name);
        let studies = Vec::from_iter(own.chain(self.runs_of(name)?));
        if studies.is_empty() {
            return Err(NoApproval::NotThisStudy { study: name.clone(), kit: self.kit.clone() });
        }
        for study in &studies {
            self.folder().remove(&file_name(study))?;
        }
        Ok(studies)
    }

    /// The approved runs of a series, in their order.
    ///
    /// An approval that does not record its series, or is damaged, is judged by its name. But beside a study `sepsis`,
    /// a `sepsis-2` without a `sepsis-1` is a study of its own.
    pub fn runs_of(&self, series: &Name) -> Result<Vec<Name>, KitError> {
        let (studies, mut runs, mut unrecorded) = (self.studies()?, Vec::new(), Vec::new());
        for study in &studies {
            let Some((_, number)) = as_run(study).filter(|(stem, _)| *stem == series.as_str()) else {
                continue;
            };
            match self.series_of(study) {
                Some(InSeries::Yes(recorded)) if recorded == *series => runs.push((number, study)),
                Some(InSeries::Yes(_) | InSeries::No) => {}
                Some(InSeries::Unrecorded) | None => unrecorded.push((number, study)),
            }
        }
        let has_first_run = runs.iter().chain(&unrecorded).any(|&(number, _)| number == 1);
        if has_first_run || !studies.contains(series) {
            runs.append(&mut unrecorded);
        }
        runs.sort();
        Ok(runs.into_iter().map(|(_, study)| study.clone()).collect())
    }

    pub fn get(&self, study: &Name) -> Result<Option<Approval>, KitError> {
        match self.folder().read(&file_name(study), parse) {
            Ok((charter, series, terms)) => {
                Ok(Some(Approval { study: study.clone(), charter, terms, series, source: self.clone() }))
            }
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

    /// `None` if the approval cannot be read.
    fn series_of(&self, study: &Name) -> Option<InSeries> {
        self.get(study).ok().flatten().map(|approval| approval.series)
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

    /// Call it on learning that the charter is a run of a series. It returns whether that has ended the approval.
    ///
    /// An approval of an earlier release outlasts a new series of its name only if it is for a study of its own.
    pub fn end_unless_for_a_run(&self) -> bool {
        let now = self.source.get(&self.study).ok().flatten();
        let has_ended = now.is_some_and(|now| now.charter == self.charter && now.series == InSeries::No);
        if has_ended {
            // If the kit is read-only, each later agent finds the same.
            _ = self.end();
        }
        has_ended
    }

    /// Removes this approval and no other, unlike [`Approvals::withdraw`].
    pub fn end(&self) -> Result<(), KitError> {
        self.source.folder().remove(&file_name(&self.study))
    }

    /// The study's charters that the kit holds an approval of now.
    pub fn terms_now(&self) -> Result<Vec<Digest>, KitError> {
        let now = self.source.get(&self.study)?.filter(|now| now.charter == self.charter);
        Ok(now.map(|now| now.terms).unwrap_or_default())
    }

    /// Whether the kit still holds this approval. The hospital may have withdrawn or replaced it since it was read.
    pub fn still_stands(&self) -> Result<bool, KitError> {
        Ok(self.source.get(&self.study)?.is_some_and(|now| now.charter == self.charter))
    }
}

fn file_name(study: &Name) -> String {
    format!("{FILE_PREFIX}{study}")
}

/// The series and the number, if this is a name that a run could have.
fn as_run(study: &Name) -> Option<(&str, u32)> {
    let (series, number) = study.as_str().rsplit_once('-')?;
    Some((series, number.parse().ok().filter(|&run| run <= MAX_RUNS && !number.starts_with('0'))?))
}

fn parse(text: &str) -> Result<(Digest, InSeries, Vec<Digest>), String> {
    let digest = |text: &str| text.trim().parse::<Digest>().map_err(|error| error.to_string());
    let mut parts = text.split(&format!("\n{TERMS}")).collect::<Vec<_>>().into_iter();
    let head = parts.next().unwrap_or_default();
    let (charter, note) = head.split_once('\n').unwrap_or((head, ""));
    let series = match note.strip_prefix(SERIES).map(str::parse) {
        Some(Ok(series)) => InSeries::Yes(series),
        _ if note == NO_SERIES => InSeries::No,
        _ if note.is_empty() => InSeries::Unrecorded,
        _ => return Err("its second line names no series".into()),
    };
    let (charter, terms) = (digest(charter)?, parts.map(digest).collect::<Result<Vec<_>, _>>()?);
    Ok((charter, series, if terms.is_empty() { vec![charter] } else { terms }))
}
