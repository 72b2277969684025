//! One site's upload on its way in.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, mem};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, watch};
use wardround_identity::{Digest, Signed};
use wardround_ledger::{ProvenUpload, Verdict};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Refusal, Upload};

use super::buffers::Buffer;
use super::scratch::ScratchFile;

/// BLAKE3 is several times faster on whole, aligned runs than on pieces as the network cuts them.
const HASH_STRIDE: usize = 128 << 10;
/// How many bytes are written to a scratch file at a time. Each write to a scratch file hands the thread's other tasks
/// to another thread, which costs more than a short write.
const WRITE_STRIDE: usize = 2 * HASH_STRIDE;

pub struct Slot {
    pub upload: Signed<Upload>,
    pub size: Size,
    pub began: Instant,
    state: Mutex<State>,
    /// The same as in `state`, for readers that must not wait for a write to the disk.
    received: AtomicUsize,
    ending: watch::Sender<Option<Ending>>,
}

/// The lengths of an upload, in bytes.
#[derive(Clone, Copy)]
pub struct Size {
    /// The masked words, which the signed hash covers. The trailer follows them.
    pub words: usize,
    pub body: usize,
}

/// The bytes of an upload whose words match their signed hash, and whose proof holds.
pub struct Proven {
    pub upload: ProvenUpload,
    room: Arc<Room>,
}

/// What an upload's requests are told.
#[derive(Clone, Copy)]
pub enum Ending {
    Judged(Verdict),
    /// The log itself has refused it, in this audit line.
    Logged {
        reason: Refusal,
        seq: u64,
    },
}

/// Where an upload's bytes are.
pub enum Room {
    Memory(Buffer, #[allow(dead_code, reason = "held for its drop")] OwnedSemaphorePermit),
    /// Already unlinked, so that a crash leaves nothing behind.
    Scratch(Arc<ScratchFile>),
}

/// The right to append. A newer request takes it over, since the older may hang on a dead link for minutes.
#[derive(Clone, Copy, PartialEq)]
pub struct Turn(u64);

#[derive(Debug)]
pub enum Interrupted {
    /// Another request has the turn, or the slot was closed.
    Superseded,
    HashMismatch,
    Scratch(io::Error),
}

enum State {
    Filling(Box<Filling>),
    /// The upload has arrived in full, and its words match their signed hash.
    Unverified(Arc<Room>),
    /// The [verifier](super::verifier) has taken it.
    Verifying(Arc<Room>),
    Proven(Arc<Proven>),
    /// The upload was proven, and now exists only as part of a [draft](super::draft) batch.
    Absorbed,
    Closed,
}

struct Filling {
    room: Room,
    size: Size,
    received: usize,
    /// The last of the bytes received, which wait to be hashed and written to the scratch file.
    unwritten: Vec<u8>,
    hasher: blake3::Hasher,
    turn: Turn,
    /// When the upload last got a stride further. A trickle of bytes, or of offers, does not hold on to memory.
    last_stride: Instant,
}

impl Slot {
    pub fn new(upload: Signed<Upload>, size: Size, room: Room) -> Self {
        let (unwritten, hasher) = Default::default();
        let now = Instant::now();
        let filling = Filling { room, size, received: 0, unwritten, hasher, turn: Turn(0), last_stride: now };
        Self {
            upload,
            size,
            began: now,
            state: Mutex::new(State::Filling(filling.into())),
            received: AtomicUsize::new(0),
            ending: watch::Sender::default(),
        }
    }

    /// Stops whoever was appending, and says how much is here.
    pub fn resume(&self) -> (Turn, usize) {
        match &mut *self.state.lock() {
            State::Filling(filling) => {
                filling.turn.0 += 1;
                (filling.turn, filling.received)
            }
            _ => (Turn(0), self.size.body),
        }
    }

    pub fn received(&self) -> usize {
        self.received.load(Relaxed)
    }

    pub fn has_turn(&self, turn: Turn) -> bool {
        matches!(&*self.state.lock(), State::Filling(filling) if filling.turn == turn)
    }

    /// The caller sees to it that no more bytes come than the body has.
    pub fn append(&self, turn: Turn, piece: &[u8]) -> Result<(), Interrupted> {
        match &mut *self.state.lock() {
            State::Filling(filling) if filling.turn == turn => {
                let appended = filling.append(piece);
                self.received.store(filling.received, Relaxed);
                appended.map_err(Interrupted::Scratch)
            }
            _ => Err(Interrupted::Superseded),
        }
    }

    /// Checks the words' hash, once all bytes are appended.
    pub fn complete(&self, turn: Turn) -> Result<(), Interrupted> {
        let mut state = self.state.lock();
        match mem::replace(&mut *state, State::Closed) {
            State::Filling(mut filling) if filling.turn == turn => {
                filling.hash_up_to(filling.received);
                let hash = Digest::from(filling.hasher.finalize());
                if hash != self.upload.body.hash && !is_planted(Bug::UploadHashNotChecked) {
                    return Err(Interrupted::HashMismatch);
                }
                *state = State::Unverified(Arc::new(filling.room));
                Ok(())
            }
            other => {
                *state = other;
                if state.has_arrived() { Ok(()) } else { Err(Interrupted::Superseded) }
            }
        }
    }

    /// The bytes of an upload that has arrived in full, whether or not it has been verified.
    pub fn whole(&self) -> Option<Arc<Room>> {
        match &*self.state.lock() {
            State::Unverified(room) | State::Verifying(room) => Some(room.clone()),
            State::Proven(proven) => Some(proven.room.clone()),
            State::Filling(_) | State::Absorbed | State::Closed => None,
        }
    }

    pub fn is_unverified(&self) -> bool {
        self.received() == self.size.body && matches!(*self.state.lock(), State::Unverified(_))
    }

    /// Gives the bytes to the verifier, once.
    pub fn take_unverified(&self) -> Option<Arc<Room>> {
        let mut state = self.state.lock();
        let State::Unverified(room) = &*state else { return None };
        let room = room.clone();
        *state = State::Verifying(room.clone());
        Some(room)
    }

    /// # Panics
    /// If the proof is of another upload.
    pub fn note_proven(&self, upload: ProvenUpload) {
        assert!(*upload.upload() == self.upload, "a proof is for one upload");
        let mut state = self.state.lock();
        if let State::Verifying(room) = &*state {
            *state = State::Proven(Arc::new(Proven { upload, room: room.clone() }));
        }
    }

    pub fn proven(&self) -> Option<Arc<Proven>> {
        match &*self.state.lock() {
            State::Proven(proven) => Some(proven.clone()),
            _ => None,
        }
    }

    /// Drops a proven upload's bytes, once they are part of a draft.
    pub fn note_absorbed(&self) {
        if let state @ State::Proven(_) = &mut *self.state.lock() {
            *state = State::Absorbed;
        }
    }

    pub fn is_absorbed(&self) -> bool {
        matches!(*self.state.lock(), State::Absorbed)
    }

    pub fn has_room(&self) -> bool {
        !matches!(*self.state.lock(), State::Absorbed | State::Closed)
    }

    /// How long ago the upload was first offered here.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Whether the upload has arrived in full. It never waits for a writer, since an upload that has one is not whole.
    pub fn seems_whole(&self) -> bool {
        self.state.try_lock().is_some_and(|state| state.has_arrived())
    }

    pub fn fills_memory(&self) -> bool {
        matches!(&*self.state.lock(), State::Filling(filling) if matches!(filling.room, Room::Memory(..)))
    }

    pub fn idles_in_memory(&self, span: Duration) -> bool {
        let idle = |filling: &Filling| {
            matches!(filling.room, Room::Memory(..)) && filling.last_stride.elapsed() > span
        };
        matches!(self.state.try_lock().as_deref(), Some(State::Filling(filling)) if idle(filling))
    }

    /// Whether the upload is unfinished, and at its pace so far will take longer than `span` in all.
    pub fn will_take_longer_than(&self, span: Duration) -> bool {
        let State::Filling(filling) = &*self.state.lock() else { return false };
        self.age() > span.mul_f64(filling.received as f64 / self.size.body as f64)
    }

    /// Reads up to `most` of an unfinished upload's bytes, from `offset` on.
    pub fn read_received(&self, offset: usize, most: usize) -> io::Result<Vec<u8>> {
        let State::Filling(filling) = &*self.state.lock() else { return Ok(Vec::new()) };
        let range = offset.min(filling.written())..filling.written().min(offset + most);
        filling.room.read(range).map(Cow::into_owned)
    }

    /// Frees the memory of an unfinished upload, which can still go on.
    pub fn move_to(&self, file: Arc<ScratchFile>) -> io::Result<()> {
        let State::Filling(filling) = &mut *self.state.lock() else { return Ok(()) };
        filling.hash_up_to(filling.received);
        if let Room::Memory(bytes, _) = &filling.room {
            file.write_all_at(&bytes[..filling.received], 0)?;
            filling.room = Room::Scratch(file);
        }
        Ok(())
    }

    /// Drops the bytes and tells whoever waits. [`Verdict::Again`] leaves it to them to ask the ledger why.
    pub fn close(&self, ending: impl Into<Ending>) {
        *self.state.lock() = State::Closed;
        self.ending.send_modify(|first| _ = first.get_or_insert(ending.into()));
    }

    pub async fn ending(&self) -> Ending {
        let mut ending = self.ending.subscribe();
        ending.wait_for(Option::is_some).await.ok().and_then(|it| *it).unwrap_or(Verdict::Again.into())
    }
}

impl Proven {
    pub fn read(&self, range: Range<usize>) -> io::Result<Cow<'_, [u8]>> {
        self.room.read(range)
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(*self.room, Room::Memory(..))
    }
}

impl From<Verdict> for Ending {
    fn from(verdict: Verdict) -> Self {
        Self::Judged(verdict)
    }
}

impl Room {
    pub fn read(&self, range: Range<usize>) -> io::Result<Cow<'_, [u8]>> {
        match self {
            Self::Memory(bytes, _) => Ok(bytes[range].into()),
            Self::Scratch(file) => {
                let mut bytes = vec![0; range.len()];
                file.read_exact_at(&mut bytes, range.start as u64).map(|()| bytes.into())
            }
        }
    }
}

impl State {
    fn has_arrived(&self) -> bool {
        !matches!(self, Self::Filling(_) | Self::Closed)
    }
}

impl Filling {
    fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        match &mut self.room {
            Room::Memory(bytes, _) => bytes[self.received..][..piece.len()].copy_from_slice(piece),
            Room::Scratch(_) => self.unwritten.extend_from_slice(piece),
        }
        if self.received % HASH_STRIDE + piece.len() >= HASH_STRIDE {
            self.last_stride = Instant::now();
        }
        self.received += piece.len();
        self.hash_up_to(self.received - self.received % HASH_STRIDE);
        let is_at_an_end = [self.size.words, self.size.body].contains(&self.received);
        self.write_up_to(self.received - if is_at_an_end { 0 } else { self.received % WRITE_STRIDE })
    }

    fn written(&self) -> usize {
        self.received - self.unwritten.len()
    }

    /// Writes out the bytes up to `end`. If the write fails, the bytes count as not received.
    fn write_up_to(&mut self, end: usize) -> io::Result<()> {
        let start = self.written();
        if let Room::Scratch(file) = &self.room
            && start < end
        {
            let bytes = &self.unwritten[..end - start];
            if let Err(error) = tokio::task::block_in_place(|| file.write_all_at(bytes, start as u64)) {
                (self.received, self.unwritten) = (start, Vec::new());
                return Err(error);
            }
            self.hasher.update(&bytes[..end.min(self.size.words).saturating_sub(start)]);
            self.unwritten.drain(..end - start);
            self.unwritten.shrink_to(2 * WRITE_STRIDE);
        }
        Ok(())
    }

    /// Bytes in a scratch file were hashed on their way there.
    fn hash_up_to(&mut self, end: usize) {
        if let Room::Memory(bytes, _) = &self.room {
            let unhashed = self.hasher.count() as usize..end.min(self.size.words);
            self.hasher.update(bytes.get(unhashed).unwrap_or_default());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;
    use wardround_identity::SigningKey;

    use super::*;
    use crate::intake::buffers::Pool;

    #[test]
    fn a_trickle_of_bytes_and_offers_counts_as_idle() {
        let hash = Digest::of(b"");
        let upload = Upload { study: hash, round: 1, site: "site".parse().unwrap(), context: hash, hash };
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let slot = Slot::new(
            SigningKey::generate().sign(upload),
            Size { words: 300, body: 400 },
            Room::Memory(Pool::default().take(400), permit),
        );
        let span = Duration::from_millis(100);
        std::thread::sleep(2 * span);
        slot.append(slot.resume().0, &[0]).unwrap();
        assert!(slot.idles_in_memory(span));
    }
}
