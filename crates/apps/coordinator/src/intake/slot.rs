//! One site's upload on its way in.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use wardround_chunks::Error;
use wardround_identity::Signed;
use wardround_ledger::{NodeId, ProvenUpload, Verdict};
use wardround_protocol::{Refusal, Upload};

use super::path::UploadPath;
use crate::resources::budget::{Account, Claim};
use crate::store::batches::appender::Appender;
use crate::store::batches::blob::Blob;

/// An upload is idle until it gets this much further. So a trickle of bytes, or of offers, does not hold on to memory.
const STRIDE_BYTES: usize = 128 << 10;
/// Copies keep up while they lack no more than this part of the upload.
const LEN_PER_UNCOPIED_BYTE: usize = 8;

pub struct Slot {
    pub upload: Signed<Upload>,
    pub size: Size,
    pub path: UploadPath,
    pub began: Instant,
    /// The chunks that have arrived. A peer that has more of them may add to it too.
    pub blob: Arc<Blob>,
    /// How many bytes the peers have that are to store this upload as it is. It is `None` if they get it only with its batch.
    pub copied: Mutex<Option<usize>>,
    /// Held while chunks are fetched from a peer, with how many each peer had when it was last asked.
    pub fetching: Arc<tokio::sync::Mutex<BTreeMap<NodeId, usize>>>,
    received: AtomicUsize,
    state: Mutex<State>,
    memory: Mutex<Option<Claim>>,
    ending: watch::Sender<Option<Ending>>,
    is_line_taken: AtomicBool,
    is_verified: AtomicBool,
    parked_since: watch::Sender<Option<Instant>>,
    /// Once there is one, `blob` is empty.
    accumulator: Mutex<Option<Arc<Accumulator>>>,
}

/// The lengths of an upload, in bytes.
#[derive(Clone, Copy)]
pub struct Size {
    /// The masked words, which the signed hash covers. The trailer follows them.
    pub words: usize,
    pub body: usize,
}

/// An upload whose words match their signed hash, and whose proof holds. A batch takes nothing else.
pub struct Proven {
    pub slot: Arc<Slot>,
    upload: Arc<ProvenUpload>,
}

/// The sum of several proven uploads, which has [taken their place](super::accumulator).
pub struct Accumulator {
    /// It has the form of a batch, so the commitments are in the order of `slots`.
    pub blob: Arc<Blob>,
    slots: Vec<Weak<Slot>>,
    pub memory: Mutex<Option<Claim>>,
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

/// The right to append. A newer request takes it over, since the older may hang on a dead link for minutes.
#[derive(Clone, Copy, PartialEq)]
pub struct Turn(u64);

#[derive(Debug)]
pub enum Interrupted {
    /// Another request has the turn, or the slot was closed.
    Superseded,
    /// A peer has copied other bytes to the same place.
    HashMismatch,
    Disk(Error),
}

enum State {
    Filling(Filling),
    /// The upload has arrived in full.
    Unverified,
    /// The [verifier](super::verifier) has taken it. It stays so while the upload is [parked](super::parking).
    Verifying,
    Proven(Arc<ProvenUpload>),
    Closed,
}

struct Filling {
    /// The last of the bytes received, which do not make a chunk yet. The chunks of an upload in memory are all cut from
    /// one block, which the allocator can give back whole.
    tail: BytesMut,
    turn: Turn,
    last_stride: Instant,
}

impl Slot {
    pub fn new(upload: Signed<Upload>, size: Size, path: UploadPath, blob: Arc<Blob>, memory: Claim) -> Self {
        let began = Instant::now();
        let state =
            State::Filling(Filling { tail: BytesMut::new(), turn: Turn(0), last_stride: began }).into();
        let (copied, fetching, received, ending, is_line_taken, is_verified, parked_since, accumulator) =
            Default::default();
        Self {
            upload,
            size,
            path,
            began,
            blob,
            copied,
            fetching,
            received,
            state,
            memory: Some(memory).into(),
            ending,
            is_line_taken,
            is_verified,
            parked_since,
            accumulator,
        }
    }

    /// Stops whoever was appending, and says how much is here.
    pub fn resume(&self) -> (Turn, usize) {
        let State::Filling(filling) = &mut *self.state.lock() else { return (Turn(0), self.size.body) };
        filling.turn.0 += 1;
        let filled = self.blob.filled();
        if self.received() - filling.tail.len() != filled {
            filling.tail = BytesMut::new();
            self.received.store(filled, Relaxed);
        }
        (filling.turn, self.received())
    }

    pub fn received(&self) -> usize {
        self.received.load(Relaxed)
    }

    pub fn has_turn(&self, turn: Turn) -> bool {
        matches!(&*self.state.lock(), State::Filling(filling) if filling.turn == turn)
    }

    /// The caller sees to it that no more bytes come than the body has, and has the `appender` finish.
    pub async fn append(&self, turn: Turn, mut piece: &[u8], appender: &Appender) -> Result<(), Interrupted> {
        while !piece.is_empty() {
            let Some((number, bytes)) = self.fill_chunk(turn, &mut piece)? else { break };
            appender.push(number, bytes, None).await?;
        }
        Ok(())
    }

    /// Leaves the upload to the verifier, once all bytes are appended.
    pub fn complete(&self, turn: Turn) -> Result<(), Interrupted> {
        let mut state = self.state.lock();
        if matches!(&*state, State::Filling(filling) if filling.turn == turn) {
            *state = State::Unverified;
            self.memory
                .lock()
                .take_if(|claim| claim.account == Account::Chunks && !self.blob.spool.is_in_memory());
        }
        if state.has_arrived() { Ok(()) } else { Err(Interrupted::Superseded) }
    }

    /// Whether the upload has arrived in full, whether or not it has been verified.
    pub fn is_whole(&self) -> bool {
        self.state.lock().has_arrived()
    }

    pub fn is_unverified(&self) -> bool {
        matches!(*self.state.lock(), State::Unverified)
    }

    /// Gives the upload to the verifier, once.
    pub fn take_unverified(&self) -> bool {
        let state @ State::Unverified = &mut *self.state.lock() else { return false };
        *state = State::Verifying;
        true
    }

    /// # Panics
    /// If the proof is of another upload.
    pub fn note_proven(&self, upload: ProvenUpload) {
        assert!(*upload.upload() == self.upload, "a proof is for one upload");
        if let state @ State::Verifying = &mut *self.state.lock() {
            *state = State::Proven(Arc::new(upload));
        }
    }

    pub fn proven(self: &Arc<Self>) -> Option<Proven> {
        let State::Proven(upload) = &*self.state.lock() else { return None };
        Some(Proven { slot: self.clone(), upload: upload.clone() })
    }

    pub fn note_verified(&self) {
        self.is_verified.store(true, Relaxed);
    }

    /// Whether its hash and its proof hold. It may still be parked.
    pub fn is_verified(&self) -> bool {
        self.is_verified.load(Relaxed) && !self.is_closed()
    }

    pub fn park(&self) {
        self.parked_since.send_replace(Some(Instant::now()));
    }

    pub fn unpark(&self) {
        self.parked_since.send_replace(None);
    }

    pub fn is_parked(&self) -> bool {
        self.parked_since.borrow().is_some()
    }

    pub fn parked_for(&self) -> Option<Duration> {
        self.parked_since.borrow().map(|since| since.elapsed())
    }

    pub async fn until_parked(&self) {
        _ = self.parked_since.subscribe().wait_for(Option::is_some).await;
    }

    pub fn accumulator(&self) -> Option<Arc<Accumulator>> {
        self.accumulator.lock().clone()
    }

    /// Its words are in this accumulator from now on, and nowhere else.
    pub fn join(&self, accumulator: Arc<Accumulator>) {
        *self.accumulator.lock() = Some(accumulator);
        self.empty();
    }

    pub fn account(&self) -> Option<Account> {
        self.memory.lock().as_ref().map(|claim| claim.account)
    }

    /// Call it when the whole upload is on the disk.
    pub fn give_up_memory(&self) {
        *self.memory.lock() = None;
    }

    pub fn is_closed(&self) -> bool {
        matches!(*self.state.lock(), State::Closed)
    }

    /// Whether it has memory for all its bytes.
    pub fn is_in_memory(&self) -> bool {
        self.account().is_some_and(|account| account != Account::Chunks)
    }

    /// How many bytes the peers lack that are to store this upload as it is.
    pub fn uncopied(&self) -> Option<usize> {
        self.copied.lock().map(|copied| self.size.body - copied)
    }

    pub fn has_lagging_copies(&self) -> bool {
        self.uncopied() > Some(self.size.body / LEN_PER_UNCOPIED_BYTE)
    }

    /// Whether it is stored as it is, and its copies keep up, so that it shares a sum with no other upload.
    pub fn will_be_a_batch_by_itself(&self) -> bool {
        self.uncopied().is_some() && !self.has_lagging_copies()
    }

    /// Whether all its words have arrived. Its site may still be proving.
    pub fn has_its_words(&self) -> bool {
        self.received() >= self.size.words
    }

    pub fn has_idled_for(&self, span: Duration) -> bool {
        matches!(&*self.state.lock(), State::Filling(filling) if filling.last_stride.elapsed() > span)
    }

    /// Whether the words are unfinished, and at their pace so far will take longer than `span` in all.
    pub fn will_take_longer_than(&self, span: Duration) -> bool {
        !self.has_its_words()
            && self.began.elapsed() > span.mul_f64(self.received() as f64 / self.size.body as f64)
    }

    /// Frees the memory of an unfinished upload, which goes on with that of one `chunk`. It blocks.
    pub fn move_to_disk(&self, chunk: Claim) -> Result<(), Error> {
        self.blob.spool.move_to_disk()?;
        let mut state = self.state.lock();
        *self.memory.lock() = match &mut *state {
            State::Filling(filling) => {
                filling.tail = filling.tail[..].into();
                Some(chunk)
            }
            _ => None,
        };
        Ok(())
    }

    /// Tells whoever waits. [`Verdict::Again`] leaves it to them to ask the ledger why.
    pub fn close(&self, ending: impl Into<Ending>) {
        *self.state.lock() = State::Closed;
        self.ending.send_modify(|first| _ = first.get_or_insert(ending.into()));
    }

    /// Gives up its bytes and their memory.
    pub fn empty(&self) {
        self.blob.spool.empty_memory();
        *self.memory.lock() = None;
    }

    pub async fn ending(&self) -> Ending {
        let mut ending = self.ending.subscribe();
        ending.wait_for(Option::is_some).await.ok().and_then(|it| *it).unwrap_or(Verdict::Again.into())
    }

    /// The line of an [`Ending::Logged`] counts one request, so this is true only for the first that asks.
    pub fn take_line(&self) -> bool {
        !self.is_line_taken.swap(true, Relaxed)
    }

    /// Takes bytes from `piece`, and returns the chunk that they complete with its number.
    fn fill_chunk(&self, turn: Turn, piece: &mut &[u8]) -> Result<Option<(usize, Bytes)>, Interrupted> {
        let mut state = self.state.lock();
        let filling = match &mut *state {
            State::Filling(filling) if filling.turn == turn => filling,
            _ => return Err(Interrupted::Superseded),
        };
        let (chunking, received) = (self.blob.spool.chunking(), self.received());
        let number = received / chunking.chunk_bytes() as usize;
        let lacking = chunking.range_of(number).end - received;
        filling.tail.reserve(if self.is_in_memory() { self.size.body - received } else { lacking });
        let taken = piece.split_off(..lacking.min(piece.len())).expect("the piece is that long");
        filling.tail.extend_from_slice(taken);
        self.received.store(received + taken.len(), Relaxed);
        if received % STRIDE_BYTES + taken.len() >= STRIDE_BYTES {
            filling.last_stride = Instant::now();
        }
        Ok((taken.len() == lacking).then(|| (number, filling.tail.split().freeze())))
    }
}

impl Accumulator {
    pub fn new(blob: Arc<Blob>, slots: &[Arc<Slot>], memory: Claim) -> Self {
        Self { blob, slots: slots.iter().map(Arc::downgrade).collect(), memory: Some(memory).into() }
    }

    pub fn slots(&self) -> Vec<Arc<Slot>> {
        self.slots.iter().filter_map(Weak::upgrade).collect()
    }

    /// There are none once one of them is gone.
    pub fn all_slots(&self) -> Option<Vec<Arc<Slot>>> {
        self.slots.iter().map(Weak::upgrade).collect()
    }
}

impl Proven {
    pub fn upload(&self) -> &ProvenUpload {
        &self.upload
    }
}

impl From<Error> for Interrupted {
    fn from(error: Error) -> Self {
        match error {
            Error::WrongChunk(_) => Self::HashMismatch,
            other => Self::Disk(other),
        }
    }
}

impl From<Verdict> for Ending {
    fn from(verdict: Verdict) -> Self {
        Self::Judged(verdict)
    }
}

impl State {
    fn has_arrived(&self) -> bool {
        !matches!(self, Self::Filling(_) | Self::Closed)
    }
}
