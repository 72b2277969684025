//! A batch in the making: its uploads, their sum and their projections.
//!
//! An upload normally stays staged until the log has judged its batch, so that it can go into the next batch if this one
//! is turned down. But memory holds only a few large uploads, and each batch costs a copy of the whole sum. So a busy
//! node *absorbs* uploads: it adds them to the draft and frees their memory at once. If the batch is then turned down,
//! their sites must send them again.

use std::io;
use std::sync::Arc;

use rayon::prelude::*;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_secagg::inquest::{BLOCK_WORDS, Projections, Projector};

use super::slot::{Room, Slot};
use super::words::Words;

/// An upload that has arrived in full, and its bytes.
pub type Whole = (Arc<Slot>, Arc<Room>);

pub struct Draft {
    sum: Words,
    /// What the sum starts from, until the first uploads are added.
    start: Option<Start>,
    projector: Projector,
    /// The projections of the uploads that were absorbed, in order.
    projections: Vec<Projections>,
}

enum Start {
    Zero,
    Parent(Arc<Words>),
}

/// How many words of a sum are worked on at a time. They stay in a core's cache while every upload is added.
const PIECE_WORDS: usize = 1 << 15;

impl Draft {
    /// `buffer` may hold anything. `parent` is the sum of the batch that this one will supersede.
    pub fn new(buffer: Words, parent: Option<Arc<Words>>, projector: Projector) -> Self {
        let start = Some(parent.map_or(Start::Zero, Start::Parent));
        Self { sum: buffer, start, projector, projections: Vec::new() }
    }

    /// Adds these uploads, and frees their memory.
    pub async fn absorb(self, uploads: Vec<Whole>) -> io::Result<Self> {
        let (projections, mut draft) = tokio::try_join!(self.project(&uploads), self.add(&uploads))?;
        draft.projections.extend(projections);
        uploads.iter().for_each(|(slot, _)| slot.note_absorbed());
        Ok(draft)
    }

    /// Adds the last uploads, which stay staged. Returns the sum, and the projections of all uploads in order. Those
    /// come later, so that the sum can be copied meanwhile.
    pub async fn finish(
        mut self,
        last: &[Whole],
    ) -> io::Result<(Words, impl Future<Output = io::Result<Vec<Projections>>> + use<>)> {
        let (earlier, projecting) = (std::mem::take(&mut self.projections), self.project(last));
        let projections = async move { Ok(earlier.into_iter().chain(projecting.await?).collect()) };
        Ok((self.add(last).await?.sum, projections))
    }

    async fn add(mut self, uploads: &[Whole]) -> io::Result<Self> {
        let rooms = rooms_of(uploads);
        blocking(move || add_up(&mut self.sum, self.start.take(), &rooms).map(|()| self)).await
    }

    /// An upload is projected now, because it is gone once it is part of a sum.
    fn project(&self, uploads: &[Whole]) -> impl Future<Output = io::Result<Vec<Projections>>> + use<> {
        let (projector, rooms, words) = (self.projector, rooms_of(uploads), self.sum.len());
        blocking(move || {
            // Small uploads are not worth waking other threads for.
            let rooms = rooms.par_iter().with_min_len(PIECE_WORDS.div_ceil(words.max(1)));
            rooms.map(|room| project(&projector, room, words)).collect()
        })
    }
}

fn rooms_of(uploads: &[Whole]) -> Vec<Arc<Room>> {
    uploads.iter().map(|(_, room)| room.clone()).collect()
}

fn add_up(sum: &mut [u32], start: Option<Start>, uploads: &[Arc<Room>]) -> io::Result<()> {
    sum.par_chunks_mut(PIECE_WORDS).enumerate().try_for_each(|(index, piece)| {
        let first = index * PIECE_WORDS;
        match &start {
            Some(Start::Parent(parent)) => piece.copy_from_slice(&parent[first..][..piece.len()]),
            Some(Start::Zero) => piece.fill(0),
            None => {}
        }
        let again = uploads.first().filter(|_| is_planted(Bug::AddedTwice));
        uploads.iter().chain(again).try_for_each(|upload| upload.add_to(first, piece))
    })
}

fn project(projector: &Projector, upload: &Room, words: usize) -> io::Result<Projections> {
    let mut sketch = projector.sketch();
    for first in (0..words).step_by(BLOCK_WORDS) {
        sketch.absorb(&upload.read(first, BLOCK_WORDS.min(words - first))?);
    }
    Ok(sketch.finish())
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;
    use wardround_identity::{Digest, SigningKey};
    use wardround_protocol::Upload;
    use wardround_secagg::inquest::{Challenge, Shape};

    use super::*;
    use crate::intake::words::Pool;

    const SHAPE: Shape = Shape { elements: 50_000, limbs: 0, extra_words: 0, tensors: 0 };

    fn words_of(site: u32) -> Vec<u32> {
        (0..SHAPE.words() as u32).map(|index| index.wrapping_mul(0x9e37_79b9).rotate_left(site)).collect()
    }

    fn staged(site: u32, memory: &Arc<Semaphore>) -> Whole {
        let (words, id) = (words_of(site), Digest::default());
        let bytes = bytemuck::cast_slice(&words);
        let upload = Upload {
            study: id,
            round: 1,
            site: "site".parse().unwrap(),
            context: id,
            hash: Digest::of(bytes),
        };
        let room =
            Room::Memory(Pool::default().take(words.len()), memory.clone().try_acquire_owned().unwrap());
        let slot = Slot::new(SigningKey::generate().sign(upload), bytes.len(), room);
        let (turn, _) = slot.resume();
        slot.append(turn, bytes).and_then(|()| slot.complete(turn)).unwrap();
        let room = slot.whole().unwrap();
        (Arc::new(slot), room)
    }

    #[tokio::test]
    async fn a_draft_sums_and_projects_more_uploads_than_memory_holds() {
        let (memory, projector) = (Arc::new(Semaphore::new(2)), Projector::new(&Challenge([7; 32]), SHAPE));
        let [mut parent, mut buffer] = [(); 2].map(|()| Pool::default().take(SHAPE.words()));
        parent.copy_from_slice(&words_of(0));
        buffer.fill(u32::MAX);
        let (mut draft, mut absorbed) = (Draft::new(buffer, Some(Arc::new(parent)), projector), Vec::new());
        for sites in [[1, 2], [3, 4]] {
            let uploads = Vec::from(sites.map(|site| staged(site, &memory)));
            absorbed.extend(uploads.iter().map(|(slot, _)| slot.clone()));
            draft = draft.absorb(uploads).await.unwrap();
        }
        let last = [staged(5, &memory)];
        let (sum, projections) = draft.finish(&last).await.unwrap();

        let all: Vec<_> = (0..=5).map(words_of).collect();
        let total = |index: usize| all.iter().map(|words| words[index]).fold(0, u32::wrapping_add);
        assert!(sum.iter().copied().eq((0..SHAPE.words()).map(total)));
        assert_eq!(
            projections.await.unwrap(),
            Vec::from_iter(all[1..].iter().map(|it| projector.project(it)))
        );
        assert!(
            absorbed.iter().all(|slot| slot.is_absorbed() && slot.seems_whole() && slot.whole().is_none())
        );
        assert!(last[0].0.whole().is_some());
    }
}
