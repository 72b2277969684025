//! Writes a task's model to the trainer, a piece at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use wardround_model::{Base, Stored, is_pooled};
use wardround_threads::run_ahead;

/// The parts of a model's file that a trainer is sent.
pub(crate) struct ModelStream {
    file: Arc<dyn Stored>,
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
        Self { file: model.file().clone(), parts: starts.zip(ends).map(|(start, end)| start..end).collect() }
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.end - part.start).sum()
    }

    /// If the file cannot be read, this closes the link, since the trainer would wait for the rest.
    pub async fn write_to(self, trainer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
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
                Err(error) => {
                    tracing::warn!("the model cannot be given to the trainer: {error}");
                    return trainer.shutdown().await.and(Err(error));
                }
            };
            reading = read_next(spare);
            trainer.write_all(&piece).await?;
            spare = piece;
        }
        Ok(())
    }
}
