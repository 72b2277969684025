//! Hashes and writes a blob's chunks on another thread, while the next ones are received.
//!
//! That thread takes all the chunks that came while it wrote the last, so its runs grow with the rate. No chunk waits for
//! a later one, and those that were pushed are written even if the request that brought them is dropped.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::watch;
use wardround_chunks::{Chunk, Error};
use wardround_threads::spawn_blocking;

use super::blob::Blob;

/// How many chunks of a fast transfer are read or written at once.
pub const RUN_CHUNKS: usize = 8;

pub struct Appender {
    blob: Arc<Blob>,
    most_waiting: usize,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// Consecutive chunks, each with its number and the hash that it must have.
    waiting: Vec<(usize, Bytes, Option<[u8; 32]>)>,
    is_writing: bool,
    failure: Option<Error>,
}

impl Appender {
    /// It holds up to twice `most_waiting` chunks. With 0, each is written before the next is taken.
    pub fn new(blob: Arc<Blob>, most_waiting: usize) -> Self {
        Self { blob, most_waiting, state: watch::Sender::default() }
    }

    /// Adds the next chunk. The error may be an earlier one's. [`Error::WrongChunk`] means that it lacks the `hash`, or that
    /// the blob has other bytes there.
    pub async fn push(&self, number: usize, bytes: Bytes, hash: Option<[u8; 32]>) -> Result<(), Error> {
        if self.blob.spool.is_in_memory() {
            return self.blob.append(number, checked(&self.blob, number, bytes, hash)?).await;
        }
        let mut begins = false;
        self.state.send_if_modified(|state| {
            if state.failure.is_none() {
                state.waiting.push((number, bytes, hash));
                begins = !mem::replace(&mut state.is_writing, true);
            }
            false
        });
        if begins {
            let (blob, state) = (self.blob.clone(), self.state.clone());
            spawn_blocking(move || write_all(&blob, &state));
        }
        self.until(|state| state.waiting.len() < self.most_waiting).await
    }

    /// Waits until the blob has every chunk that was pushed.
    pub async fn finish(&self) -> Result<(), Error> {
        self.until(|_| false).await
    }

    async fn until(&self, has_room: impl Fn(&State) -> bool) -> Result<(), Error> {
        _ = self.state.subscribe().wait_for(|state| !state.is_writing || has_room(state)).await;
        let mut failure = None;
        self.state.send_if_modified(|state| {
            failure = state.failure.take();
            false
        });
        failure.map_or(Ok(()), Err)
    }
}

/// It blocks.
fn write_all(blob: &Arc<Blob>, state: &watch::Sender<State>) {
    let mut failure = None;
    loop {
        let mut run = Vec::new();
        state.send_modify(|state| {
            run = mem::take(&mut state.waiting);
            if failure.is_some() {
                run.clear();
                state.failure = failure.take();
            }
            state.is_writing = !run.is_empty();
        });
        let Some(&(first, ..)) = run.first() else { return };
        let mut chunks = Vec::new();
        let hashed = run.into_iter().try_for_each(|(number, bytes, hash)| {
            checked(blob, number, bytes, hash).map(|chunk| chunks.push(chunk))
        });
        // The chunks before a wrong one are kept.
        failure = blob.append_blocking(first, &chunks).and(hashed).err();
    }
}

fn checked(blob: &Blob, number: usize, bytes: Bytes, hash: Option<[u8; 32]>) -> Result<Chunk, Error> {
    let chunk = blob.spool.hashed(number, bytes)?;
    if hash.is_some_and(|hash| hash != chunk.hash) { Err(Error::WrongChunk(number)) } else { Ok(chunk) }
}
