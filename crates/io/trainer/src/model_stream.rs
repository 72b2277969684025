//! Writes a task's model to the trainer, a piece at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use wardround_model::{Base, Stored, is_pooled};
use wardround_threads::blocking;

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
        let mut piece = Vec::new();
        for part in self.parts {
            for start in part.clone().step_by(PIECE_BYTES as usize) {
                piece.resize(PIECE_BYTES.min(part.end - start) as usize, 0);
                let file = self.file.clone();
                piece = match blocking(move || file.read_at(start, &mut piece).map(|()| piece)).await {
                    Ok(piece) => piece,
                    Err(error) => {
                        tracing::warn!("the model cannot be given to the trainer: {error}");
                        return trainer.shutdown().await.and(Err(error));
                    }
                };
                trainer.write_all(&piece).await?;
            }
        }
        Ok(())
    }
}
