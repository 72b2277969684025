//! Applies a [compact step](crate::compact) to its parent's file in place, as the step's bytes arrive.

use std::io;
use std::ops::Range;
use std::sync::RwLock;

use bytes::{Buf, BufMut, Bytes};
use rayon::prelude::*;
use wardround_encoding::compact::Damaged;

use crate::compact::{Head, elements_in_step};
use crate::header::pieces;
use crate::{BaseError, Header, Model, ModelError, Stored};

/// A file that several threads change at once, each in its own places. It keeps its length.
pub trait Rewritable: Stored {
    fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
}

/// Turns a file into the next version. Between calls it holds at most one piece of the step.
///
/// A step that fits the model may still be false, so check the file against its hash afterwards.
pub struct StepReader {
    header: Header,
    /// The start of a piece whose end has not come yet.
    unread: Vec<u8>,
    elements_left: usize,
}

/// A piece of the step that changes something, and its place in the file.
struct Piece<'a> {
    head: Head,
    body: &'a [u8],
    place: Range<usize>,
}

/// Neighbouring pieces are read, changed and written together, up to this many bytes. Those stay in a core's cache.
const RUN_BYTES: usize = 256 << 10;
/// The least of the file that is worth waking a thread for. It is about half a millisecond of work.
const BYTES_PER_THREAD: usize = 2 << 20;
/// A file takes one write at a time, which is a fifth of the work, so more threads would only wait for each other.
const MOST_THREADS: usize = 6;
/// Bounds the memory that a step of tiny pieces can take.
const MOST_PIECES: usize = 1 << 14;

impl StepReader {
    /// `header` is the parent's, in the [view of its averaged tensors](crate::TensorTerms::stepped_header).
    pub fn new(header: Header) -> Self {
        Self { elements_left: elements_in_step(header.layout()), header, unread: Vec::new() }
    }

    /// Takes the step's next bytes, however they are cut, and applies each piece that they complete. Several megabytes at
    /// once are applied on several cores.
    pub fn feed(&mut self, mut bytes: &[u8], file: &impl Rewritable) -> Result<(), BaseError> {
        let mut begun = std::mem::take(&mut self.unread);
        while !begun.is_empty() && !bytes.is_empty() {
            let missing = Head::LEN + self.head_of(&begun)?.map_or(0, |head| head.body_len) - begun.len();
            if missing == 0 {
                break;
            }
            begun.put((&mut bytes).take(missing));
        }
        let (mut begun, mut rest, mut pieces) = (&begun[..], bytes, Vec::new());
        for source in [&mut begun, &mut rest] {
            while let Some(piece) = self.take_piece(source)? {
                pieces.extend(Some(piece).filter(|piece| !piece.head.changes_nothing()));
                if pieces.len() == MOST_PIECES {
                    self.apply(&std::mem::take(&mut pieces), file)?;
                }
            }
        }
        self.unread = [begun, rest].concat();
        self.apply(&pieces, file)
    }

    /// Completes the file. It fails if the step has ended early.
    pub fn finish(self, file: &impl Rewritable) -> Result<(), BaseError> {
        if self.elements_left > 0 || !self.unread.is_empty() {
            return Err(ModelError::from(Damaged).into());
        }
        let mut values = Vec::new();
        for (copy, source) in self.header.layout().ties() {
            let [copy, source] = [copy, source].map(|tensor| pieces(self.header.bytes_of_tensor(tensor)));
            for (to, from) in copy.zip(source) {
                values.resize(from.len(), 0);
                file.read_at(from.start as u64, &mut values)?;
                file.overwrite(to.start as u64, &values)?;
            }
        }
        Ok(())
    }

    fn head_of(&self, bytes: &[u8]) -> Result<Option<Head>, ModelError> {
        Ok(bytes.first_chunk().map(|head| Head::read(head, self.header.layout())).transpose()?)
    }

    /// Takes the first piece off `bytes`, if all of it is there.
    fn take_piece<'a>(&mut self, bytes: &mut &'a [u8]) -> Result<Option<Piece<'a>>, ModelError> {
        let Some(head) = self.head_of(bytes)? else { return Ok(None) };
        let Some(whole) = bytes.split_off(..Head::LEN + head.body_len) else { return Ok(None) };
        self.elements_left = self.elements_left.checked_sub(head.elements.len()).ok_or(Damaged)?;
        let place = self.header.bytes_of(head.tensor, head.elements.clone());
        Ok(Some(Piece { head, body: &whole[Head::LEN..], place }))
    }

    fn apply(&self, pieces: &[Piece], file: &impl Rewritable) -> Result<(), BaseError> {
        let are_together = |first: &Piece, next: &Piece| {
            first.place.end == next.place.start
                && first.place.start / RUN_BYTES == next.place.start / RUN_BYTES
        };
        let apply_runs = |pieces: &[Piece]| {
            let mut room = Vec::new();
            pieces.chunk_by(are_together).try_for_each(|run| self.apply_run(run, file, &mut room))
        };
        let bytes: usize = pieces.iter().map(|piece| piece.place.len()).sum();
        match (bytes / BYTES_PER_THREAD).min(MOST_THREADS) {
            0 | 1 => apply_runs(pieces),
            threads => pieces.par_chunks(pieces.len().div_ceil(threads)).try_for_each(apply_runs),
        }
    }

    fn apply_run(&self, run: &[Piece], file: &impl Rewritable, room: &mut Vec<u8>) -> Result<(), BaseError> {
        let (start, len) = (run[0].place.start, run.iter().map(|piece| piece.place.len()).sum());
        room.resize(room.len().max(len), 0);
        file.read_at(start as u64, &mut room[..len])?;
        for Piece { head, body, place } in run {
            let (dtype, values) = (
                self.header.layout().tensors()[head.tensor].dtype,
                &mut room[place.start - start..place.end - start],
            );
            head.apply(body, dtype, values).map_err(ModelError::from)?;
        }
        Ok(file.overwrite(start as u64, &room[..len])?)
    }
}

impl Model {
    /// What a [`StepReader`] makes of this file, in its own memory if nothing else shares that. It is `None` if `step` does
    /// not fit this model.
    pub fn after_compact_step(self, step: &[u8]) -> Option<Bytes> {
        let (bytes, header) = self.into_parts();
        let (file, mut reader) = (RwLock::new(Vec::from(bytes)), StepReader::new(header));
        reader.feed(step, &file).ok()?;
        reader.finish(&file).ok()?;
        Some(file.into_inner().ok()?.into())
    }
}

/// A file in memory.
impl Stored for RwLock<Vec<u8>> {
    fn size(&self) -> u64 {
        self.read().unwrap().len() as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.read().unwrap().get(offset as usize..).unwrap_or_default(), buffer)
    }
}

impl Rewritable for RwLock<Vec<u8>> {
    fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        io::Write::write_all(&mut self.write().unwrap().get_mut(offset as usize..).unwrap_or_default(), bytes)
    }
}
