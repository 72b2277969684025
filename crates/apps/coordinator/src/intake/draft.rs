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

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;
    use wardround_fixtures::{define, zeros};
    use wardround_identity::{Digest, Signed, SigningKey, Time, codec};
    use wardround_protocol::{Upload, UploadProof};

    use super::*;
    use crate::intake::slot::{Room, Size};

    /// Its rows have unequal widths, and fill several pieces.
    fn format() -> Arc<UploadFormat> {
        let study = "name = 'a'\nmodel = 'model'\nrounds = 1\ninvite = 6\nquorum = 4\nexpected_training_s = 1\n\
                     max_abs_update = 4.0\nmax_samples = 10";
        let model = zeros(150_001);
        define(study, &model, Time(0)).charter.first_format(model.layout(), 6).unwrap().into()
    }

    /// Random words, and then commitments that are all the site's number.
    fn body_of(format: &UploadFormat, site: u8) -> Vec<u8> {
        let mut body = vec![site; format.body_bytes(1) as usize];
        blake3::Hasher::new().update(&[site]).finalize_xof().fill(&mut body[..format.word_bytes() as usize]);
        body
    }

    fn staged(format: &UploadFormat, site: u8, memory: &Arc<Semaphore>) -> Ready {
        let (body, id) = (body_of(format, site), Digest::default());
        let size = Size { words: format.word_bytes() as usize, body: body.len() };
        let hash = Digest::of(&body[..size.words]);
        let upload = Upload { study: id, round: 1, site: "site".parse().unwrap(), context: id, hash };
        let room = Room::Memory(Pool::default().take(size.body), memory.clone().try_acquire_owned().unwrap());
        let slot = Slot::new(SigningKey::generate().sign(upload), size, room);
        let (turn, _) = slot.resume();
        slot.append(turn, &body).and_then(|()| slot.complete(turn)).unwrap();
        assert!(
            slot.take_unverified().is_some() && slot.take_unverified().is_none() && slot.proven().is_none()
        );
        // Only the log's encoding gives this type without a proof.
        let trailer: Signed<UploadProof> = wardround_samples::Maker::default().make();
        slot.note_proven(codec::decode(&codec::encode(&(&slot.upload, trailer))).unwrap());
        let proven = slot.proven().unwrap();
        (Arc::new(slot), proven)
    }

    #[tokio::test]
    async fn a_draft_sums_more_uploads_than_memory_holds_and_keeps_their_commitments_in_order() {
        let (format, memory, pool) = (format(), Arc::new(Semaphore::new(2)), Pool::default());
        // The sums must not depend on what a buffer held before.
        [0, 1].into_iter().for_each(|uploads| pool.take(BatchBytes::len_for(&format, uploads)).fill(u8::MAX));
        let first = Draft::new(format.clone(), pool.clone(), None);
        let parent = first.finish(&[staged(&format, 0, &memory)], SumTap::default()).await.unwrap();
        let (mut draft, mut absorbed) =
            (Draft::new(format.clone(), pool, Some((parent.into(), 1))), Vec::new());
        for sites in [[1, 2], [3, 4]] {
            let uploads = Vec::from(sites.map(|site| staged(&format, site, &memory)));
            absorbed.extend(uploads.iter().map(|(slot, _)| slot.clone()));
            draft = draft.absorb(uploads).await.unwrap();
        }
        let last = [staged(&format, 5, &memory)];
        let batch = draft.finish(&last, SumTap::default()).await.unwrap();

        let bodies = Vec::from_iter((0..=5).map(|site| body_of(&format, site)));
        for row in format.rows() {
            let words =
                |bytes: &[u8]| format.words(row, &bytes[crate::pieces::place_of(&format, 0, row..row + 1)]);
            let all = Vec::from_iter(bodies.iter().map(|body| words(body).to_signed()));
            let spare = 64 - format.row(row).width.bits();
            let total =
                |index: usize| all.iter().map(|it| it[index]).fold(0, i64::wrapping_add) << spare >> spare;
            assert!(
                words(batch.bytes()).to_signed().into_iter().eq((0..all[0].len()).map(total)),
                "row {row}"
            );
        }
        let commitments = (0..=5).flat_map(|site| vec![site; format.commitment_bytes() as usize]);
        assert!(batch.bytes()[BatchBytes::commitments(&format, 6)].iter().copied().eq(commitments));
        assert!(batch.is_sound() && batch.bytes().len() == BatchBytes::len_for(&format, 6));
        assert!(
            absorbed.iter().all(|slot| slot.is_absorbed() && slot.seems_whole() && slot.whole().is_none())
        );
        assert!(last[0].0.proven().is_some());
    }
}
