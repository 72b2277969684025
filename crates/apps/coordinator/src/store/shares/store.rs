//! The files of encrypted shares that this node has, in its memory and on its disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::warn;
use wardround_disk::{Disk, Fault};
use wardround_identity::Digest;
use wardround_ledger::ShareFile;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::RoundId;

use crate::peers::FileLabel;
use crate::store::files::checked;

pub struct ShareStore {
    disk: Disk,
    /// The files of shares, by hash.
    files: Arc<Mutex<BTreeMap<Digest, Entry>>>,
    /// Changes whenever a file has been put among `files`.
    additions: watch::Sender<()>,
    /// A lock for each study, which callers take in order to fetch its files.
    turns_to_load: Mutex<BTreeMap<Digest, Arc<tokio::sync::Mutex<()>>>>,
    failure: watch::Sender<Option<String>>,
}

struct Entry {
    label: FileLabel,
    /// `None` for a file that an earlier boot left on disk, until it is needed.
    in_memory: Option<Arc<ShareFile>>,
    is_on_disk: bool,
}

impl ShareStore {
    pub(super) fn open(disk: Disk) -> io::Result<Self> {
        let labels = disk.list()?.into_iter().filter_map(|name| parse(&name));
        let files =
            labels.map(|label| (label.hash, Entry { label, in_memory: None, is_on_disk: true })).collect();
        // The earlier boot may have been killed before it made a file's name durable.
        disk.sync_dir()?;
        let (additions, turns_to_load, failure) = Default::default();
        Ok(Self { disk, files: Arc::new(Mutex::new(files)), additions, turns_to_load, failure })
    }

    /// Resolves when a write finds the disk broken. The node must then stop, or it would seem well and store nothing.
    pub async fn failed(&self) -> String {
        let mut failure = self.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.map(|failure| failure.clone());
        failure.ok().flatten().expect("the store holds the sender")
    }

    /// Keeps a file that a peer has made, and returns once it is durable.
    pub async fn keep_copy(&self, label: FileLabel, bytes: Bytes) -> io::Result<()> {
        self.keep(label, decode(label, bytes.clone()).await?, bytes).await
    }

    /// A file's bytes, for a peer.
    pub async fn bytes(&self, hash: Digest) -> Option<Vec<u8>> {
        let (label, in_memory) =
            self.files.lock().get(&hash).map(|entry| (entry.label, entry.in_memory.clone()))?;
        let disk = self.disk.clone();
        blocking(move || match in_memory {
            Some(file) => Some(file.encode()),
            None => disk.read(&name(label)).and_then(|bytes| checked(hash, bytes)).map(Vec::from).ok(),
        })
        .await
    }

    /// Returns once the file is durable.
    pub(super) async fn keep(&self, label: FileLabel, file: ShareFile, bytes: Bytes) -> io::Result<()> {
        self.remember(label, file, false);
        self.write(label, bytes).await
    }

    pub(super) fn additions(&self) -> watch::Receiver<()> {
        self.additions.subscribe()
    }

    pub(super) fn has(&self, hash: Digest) -> bool {
        self.files.lock().get(&hash).is_some_and(|entry| entry.in_memory.is_some())
    }

    pub(super) fn get(&self, hash: &Digest) -> Option<Arc<ShareFile>> {
        self.files.lock().get(hash)?.in_memory.clone()
    }

    pub(super) fn turn_to_load(&self, study: Digest) -> Arc<tokio::sync::Mutex<()>> {
        self.turns_to_load.lock().entry(study).or_default().clone()
    }

    /// Brings a file into memory from this node's disk, or if it is not sound there, from a peer.
    pub(super) async fn load(
        &self,
        label: FileLabel,
        from_a_peer: impl Future<Output = io::Result<Vec<u8>>>,
    ) -> io::Result<()> {
        let (bytes, is_on_disk) = match self.bytes(label.hash).await {
            Some(bytes) => (bytes, true),
            None => (from_a_peer.await?, false),
        };
        let file = decode(label, bytes.into()).await?;
        if !self.has(label.hash) {
            self.remember(label, file, is_on_disk);
        }
        Ok(())
    }

    pub(super) async fn write_if_only_in_memory(&self, label: FileLabel) -> io::Result<()> {
        let unwritten = |entry: &Entry| entry.in_memory.clone().filter(|_| !entry.is_on_disk);
        let Some(file) = self.files.lock().get(&label.hash).and_then(unwritten) else { return Ok(()) };
        self.write(label, blocking(move || file.encode()).await.into()).await
    }

    /// Removes the files of the rounds that have ended.
    pub(super) async fn remove(&self, has_ended: impl Fn(RoundId) -> bool) {
        let is_over = |label: FileLabel| has_ended(RoundId { study: label.study, number: label.round });
        let over = Vec::from_iter(self.files.lock().extract_if(.., |_, entry| is_over(entry.label)));
        if over.is_empty() {
            return;
        }
        let disk = self.disk.clone();
        blocking(move || {
            for error in over.iter().filter_map(|(_, entry)| disk.remove(&name(entry.label)).err()) {
                warn!(
                    "encrypted shares that are no longer needed stay on disk until the next start: {error}"
                );
            }
        })
        .await;
    }

    fn remember(&self, label: FileLabel, file: ShareFile, is_on_disk: bool) {
        self.files.lock().insert(label.hash, Entry { label, in_memory: Some(Arc::new(file)), is_on_disk });
        self.additions.send_replace(());
    }

    async fn write(&self, label: FileLabel, bytes: Bytes) -> io::Result<()> {
        let (disk, files, additions) = (self.disk.clone(), self.files.clone(), self.additions.clone());
        let write = move || {
            if !is_planted(Bug::SharesNotWritten) {
                disk.write_atomically(&name(label), &bytes)?;
            }
            // The round may have ended during the write, and the caller gone away. The file is then listed again, so
            // that it is removed.
            let unlisted = Entry { label, in_memory: None, is_on_disk: true };
            files.lock().entry(label.hash).or_insert(unlisted).is_on_disk = true;
            additions.send_replace(());
            io::Result::Ok(())
        };
        let written = blocking(write).await;
        if let Some(error) = written.as_ref().err().filter(|error| Fault::of(error) == Fault::Broken) {
            self.failure.send_replace(Some(error.to_string()));
        }
        written
    }
}

async fn decode(label: FileLabel, bytes: Bytes) -> io::Result<ShareFile> {
    blocking(move || {
        ShareFile::decode(&checked(label.hash, bytes)?).ok_or_else(|| io::ErrorKind::InvalidData.into())
    })
    .await
}

fn name(FileLabel { hash, study, round, .. }: FileLabel) -> String {
    format!("{study}-{round}-{hash}")
}

fn parse(name: &str) -> Option<FileLabel> {
    let [study, round, hash] = name.split('-').collect::<Vec<_>>().try_into().ok()?;
    Some(FileLabel::of_round(hash.parse().ok()?, study.parse().ok()?, round.parse().ok()?))
}
