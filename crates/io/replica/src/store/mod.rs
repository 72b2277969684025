//! The log, the vote, the snapshot and the known incarnations: in memory for reading, and on disk for the next start.
//!
//! Changes go to the `image` at once. One writer task makes whatever has gathered durable, as one record,
//! so a burst shares an fsync and the disk always holds a state that the image once had. The disk is read only at
//! the start, when all of it is checked, so bytes that rot later can never be served.

mod file;
mod image;
mod log;
mod loss;
mod mark;
mod mend;
mod pages;
mod record;
mod remains;
mod replay;
#[cfg(test)]
mod samples;
mod seal;
mod shelf;
#[cfg(test)]
mod tests;
mod witness;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;
use wardround_disk::Disk;
use wardround_threads::{blocking, spawn_blocking};

pub use self::file::expect_log;
use self::file::{LogFile, storage_error};
pub(crate) use self::image::Position;
use self::image::{Changes, Image};
pub use self::mend::{Mending, mend_logs};
use self::shelf::Shelved;
#[cfg(test)]
pub(crate) use self::witness::Note;
pub(crate) use self::witness::{Claim, Fingerprint, Witness};
use crate::codec::encode;
use crate::error::Failure;
use crate::types::{Entry, LogId, Snapshot, Vote, lock};
use crate::{Config, Error, Members, NodeId};

/// An election takes about this many writes in a row, across the candidate and a voter.
const WRITES_PER_ELECTION: u32 = 4;
const MAX_SLACK: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct LogStore(Arc<Shared>);

/// The writer task runs until this is dropped.
pub(crate) struct Writer(LogStore, JoinHandle<()>);

struct Shared {
    state: Mutex<State>,
    work: Notify,
    appended: Notify,
    /// The damaged file, if the store began empty in its place.
    set_aside: Option<PathBuf>,
    witness: Witness,
    folder: Weak<Disk>,
}

/// What a [`Fingerprint`] is made of.
struct OnDisk {
    node: NodeId,
    vote: Option<Vote>,
    last: Option<LogId>,
    incarnations: Bytes,
}

/// What only the writer task touches.
struct Files {
    log: LogFile,
    on_disk: OnDisk,
    folder: Arc<Disk>,
}

#[derive(Default)]
struct State {
    image: Image,
    durable: Position,
    durable_members: Option<Members>,
    /// The incarnations that this node knows of, encoded, and whether the disk has yet to see them.
    incarnations: Bytes,
    incarnations_changed: bool,
    waiters: Vec<Waiter>,
    write_time: Duration,
    writing_since: Option<Instant>,
    has_lost_log: bool,
    is_refilled: bool,
    closed: bool,
}

type Waiter = Box<dyn FnOnce(io::Result<()>) + Send>;

impl LogStore {
    /// A damaged file is set aside, and the store starts empty, unless there is no other voter to refill it.
    pub async fn open(
        disk: Disk,
        witness: Option<Disk>,
        config: &Config,
        failure: Failure,
    ) -> Result<(Self, Writer), Error> {
        let (node, voters) = (config.id, config.voters.len());
        let folder = Arc::new(disk.clone());
        let opened = spawn_blocking(move || {
            let (log, image) = LogFile::open(disk)?;
            let incarnations = log.read_incarnations()?;
            let on_disk = OnDisk { node, vote: image.head.vote, last: image.position().last, incarnations };
            let witness = Witness::open(witness, on_disk.fingerprint()).map_err(storage_error)?;
            Ok::<_, Error>((log.is_noted_as_lost()?, Files { log, on_disk, folder }, image, witness))
        });
        let (is_noted, files, image, witness) =
            opened.await.map_err(|panic| Error::Storage(panic.to_string()))??;
        let set_aside = files.log.set_aside().filter(|_| image.position().last.is_none());
        if let (Some(path), 1) = (&set_aside, voters) {
            return Err(Error::Damaged(path.clone()));
        }
        let state = Mutex::new(State {
            durable: image.position(),
            durable_members: image.members(),
            has_lost_log: is_noted || set_aside.is_some(),
            image,
            incarnations: files.on_disk.incarnations.clone(),
            ..State::default()
        });
        let store = Self(Arc::new(Shared {
            state,
            work: Notify::new(),
            appended: Notify::new(),
            set_aside,
            witness,
            folder: Arc::downgrade(&files.folder),
        }));
        let task = tokio::spawn(store.clone().write_until_closed(files, failure));
        Ok((store.clone(), Writer(store, task)))
    }

    /// Fails once the writer has ended, since a store that has stopped must not keep its folder locked.
    pub fn folder(&self) -> io::Result<Arc<Disk>> {
        self.0.folder.upgrade().ok_or_else(|| io::Error::other("the log is closed"))
    }

    /// The damaged file, if the store began empty in its place.
    pub fn set_aside(&self) -> Option<&Path> {
        self.0.set_aside.as_deref()
    }

    /// Whether the log was found damaged or missing, in this start or an earlier one, and has not caught up since.
    pub fn has_lost_log(&self) -> bool {
        self.state().has_lost_log
    }

    /// Has the writer remove the note of a lost log. If the disk fails at that, the note stays until the next call.
    pub fn note_caught_up(&self) {
        if self.has_lost_log() {
            self.state().is_refilled = true;
            self.flush_then(drop);
        }
    }

    pub fn witness(&self) -> &Witness {
        &self.0.witness
    }

    /// The encoded incarnations. They are empty if none were ever kept.
    pub fn incarnations(&self) -> Bytes {
        self.state().incarnations.clone()
    }

    /// Starts the write, if they have changed.
    pub fn keep_incarnations(&self, encoded: Bytes) {
        let mut state = self.state();
        if state.incarnations != encoded {
            (state.incarnations, state.incarnations_changed) = (encoded, true);
            drop(state);
            self.flush_then(drop);
        }
    }

    pub fn durable(&self) -> Position {
        self.state().durable
    }

    pub fn durable_with_members(&self) -> (Position, Option<Members>) {
        let state = self.state();
        (state.durable, state.durable_members.clone())
    }

    /// What to add to a timeout, for a disk as slow as this one has lately been.
    pub fn slack(&self) -> Duration {
        let state = self.state();
        let so_far = state.writing_since.map_or(Duration::ZERO, |since| since.elapsed());
        (state.write_time.max(so_far) * WRITES_PER_ELECTION).min(MAX_SLACK)
    }

    pub fn vote(&self) -> Option<Vote> {
        self.state().image.head.vote
    }

    pub fn purged(&self) -> Option<LogId> {
        self.state().image.head.purged
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.state().image.snapshot()
    }

    pub fn log_bytes(&self) -> usize {
        self.state().image.log_bytes()
    }

    /// The most room that padding takes in each file, since every write begins a page.
    pub fn padding_bytes(&self) -> usize {
        self.state().image.log_entries() * seal::PAGE_BYTES
    }

    pub fn set_vote(&self, vote: Vote) {
        self.state().image.head.vote = Some(vote);
    }

    pub fn append(&self, entries: impl IntoIterator<Item = Entry>) {
        self.state().image.append(entries);
        self.0.appended.notify_waiters();
    }

    /// Resolves once the log in memory ends with this entry or a later one.
    pub async fn until_it_reaches(&self, entry: Option<LogId>) {
        loop {
            let appended = self.0.appended.notified();
            if self.state().image.last_log_id() >= entry {
                return;
            }
            appended.await;
        }
    }

    pub fn keep_snapshot(&self, snapshot: Snapshot) {
        self.state().image.keep_snapshot(snapshot);
    }

    /// Keeps a snapshot of this node's own machine. The log can rebuild it, so it is written only with the purge.
    /// The `lasting` ranges of its bytes go on a [shelf].
    pub fn keep_own_snapshot(&self, snapshot: Snapshot, lasting: Vec<Range<usize>>) {
        let shelved = Shelved::of(&snapshot.snapshot, lasting);
        self.state().image.keep_own_snapshot(snapshot, shelved);
    }

    /// How much of the snapshot a purge need not write again, if it has not changed since the last.
    pub fn shelved_bytes(&self) -> usize {
        self.state().image.shelved.as_ref().map_or(0, Shelved::len)
    }

    pub fn drop_up_to(&self, last: LogId) {
        self.state().image.purge(last);
    }

    /// Makes every change so far durable.
    pub async fn flush(&self) -> io::Result<()> {
        let (done, flushed) = oneshot::channel();
        self.flush_then(|result| drop(done.send(result)));
        flushed.await.map_err(|_| closed())?
    }

    fn flush_then(&self, waiter: impl FnOnce(io::Result<()>) + Send + 'static) {
        let mut state = self.state();
        if state.closed {
            drop(state);
            return waiter(Err(closed()));
        }
        state.waiters.push(Box::new(waiter));
        self.0.work.notify_one();
    }

    async fn write_until_closed(self, mut files: Files, failure: Failure) {
        while let Some(waiters) = self.next_waiters().await {
            if std::mem::take(&mut self.state().is_refilled) {
                let cleared;
                (cleared, files) = blocking(move || (files.log.clear_note_of_loss(), files)).await;
                self.state().has_lost_log &= cleared.is_err();
            }
            let (changes, incarnations) = self.state().take_changes();
            if changes.is_none() && incarnations.is_none() {
                waiters.into_iter().for_each(|waiter| waiter(Ok(())));
                continue;
            }
            self.state().writing_since = Some(Instant::now());
            let (store, failure) = (self.clone(), failure.clone());
            let writing = blocking(move || {
                let result = store.write(&mut files, changes, incarnations);
                if let Err(error) = &result {
                    failure.report(error.clone());
                    store.close();
                }
                waiters.into_iter().for_each(|waiter| waiter(result.clone().map_err(io::Error::other)));
                result.is_ok().then_some(files)
            });
            // A file whose write has failed is not touched again, since a later sync could succeed without that write.
            let Some(written) = writing.await else { return };
            files = written;
        }
    }

    /// Waits until somebody wants a flush. `None` once the store is closed.
    async fn next_waiters(&self) -> Option<Vec<Waiter>> {
        loop {
            match &mut *self.state() {
                State { closed: true, .. } => return None,
                State { waiters, .. } if !waiters.is_empty() => return Some(std::mem::take(waiters)),
                _ => {}
            }
            self.0.work.notified().await;
        }
    }

    fn write(
        &self,
        Files { log, on_disk, .. }: &mut Files,
        changes: Option<Changes>,
        incarnations: Option<Bytes>,
    ) -> Result<(), Error> {
        if let Some(incarnations) = incarnations {
            on_disk.incarnations = incarnations;
            self.witnessed(on_disk, || log.write_incarnations(&on_disk.incarnations))?;
        }
        if let Some(changes) = changes {
            (on_disk.vote, on_disk.last) = (changes.head.vote, changes.position.last);
            self.witnessed(on_disk, || log.write(&changes))?;
            let mut state = self.state();
            (state.durable, state.durable_members) = (changes.position, changes.members);
        }
        let mut state = self.state();
        state.write_time = state.writing_since.take().map_or(Duration::ZERO, |since| since.elapsed());
        Ok(())
    }

    fn witnessed(&self, next: &OnDisk, write: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        self.witness().begin_write(next.fingerprint()).map_err(storage_error)?;
        write()?;
        self.witness().end_write().map_err(storage_error)
    }

    fn close(&self) {
        let mut state = self.state();
        state.closed = true;
        let unanswered = std::mem::take(&mut state.waiters);
        drop(state);
        self.0.work.notify_one();
        drop(unanswered);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0.state)
    }
}

impl State {
    /// What the disk has yet to see, of the log and of the incarnations.
    fn take_changes(&mut self) -> (Option<Changes>, Option<Bytes>) {
        let incarnations = std::mem::take(&mut self.incarnations_changed).then(|| self.incarnations.clone());
        (self.image.take_changes(), incarnations)
    }
}

impl OnDisk {
    fn fingerprint(&self) -> Fingerprint {
        let hash = |bytes: &[u8]| *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer");
        let log = encode(&(self.node, self.vote, self.last)).expect("they are only numbers");
        Fingerprint { log: hash(&log), incarnations: hash(&self.incarnations) }
    }
}

impl Writer {
    /// Returns once the task has let go of the disk.
    pub async fn finish(mut self) -> io::Result<()> {
        self.0.close();
        Ok((&mut self.1).await?)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.close();
    }
}

fn closed() -> io::Error {
    io::Error::other("the log is closed")
}
