//! The local tensors that a task begins with.
//!
//! They are the newest stored ones that its version descends from: this study's, else those of the studies that it goes on
//! from, else the first model's values. So a repeated round starts from the same tensors as the aborted one, and training
//! that a study has undone is passed over. They must be at least as new as the last version that counted the site.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tracing::warn;
use wardround_disk::Disk;
use wardround_model::{Base, Model, TensorKind};
use wardround_protocol::{Invitation, KeptVersions, Origin, StudyVersion};

use super::files::{Files, file_name};
use super::loss;

/// Finds the state folders in which this hospital has worked for an earlier study.
pub type EarlierFolders = Arc<dyn Fn(&Origin) -> Vec<PathBuf> + Send + Sync>;

pub struct Start {
    /// The version with all its tensors, and with this site's values for the local ones.
    pub(super) whole: Base,
    /// `None` if the task will leave nothing to store.
    pub(super) store: Option<Store>,
}

/// What the task is for.
pub enum Purpose {
    Round(KeptVersions),
    /// It scores the best version for the site's vote, and this is the last version before that one to count the site.
    Vote(Option<StudyVersion>),
}

/// The place for the local tensors that a task trains.
pub(super) struct Store {
    files: Files,
    version: u64,
    kept: KeptVersions,
}

/// Why a site must sit the round out.
#[derive(Debug, thiserror::Error)]
pub enum Lacking {
    #[error(
        "this site lacks its local tensors of version {} of {}, and other values would give a wrong result. Start the agent \
         with the state folder that has them, or put a copy of that study's {} at {}. If they are lost for good, give them \
         up with `wardround enrol accept-loss --state {}`",
        lost.version, lost.study, file_name(lost.version), place.display(), folder.display()
    )]
    Lost { lost: StudyVersion, place: PathBuf, folder: PathBuf },
    #[error(
        "this site has never trained local tensors in {}, so its figures would not be those of that study's model. To score \
         the model with their first values all the same, run `wardround enrol accept-loss --state {}`",
        wanted.study, folder.display()
    )]
    NeverTrained { wanted: StudyVersion, folder: PathBuf },
    #[error("it lacks its local tensors of version {} of {}", .0.version, .0.study)]
    ForVote(StudyVersion),
    #[error("this site's local tensors cannot be read or stored: {0}")]
    Disk(#[from] io::Error),
}

/// A stored file, of the study that lies `depth` studies back.
struct Found {
    depth: usize,
    number: u64,
    files: Files,
}

impl Start {
    pub fn without_local_tensors(whole: Base) -> Self {
        Self { whole, store: None }
    }

    /// `whole` is the invitation's version, with all its tensors.
    pub fn find(
        whole: Base,
        invitation: &Invitation,
        purpose: Purpose,
        disk: &Disk,
        earlier_folders: &EarlierFolders,
    ) -> Result<Self, Lacking> {
        let charter = &invitation.charter.body;
        let only_local =
            |model: &Base| model.clone().only(|it| charter.tensors.kind_of(it) == TensorKind::Local);
        if only_local(&whole).layout().parameters() == 0 {
            return Ok(Self::without_local_tensors(whole));
        }
        let files = Files::new(disk.clone(), invitation.returns.clone());
        let found = newest(&files, invitation, earlier_folders)?;
        let kept = match purpose {
            Purpose::Round(kept) => {
                check(found.as_ref(), invitation, kept.last_counted.as_ref(), disk).map(|()| kept)?
            }
            Purpose::Vote(Some(lost)) if !is_recent(found.as_ref(), invitation, &lost) => {
                return Err(Lacking::ForVote(lost));
            }
            Purpose::Vote(_) => KeptVersions::default(),
        };
        let load = |model: &Base| only_local(model).load().map_err(io::Error::other);
        let whole = match found {
            None => whole,
            Some(Found { depth, number, files: source }) => {
                let own =
                    whole.with_tensors_of(&source.read(number)?).ok_or_else(|| source.damaged(number))?;
                // From now on the study needs no other folder.
                if depth > 0 {
                    files.write(0, &load(&own)?)?;
                }
                own
            }
        };
        let store =
            (!invitation.is_scoring).then_some(Store { files, version: invitation.base.number, kept });
        // With differential privacy a site is counted even if its trainer fails, and no later withdrawal may show that.
        if let Some(store) = store.as_ref().filter(|_| charter.privacy.is_some()) {
            store.keep(&load(&whole)?)?;
        }
        Ok(Self { whole, store })
    }
}

impl Store {
    pub fn keep(&self, tensors: &Model) -> io::Result<()> {
        self.files.make_room(self.version, &self.kept)?;
        self.files.write(self.version.saturating_add(1), tensors)
    }
}

fn newest(
    own: &Files,
    invitation: &Invitation,
    earlier_folders: &EarlierFolders,
) -> io::Result<Option<Found>> {
    if let Some(number) = own.serving(invitation.base.number, &own.numbers()?) {
        return Ok(Some(Found { depth: 0, number, files: own.clone() }));
    }
    let in_study = |(index, origin): (usize, &Origin)| {
        let in_folder = |folder: PathBuf| {
            let files = Files::new(Disk::look_at(folder), origin.returns.clone());
            let number = files.serving(origin.version, &files.numbers().ok()?)?;
            Some(Found { depth: index + 1, number, files })
        };
        earlier_folders(origin).into_iter().filter_map(in_folder).max_by_key(|found| found.number)
    };
    Ok(invitation.local_from.iter().enumerate().find_map(in_study))
}

/// Whether the site has `found` tensors that are no older than those of the version that `counted` it.
fn is_recent(found: Option<&Found>, invitation: &Invitation, counted: &StudyVersion) -> bool {
    let origin = invitation.local_from.iter().position(|origin| origin.study == counted.study);
    let depth = origin.map_or(0, |index| index + 1);
    found.is_some_and(|it| it.depth < depth || it.depth == depth && it.number >= counted.version)
}

/// Fails if the site should have newer tensors than it has `found`, unless the hospital has given those up.
fn check(
    found: Option<&Found>,
    invitation: &Invitation,
    last_counted: Option<&StudyVersion>,
    disk: &Disk,
) -> Result<(), Lacking> {
    let (folder, charter) = (disk.path().to_owned(), &invitation.charter.body);
    let missing = match (last_counted, invitation.local_from.first()) {
        (Some(lost), _) => {
            let place = folder.join(file_name(if lost.study == charter.name { lost.version } else { 0 }));
            (!is_recent(found, invitation, lost))
                .then(|| (lost.clone(), Lacking::Lost { lost: lost.clone(), place, folder }))
        }
        (None, Some(origin)) if found.is_none() && !charter.trains() => {
            let wanted = StudyVersion { study: origin.study.clone(), version: origin.version };
            Some((wanted.clone(), Lacking::NeverTrained { wanted, folder }))
        }
        (None, _) => None,
    };
    match missing {
        Some((lost, why)) if !loss::is_given_up(disk, &lost)? => {
            loss::note_missing(disk, Some(&lost))?;
            return Err(why);
        }
        Some((StudyVersion { study, version }, _)) => {
            let instead =
                found.map_or("the first model's".into(), |it| format!("those of version {}", it.number));
            warn!(
                "the hospital has given up the local tensors of version {version} of {study}, so the task has {instead}"
            );
        }
        None => {}
    }
    Ok(loss::note_missing(disk, None)?)
}
