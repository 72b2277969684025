//! Writes a task's model to the trainer, a piece at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use wardround_model::{Base, Stored, is_pooled};
use wardround_threads::{blocking, run_ahead};

use crate::shared_memory::Slots;

/// The parts of a model's file that a trainer is sent.
#[derive(Clone)]
pub(crate) struct ModelStream {
    file: Arc<dyn Stored>,
    /// None is empty, so a model has few unless its frozen tensors lie among the others.
    parts: Vec<Range<u64>>,
}

const PIECE_BYTES: u64 = 1 << 20;

impl ModelStream {
    /// The frozen tensors are those that the view leaves out, apart from the pooled ones.
    pub fn new(model: &Base, without_frozen: bool) -> Self {
        let mut gaps = Vec::from_iter(
            model
                .left_out()
                .iter()
                .filter(|(name, _)| without_frozen && !is_pooled(name))
                .map(|(_, gap)| gap),
        );
        gaps.sort_by_key(|gap| (gap.start, gap.end));
        let starts = [0].into_iter().chain(gaps.iter().map(|gap| gap.end));
        let ends = gaps.iter().map(|gap| gap.start).chain([model.file().size()]);
        Self {
            file: model.file().clone(),
            parts: starts.zip(ends).map(|(start, end)| start..end).filter(|part| !part.is_empty()).collect(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.end - part.start).sum()
    }

    /// Uses the `slots` if the trainer takes them up. If that fails or the file cannot be read, this closes the link, since
    /// the trainer would wait for the rest.
    pub async fn send(
        self,
        trainer: &mut (impl AsyncWrite + Unpin),
        slots: Option<Arc<Slots>>,
    ) -> io::Result<()> {
        let Some(slots) = slots else { return self.write_to(trainer).await };
        let stream = self.clone();
        let share =
            move || slots.are_taken_up().then(|| slots.send(stream.bytes(), |at, it| stream.read_at(at, it)));
        match blocking(share).await {
            None => self.write_to(trainer).await,
            Some(Ok(())) => Ok(()),
            Some(Err(error)) => give_up(trainer, error).await,
        }
    }

    /// `offset` counts only the bytes that are sent.
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        for part in &self.parts {
            let skipped = offset.min(part.end - part.start);
            let len = (part.end - part.start - skipped).min(buffer.len() as u64);
            offset -= skipped;
            if len > 0 {
                self.file.read_at(
                    part.start + skipped,
                    buffer.split_off_mut(..len as usize).unwrap_or_default(),
                )?;
            }
        }
        Ok(())
    }

    async fn write_to(self, trainer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let cut = |part: Range<u64>| {
            part.clone()
                .step_by(PIECE_BYTES as usize)
                .map(move |start| start..part.end.min(start + PIECE_BYTES))
        };
        let mut places = self.parts.into_iter().flat_map(cut);
        // Each piece is read while the one before it is written.
        let mut read_next = |mut piece: Vec<u8>| {
            let (place, file) = (places.next()?, self.file.clone());
            piece.resize((place.end - place.start) as usize, 0);
            Some(run_ahead(move || file.read_at(place.start, &mut piece).map(|()| piece)))
        };
        let (mut reading, mut spare) = (read_next(Vec::new()), Vec::new());
        while let Some(read) = reading {
            let piece = match read.await {
                Ok(piece) => piece,
                Err(error) => return give_up(trainer, error).await,
            };
            reading = read_next(spare);
            trainer.write_all(&piece).await?;
            spare = piece;
        }
        Ok(())
    }
}

async fn give_up(trainer: &mut (impl AsyncWrite + Unpin), error: io::Error) -> io::Result<()> {
    tracing::warn!("the model cannot be given to the trainer: {error}");
    trainer.shutdown().await.and(Err(error))
}
