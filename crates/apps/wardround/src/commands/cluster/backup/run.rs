//! One run of a backup: it fetches the ledger, the audit log and the models, and then replaces the folder's ledger.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow::{Break, Continue};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use serde_json::json;
use tempfile::NamedTempFile;
use wardround_client::{Client, Download, Error};
use wardround_coordinator::backup::Snapshot;
use wardround_identity::{Digest, Name};
use wardround_program::files::NewFile;
use wardround_program::output::{Output, progress};
use wardround_protocol::{AuditQuery, Version};

use super::folder::{Draft, Folder};
use super::holds::Holds;
use super::models::{Copier, SoundFiles};
use crate::session::Session;

/// How many snapshots a run may take. It needs another if a version is deleted before it has been fetched.
const MOST_SNAPSHOTS: usize = 3;

/// What lasts from one run to the next.
pub struct Backer<'a> {
    session: &'a Session,
    path: &'a Path,
    /// Whether the versions that the root's rule has deleted leave the folder too.
    pub follows_deletions: bool,
    pub holds: Holds,
    sound_files: SoundFiles,
}

impl<'a> Backer<'a> {
    pub fn new(session: &'a Session, path: &'a Path) -> Self {
        let (holds, sound_files) = Default::default();
        Self { session, path, follows_deletions: false, holds, sound_files }
    }

    /// Returns the snapshot that the folder then has, if the folder lacks none of its files. Call [`Holds::report`] afterwards.
    pub async fn back_up(&self, output: Output) -> Result<Snapshot> {
        let (client, folder) = (self.session.client()?, Folder::open(self.path)?);
        let (draft, lacking) = tokio::select! {
            fetched = self.fetch_all(&client, &folder) => fetched?,
            never = self.holds.prolong(&client) => match never {},
        };
        let snapshot = folder.replace(draft, &lacking, self.follows_deletions).await?;

        let (versions, archived, lines) =
            (snapshot.versions(), snapshot.archived_versions(), snapshot.audit_lines());
        let count_lacking = |versions: &BTreeMap<Name, Vec<Version>>| {
            let is_lacking = |it: &&Version| lacking.contains(&it.hash) || !folder.model(it.hash).exists();
            versions.values().flatten().filter(is_lacking).count()
        };
        let (lost, missing) = (count_lacking(&versions), count_lacking(&archived));
        let (path, lacks_a_state) = (self.path.display(), !snapshot.optimizer_states().is_disjoint(&lacking));
        ensure!(
            lost == 0 && !lacks_a_state,
            "{path} lacks {} of the versions{}, so it can be restored only with --skip-damaged-versions; back up again, \
             and if no node has those files any more, keep the older backups that do",
            lost + missing,
            if lacks_a_state { " and a study's optimizer state" } else { "" }
        );
        ensure!(
            snapshot.code().is_disjoint(&lacking),
            "{path} lacks a study's code, so it can be restored only with --skip-damaged-versions; back up again, and if no \
             node has that code any more, keep the older backups that do"
        );
        ensure!(
            missing == 0,
            "{path} can be restored, but it lacks {missing} of the archived versions; mend the archive, and back up again"
        );
        self.holds.note_whole(&snapshot);

        let count: usize = versions.values().chain(archived.values()).map(Vec::len).sum();
        let text = format!("{path} has {count} versions and {lines} audit lines.");
        output
            .print(json!({ "newest": snapshot.newest(), "versions": count, "audit_lines": lines }), text)?;
        Ok(snapshot)
    }

    /// Returns a draft whose models are in the folder, and the hashes of the files that could not be fetched.
    async fn fetch_all(&self, client: &Client, folder: &Folder) -> Result<(Draft, BTreeSet<Digest>)> {
        let Self { session, holds, sound_files, .. } = self;
        for _ in 0..MOST_SNAPSHOTS {
            let (snapshot, optimizer_states) = fetch_snapshot(client, folder, holds).await?;
            let audit = fetch_audit(client, &snapshot, folder, holds).await?;
            let mut lost_states = BTreeSet::new();
            for hash in
                snapshot.optimizer_states().into_iter().filter(|it| !optimizer_states.contains_key(it))
            {
                if !sound_files.check(&folder.optimizer_state(hash), hash).await {
                    lost_states.insert(hash);
                }
            }
            let draft = Draft { snapshot, optimizer_states: optimizer_states.into_values().collect(), audit };
            folder.check(&draft)?;
            match (Copier { session, folder, holds, sound_files }).copy_all(&draft.snapshot).await {
                Ok(lacking) => return Ok((draft, &lacking | &lost_states)),
                Err(error) if matches!(error.downcast_ref(), Some(Error::Rejected(_))) => {
                    tracing::warn!("the backup goes on from a later moment: {error:#}");
                }
                Err(error) => return Err(error),
            }
        }
        bail!("versions were deleted before they could be fetched; pause the study, and back up again")
    }
}

/// Returns the snapshot, and its optimizer states as files that have yet to take their names.
async fn fetch_snapshot(
    client: &Client,
    folder: &Folder,
    holds: &Holds,
) -> Result<(Snapshot, BTreeMap<Digest, NewFile>)> {
    let fetching = client.retry(Duration::MAX, |node| async move {
        let next = async |mut download: Download| {
            Ok(download.next().await.map_err(io::Error::other)?.map(|piece| (piece, download)))
        };
        let answer = stream::try_unfold(node.backup(holds.new_id()).await?, next).boxed();
        let (bar, mut states, mut unwritable) =
            (progress("optimizer states".into(), Some(0)), BTreeMap::new(), None);
        let mut write = |hash, len, piece: &[u8]| {
            let file = match states.entry(hash) {
                Entry::Occupied(file) => file.into_mut(),
                Entry::Vacant(place) => {
                    bar.inc_length(len);
                    place.insert(folder.new_file(&folder.optimizer_state(hash))?)
                }
            };
            bar.inc(piece.len() as u64);
            holds.note_progress();
            file.append(piece)
        };
        let on_state = |hash, len, piece: &[u8]| {
            write(hash, len, piece).map_err(|error| io::Error::other(unwritable.insert(error).to_string()))
        };
        match (Snapshot::receive(answer, on_state).await, unwritable) {
            (_, Some(unwritable)) => Ok(Err(unwritable)),
            (Ok(snapshot), None) => Ok(Ok((snapshot, states))),
            (Err(error), None) => {
                let trouble = format!("cannot use the snapshot of node {}: {error:#}", node.id());
                Err(Error::Unavailable(trouble))
            }
        }
    });
    fetching.await?
}

/// It may run a little past the snapshot. It ends on a checkpoint, so `audit verify` takes it as it is.
///
/// Only the lines that the folder lacks are fetched, unless its own have rotted or are of another history.
async fn fetch_audit(
    client: &Client,
    snapshot: &Snapshot,
    folder: &Folder,
    holds: &Holds,
) -> Result<NamedTempFile> {
    let mut lines_to_keep = folder.audit_lines().min(snapshot.audit_lines());
    loop {
        let mut draft = BufWriter::new(folder.new_audit()?);
        let from = folder.copy_audit(lines_to_keep, &mut draft)?;
        let write = |line: &[u8]| {
            holds.note_progress();
            draft.write_all(line).map_or_else(Break, Continue)
        };
        if let Break(unwritable) = client.each_audit_line(AuditQuery { from, unsigned: false }, write).await?
        {
            return Err(unwritable.into());
        }
        let draft = draft.into_inner()?;
        if snapshot.is_continued_by(draft.path())? {
            draft.as_file().sync_all()?;
            return Ok(draft);
        }
        ensure!(from > 0, "the node that sent the audit log is behind; try again");
        lines_to_keep = 0;
    }
}
