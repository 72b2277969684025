//! Adds up uploads and batches, a few rows at a time.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use tokio::sync::Semaphore;
use wardround_chunks::Error;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::UploadFormat;

use super::commitments_of;
use crate::config::sum_tap::{SumPlace, SumTap};
use crate::resources::pieces::place_of;
use crate::store::batches::blob::Blob;

/// One thread adds about this many chunks of each blob at a time. A row may lie across two chunks, so the chunk at each end
/// of such a piece is read twice.
const CHUNKS_PER_PIECE: u64 = 8;
/// A new sum is made and written this many pieces at a time.
const PIECES_PER_WINDOW: u64 = 6;
/// All studies' sums together have no more windows in memory than this.
const WINDOWS_AT_ONCE: usize = 2;

/// Makes a node's new sums.
pub struct Adder {
    windows: Arc<Semaphore>,
    tap: SumTap,
}

/// Why there is no sum.
pub enum SumError {
    Damaged(Arc<Blob>),
    Write(Error),
}

/// Cuts the bytes of a new sum into its chunks.
struct Writer {
    blob: Arc<Blob>,
    /// The start of the next chunk.
    begun: Vec<u8>,
}

/// The sum of these rows of the blobs, of which there is at least one. It blocks. The error is a blob that cannot be read.
pub fn add_up(format: &UploadFormat, rows: Range<usize>, blobs: &[Arc<Blob>]) -> Result<Vec<u8>, Arc<Blob>> {
    let mut sum = vec![0; place_of(format, 0, rows.clone()).len()];
    add_into(format, rows, blobs, &mut sum).map(|()| sum)
}

fn add_into(
    format: &UploadFormat,
    rows: Range<usize>,
    blobs: &[Arc<Blob>],
    mut rest: &mut [u8],
) -> Result<(), Arc<Blob>> {
    let pieces = Vec::from_iter(format.split(rows, piece_bytes(&blobs[0])).into_iter().map(|rows| {
        let len = place_of(format, 0, rows.clone()).len();
        (rows, rest.split_off_mut(..len).expect("the sum holds the rows"))
    }));
    pieces.into_par_iter().try_for_each(|(rows, piece)| {
        blobs.iter().try_for_each(|blob| add(format, rows.clone(), piece, blob).map_err(|_| blob.clone()))
    })
}

impl Adder {
    pub fn new(tap: SumTap) -> Self {
        Self { windows: Arc::new(Semaphore::new(WINDOWS_AT_ONCE)), tap }
    }

    /// Fills `sum` with the batch of these uploads and sums, each of which has so many sites.
    pub async fn make_sum(
        &self,
        format: &Arc<UploadFormat>,
        parts: Vec<(Arc<Blob>, usize)>,
        sum: Arc<Blob>,
    ) -> Result<(), SumError> {
        let again = parts.last().filter(|_| is_planted(Bug::AddedTwice));
        let blobs: Arc<[_]> = parts.iter().chain(again).map(|(blob, _)| blob.clone()).collect();
        if sum.spool.is_in_memory() && sum.spool.chunking().chunks() > 1 {
            let (format, tap) = (format.clone(), self.tap.clone());
            return blocking(move || make_in_memory(&format, &parts, &blobs, &sum, &tap)).await;
        }
        let windows = format.split(format.rows(), PIECES_PER_WINDOW * piece_bytes(&sum));
        let is_short = sum.len() as u64 <= piece_bytes(&sum);
        let (mut writer, mut parts) = (Writer { blob: sum, begun: Vec::new() }, Some(parts));
        for rows in windows {
            // A small study's sum takes next to no memory, and does not queue behind a large one's.
            let memory = if is_short { None } else { self.windows.clone().acquire_owned().await.ok() };
            let last = parts.take_if(|_| rows.end == format.rows().end).unwrap_or_default();
            let (format, blobs, tap) = (format.clone(), blobs.clone(), self.tap.clone());
            let writing = blocking(move || {
                let _memory = memory;
                let mut words = add_up(&format, rows, &blobs).map_err(SumError::Damaged)?;
                tap.show(SumPlace::NewBatch, &mut words);
                writer.write(words.into())?;
                for (blob, sites) in last {
                    for piece in blob.pieces(commitments_of(&format, 0..sites)) {
                        writer.write(piece.map_err(|_| SumError::Damaged(blob.clone()))?)?;
                    }
                }
                Ok(writer)
            });
            writer = writing.await?;
        }
        Ok(())
    }
}

/// Makes the sum in one block, which the allocator can give back whole. It blocks.
fn make_in_memory(
    format: &UploadFormat,
    parts: &[(Arc<Blob>, usize)],
    blobs: &[Arc<Blob>],
    sum: &Blob,
    tap: &SumTap,
) -> Result<(), SumError> {
    let mut bytes = vec![0; sum.len()];
    let (words, mut rest) = bytes.split_at_mut(format.word_bytes() as usize);
    add_into(format, format.rows(), blobs, words).map_err(SumError::Damaged)?;
    tap.show(SumPlace::NewBatch, words);
    for (blob, sites) in parts {
        for piece in blob.pieces(commitments_of(format, 0..*sites)) {
            let piece = piece.map_err(|_| SumError::Damaged(blob.clone()))?;
            rest.split_off_mut(..piece.len()).expect("the sum holds its commitments").copy_from_slice(&piece);
        }
    }
    let (bytes, spool) = (Bytes::from(bytes), &sum.spool);
    let hashed = |number| spool.hashed(number, bytes.slice(spool.chunking().range_of(number)));
    let chunks: Result<Vec<_>, _> = (0..spool.chunking().chunks()).into_par_iter().map(hashed).collect();
    let appended = chunks.and_then(|all| spool.append_run(0, &all));
    appended.map_err(SumError::Write)
}

impl Writer {
    fn write(&mut self, mut bytes: Bytes) -> Result<(), SumError> {
        let spool = &self.blob.spool;
        while !bytes.is_empty() {
            let (number, len) = (spool.chunks(), spool.chunking().len_of(spool.chunks()));
            let mut chunk = bytes.split_to(bytes.len().min(len - self.begun.len()));
            if chunk.len() < len {
                self.begun.extend_from_slice(&chunk);
                if self.begun.len() < len {
                    break;
                }
                chunk = std::mem::take(&mut self.begun).into();
            }
            let chunk = spool.hashed(number, chunk).map_err(SumError::Write)?;
            self.blob.append_blocking(number, &[chunk]).map_err(SumError::Write)?;
        }
        Ok(())
    }
}

/// Only a row that lies across two chunks is copied. The others are added while their chunk is still in the cache.
fn add(format: &UploadFormat, rows: Range<usize>, mut sum: &mut [u8], blob: &Blob) -> Result<(), Error> {
    let mut pieces = blob.pieces(place_of(format, 0, rows.clone()));
    let (mut piece, mut joined) = (Bytes::new(), Vec::new());
    for row in rows.map(|row| row..row + 1) {
        let len = place_of(format, 0, row.clone()).len();
        let sum = sum.split_off_mut(..len).expect("the sum holds the rows");
        joined.clear();
        while joined.len() + piece.len() < len {
            joined.extend_from_slice(&piece);
            piece = pieces.next().expect("the pieces hold the rows")?;
        }
        let end = piece.split_to(len - joined.len());
        if joined.is_empty() {
            format.add(row, sum, &end);
        } else {
            joined.extend_from_slice(&end);
            format.add(row, sum, &joined);
        }
    }
    Ok(())
}

fn piece_bytes(blob: &Blob) -> u64 {
    CHUNKS_PER_PIECE * blob.spool.chunking().chunk_bytes()
}
