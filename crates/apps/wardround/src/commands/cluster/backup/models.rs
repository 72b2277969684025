//! Copies the versions that a backup's folder lacks, several at a time.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use wardround_client::{Client, Error};
use wardround_coordinator::backup::Snapshot;
use wardround_identity::{Digest, Name};
use wardround_net::blocking;
use wardround_program::output::progress;
use wardround_protocol::Version;

use super::folder::Folder;
use super::holds::Holds;
use crate::commands::model::download_into;
use crate::session::Session;

/// Small versions wait mostly for round trips and syncs, so many are fetched at once. Two large ones fill a link.
const MOST_AT_ONCE: u64 = 16;
const BYTES_AT_ONCE: u64 = 256 << 20;
/// A run gives the archive up once that has left so many versions in a row unanswered, each of which takes minutes.
const MOST_UNANSWERED: usize = 2;
/// A backup that follows the cluster reads each file again after this long, in case it has rotted.
const TRUSTED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

pub struct Copier<'a> {
    pub session: &'a Session,
    pub folder: &'a Folder,
    pub holds: &'a Holds,
    pub sound_files: &'a SoundFiles,
}

/// The files that this process has found to match their hashes, so that it need not read every version in every run.
#[derive(Default)]
pub struct SoundFiles(RefCell<BTreeMap<PathBuf, (Stamp, Instant)>>);

/// A file's length, and when it was last written.
type Stamp = (u64, SystemTime);

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Nodes,
    Archive,
}

impl Copier<'_> {
    /// Returns the hashes of those that could not be copied.
    pub async fn copy_all(&self, snapshot: &Snapshot) -> Result<BTreeSet<Digest>> {
        self.sound_files.forget_changed();
        let mut lacking = self.copy_from(Source::Nodes, snapshot.versions()).await?;
        lacking.extend(self.copy_from(Source::Archive, snapshot.archived_versions()).await?);
        lacking.extend(self.copy_code(snapshot.code()).await?);
        // One model can be several versions.
        lacking.retain(|&hash| !self.sound_files.has(&self.folder.model(hash)));
        Ok(lacking)
    }

    async fn copy_code(&self, archives: &BTreeSet<Digest>) -> Result<BTreeSet<Digest>> {
        let (mut client, mut lacking) = (self.session.client()?, BTreeSet::new());
        for &digest in archives {
            let path = self.folder.model(digest);
            if self.sound_files.has(&path) || self.sound_files.check(&path, digest).await {
                continue;
            }
            match client.code(digest).await {
                Ok(archive) => {
                    let mut file = self.folder.new_file(&path)?;
                    blocking(move || file.append(&archive).and_then(|()| file.finish())).await?;
                    self.sound_files.note(&path);
                    self.holds.note_progress();
                }
                Err(error @ Error::Unavailable(_)) => {
                    tracing::warn!("the code {digest} is not in the backup: {error}");
                    lacking.insert(digest);
                    client = client.with_timeout(Duration::ZERO);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(lacking)
    }

    /// It goes on after a failure, since a version of which every copy is lost must not keep the later ones out of the folder.
    async fn copy_from(
        &self,
        source: Source,
        mut versions: BTreeMap<Name, Vec<Version>>,
    ) -> Result<BTreeSet<Digest>> {
        for versions in versions.values_mut() {
            versions.retain(|it| !self.sound_files.has(&self.folder.model(it.hash)));
        }
        let bytes = versions.values().flatten().map(|version| version.bytes).sum();
        let label = if source == Source::Archive { "archived models" } else { "models" };
        let (bar, lacking, unanswered) =
            (progress(label.into(), Some(bytes)), RefCell::default(), Cell::new(0));
        for (study, versions) in versions.iter().filter(|(_, versions)| !versions.is_empty()) {
            // If the archive or the cluster is down, thousands of versions would each use up the timeout.
            let patient = self.session.client()?.about(study);
            let hasty = self.session.client()?.about(study).with_timeout(Duration::ZERO);
            let has_failed = Cell::new(false);
            let copy = async |version: Version| {
                let is_hasty = has_failed.get();
                let (began, done) = (Instant::now(), Cell::new(0));
                let advance = |bytes: u64| {
                    bar.inc(bytes.saturating_sub(done.replace(bytes.max(done.get()))));
                    self.holds.note_progress();
                };
                let path = self.folder.model(version.hash);
                let is_given_up = source == Source::Archive && unanswered.get() >= MOST_UNANSWERED;
                if !self.sound_files.check(&path, version.hash).await {
                    let lacks = || BTreeSet::insert(&mut lacking.borrow_mut(), version.hash);
                    if is_given_up {
                        lacks();
                        return Ok(());
                    }
                    match self.fetch(if is_hasty { &hasty } else { &patient }, version, &advance).await {
                        Ok(()) => unanswered.set(0),
                        Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable(_))) => {
                            let number = version.number;
                            tracing::warn!("version {number} of {study} is not in the backup: {error:#}");
                            lacks();
                            has_failed.set(true);
                            // A store that lacks a file says so at once, but a client that retries takes long all the same.
                            if is_hasty {
                                let is_silent =
                                    done.get() == 0 && began.elapsed() >= hasty.timing().give_up();
                                unanswered.update(|count| if is_silent { count + 1 } else { 0 });
                            }
                        }
                        Err(error) => return Err(error),
                    }
                }
                advance(version.bytes);
                Ok(())
            };
            // Each request that a silent archive leaves unanswered ties up a node for minutes.
            let at_once = match source {
                Source::Nodes => (BYTES_AT_ONCE / versions[0].bytes.max(1)).clamp(2, MOST_AT_ONCE),
                Source::Archive => 1,
            };
            let copies = stream::iter(versions).map(|&version| copy(version));
            copies.buffer_unordered(at_once as usize).try_collect::<()>().await?;
        }
        Ok(lacking.into_inner())
    }

    async fn fetch(&self, client: &Client, version: Version, progress: impl Fn(u64)) -> Result<()> {
        let path = self.folder.model(version.hash);
        let file = download_into(client, version, self.folder.new_file(&path)?, progress).await?;
        blocking(move || file.finish()).await?;
        self.sound_files.note(&path);
        Ok(())
    }
}

impl SoundFiles {
    /// Whether the file matches its hash. A file of an earlier backup is thus fetched again only if it has rotted.
    pub async fn check(&self, path: &Path, hash: Digest) -> bool {
        let owned = path.to_owned();
        let read =
            move || io::Result::Ok(blake3::Hasher::new().update_reader(File::open(owned)?)?.finalize());
        let is_sound = blocking(read).await.is_ok_and(|found| Digest::from(found) == hash);
        if is_sound {
            self.note(path);
        }
        is_sound
    }

    fn has(&self, path: &Path) -> bool {
        self.0.borrow().contains_key(path)
    }

    fn note(&self, path: &Path) {
        self.0.borrow_mut().extend(stamp_of(path).map(|stamp| (path.to_owned(), (stamp, Instant::now()))));
    }

    fn forget_changed(&self) {
        let is_as_found = |path: &PathBuf, (stamp, found_at): &mut (Stamp, Instant)| {
            found_at.elapsed() < TRUSTED_FOR && stamp_of(path) == Some(*stamp)
        };
        self.0.borrow_mut().retain(is_as_found);
    }
}

fn stamp_of(path: &Path) -> Option<Stamp> {
    let file = fs::metadata(path).ok()?;
    Some((file.len(), file.modified().ok()?))
}
