//! A batch in the making: the sum of its uploads' words, and their commitments.
//!
//! An upload normally stays staged until the log has judged its batch, so that it can go into the next batch if this one
//! is turned down. But memory holds only a few large uploads, and each batch costs a copy of the whole sum. So a busy
//! node *absorbs* uploads: it adds them to the draft and frees their memory at once. If the batch is then turned down,
//! their sites must send them again.

use std::io;
use std::sync::Arc;

use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::UploadFormat;

use super::batch_bytes::BatchBytes;
use super::buffers::{Buffer, Pool};
use super::slot::{Proven, Slot};
use crate::pieces::for_each_piece;
use crate::sum_tap::{SumPlace, SumTap};

/// An upload whose proof holds, with its slot. A draft takes nothing else.
pub type Ready = (Arc<Slot>, Arc<Proven>);

pub struct Draft {
    format: Arc<UploadFormat>,
    pool: Pool,
    /// The batch that this one will supersede, until the first uploads are added.
    parent: Option<Arc<BatchBytes>>,
    /// The sum of the words so far, once uploads have been absorbed.
    words: Option<Buffer>,
    commitments: Vec<u8>,
}

impl Draft {
    /// `parent` is the batch that this one will supersede, with the number of its sites.
    pub fn new(format: Arc<UploadFormat>, pool: Pool, parent: Option<(Arc<BatchBytes>, usize)>) -> Self {
        let commitments = match &parent {
            Some((parent, sites)) => parent.bytes()[BatchBytes::commitments(&format, *sites)].to_vec(),
            None => Vec::new(),
        };
        Self { format, pool, parent: parent.map(|(parent, _)| parent), words: None, commitments }
    }

    /// Adds these uploads, and frees their memory.
    pub async fn absorb(mut self, uploads: Vec<Ready>) -> io::Result<Self> {
        blocking(move || {
            let proven = proven_of(&uploads);
            self.copy_commitments(&proven)?;
            self.words = Some(self.add_up(self.format.word_bytes() as usize, &proven)?);
            uploads.iter().for_each(|(slot, _)| slot.note_absorbed());
            Ok(self)
        })
        .await
    }

    /// Adds the last uploads, which stay staged.
    pub async fn finish(mut self, last: &[Ready], tap: SumTap) -> io::Result<BatchBytes> {
        let last = proven_of(last);
        blocking(move || {
            self.copy_commitments(&last)?;
            let mut batch =
                self.add_up(BatchBytes::len_for(&self.format, 0) + self.commitments.len(), &last)?;
            batch[self.format.word_bytes() as usize..][..self.commitments.len()]
                .copy_from_slice(&self.commitments);
            tap.show(SumPlace::NewBatch, &mut batch[..self.format.word_bytes() as usize]);
            Ok(BatchBytes::finish(batch))
        })
        .await
    }

    fn copy_commitments(&mut self, uploads: &[Arc<Proven>]) -> io::Result<()> {
        let place = BatchBytes::commitments(&self.format, 1);
        for upload in uploads {
            self.commitments.extend_from_slice(&upload.read(place.clone())?);
        }
        Ok(())
    }

    /// Returns a buffer of `len` bytes, which begins with the sum of the words so far and those of `uploads`.
    fn add_up(&mut self, len: usize, uploads: &[Arc<Proven>]) -> io::Result<Buffer> {
        let (format, parent) = (&self.format, self.parent.take());
        let (in_place, earlier) = match self.words.take() {
            Some(words) if words.len() == len => (Some(words), None),
            words => (None, words),
        };
        let start = earlier.as_deref().or(parent.as_deref().map(BatchBytes::bytes));
        let is_new = in_place.is_none();
        let mut sum = in_place.unwrap_or_else(|| self.pool.take(len));
        let again = uploads.first().filter(|_| is_planted(Bug::AddedTwice));
        let added = for_each_piece(format, format.rows(), &mut sum, |rows, place, piece| {
            match start {
                Some(start) => piece.copy_from_slice(&start[place.clone()]),
                None if is_new => piece.fill(0),
                None => {}
            }
            for upload in uploads.iter().chain(again) {
                format.add(rows.clone(), piece, &upload.read(place.clone())?);
            }
            Ok(())
        });
        added.into_iter().collect::<io::Result<()>>().map(|()| sum)
    }
}

fn proven_of(uploads: &[Ready]) -> Vec<Arc<Proven>> {
    uploads.iter().map(|(_, proven)| proven.clone()).collect()
}
