//! Turns the slices that reach this node into spans of the new files, and takes no more of them than its disk keeps up with.
//!
//! Slices mostly come faster than they can be written. If they piled up, they would fill the memory and then go to the
//! scratch file, so that the same disk had to write them twice.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use wardround_model::{Assembled, Assembly, Contents, Recipe, Slice, Span, StepError, Stepped};
use wardround_net::blocking;

use super::Setback;
use super::base::Base;
use super::scratch::{Blob, Scratch, ScratchRoom};
use crate::resources::budget::{Account, Budget};
use crate::resources::buffers::Buffers;

/// No further slice is taken while so many spans wait for a thread to write them.
const MOST_WAITING_SPANS: usize = 4;
/// The memory for slices that will soon be written. It is apart from the node's budget, which the sum and the step may fill.
const PASSING_BYTES: usize = 64 << 20;

pub type NewSpan = Span<Arc<Blob>>;

pub struct Receiver {
    workshop: Arc<Workshop>,
    assembly: Mutex<Assembly<Arc<Blob>>>,
    model: Queue,
    state: Queue,
}

/// A slice that is ready to be added.
pub struct Completed {
    contents: Contents,
    step: Blob,
    state: Blob,
}

/// What the threads that complete slices share.
struct Workshop {
    base: Arc<Base>,
    recipe: Arc<Recipe>,
    scratch: Arc<Scratch>,
    passing: Budget,
    buffers: Buffers,
}

/// The spans of one file that wait to be written.
struct Queue {
    spans: mpsc::UnboundedSender<NewSpan>,
    len: watch::Sender<usize>,
}

impl Receiver {
    /// It also returns the spans of the model and of the state, which have `size` bytes. They end with [`Self::finish`].
    pub fn new(
        base: Arc<Base>,
        recipe: Arc<Recipe>,
        size: usize,
        room: &ScratchRoom,
    ) -> (Self, [BoxStream<'static, NewSpan>; 2]) {
        let (header, len) = (base.step.header().clone(), base.parent().model.len());
        let (assembly, fixed) = Assembly::new(&base.step.optimizer(), header, &recipe, len, size);
        let [(model, model_spans), (state, state_spans)] = [Queue::new(), Queue::new()];
        let (scratch, passing, buffers) = (room.scratch(), Budget::new(PASSING_BYTES), Buffers::default());
        let workshop = Workshop { base, recipe, scratch, passing, buffers }.into();
        let spans = [stream::iter(fixed).chain(model_spans).boxed(), state_spans];
        (Self { workshop, assembly: assembly.into(), model, state }, spans)
    }

    /// Steps this node's state by a slice, if the optimizer has one. It has no effect until the result is added.
    pub async fn complete(&self, slice: Slice) -> Result<Completed, Setback> {
        self.state.until_short().await;
        // A step that sites will download is kept whole in any case, and they should not wait for this node's disk.
        if !self.workshop.recipe.is_compact() {
            self.model.until_short().await;
        }
        let workshop = self.workshop.clone();
        blocking(move || workshop.complete(slice)).await
    }

    /// See [`Assembly::add`].
    pub fn add(&self, place: (usize, usize), slice: Completed) -> Result<(), StepError> {
        let ready = self.assembly.lock().add(place, slice.contents, slice.step.into(), slice.state.into())?;
        self.model.extend(ready.model);
        self.state.extend(ready.state);
        Ok(())
    }

    pub fn finish(self) -> Result<Assembled<Arc<Blob>>, StepError> {
        self.assembly.into_inner().finish()
    }
}

impl Workshop {
    fn complete(&self, slice: Slice) -> Result<Completed, Setback> {
        let mut state = self.buffers.take();
        let Stepped { contents, step } =
            self.base.step.complete(&self.recipe, slice, &mut self.base.parent(), &mut state.bytes)?;
        let step =
            if self.recipe.is_compact() { self.scratch.put(step)? } else { self.hold(step.len(), step)? };
        Ok(Completed { contents, step, state: self.hold(state.bytes.capacity(), Bytes::from_owner(state))? })
    }

    /// Keeps bytes that take so much memory until they are written. Some wait long, for a slice of a neighbouring tensor.
    fn hold(&self, memory: usize, bytes: Bytes) -> Result<Blob, Setback> {
        Ok(match self.passing.try_claim(Account::Uploads, memory) {
            Some(room) => Blob::InMemory { bytes, _room: Some(room) },
            // The copy has no spare room, and lets a buffer be used again.
            None => self.scratch.put(Bytes::copy_from_slice(&bytes))?,
        })
    }
}

impl Queue {
    fn new() -> (Self, BoxStream<'static, NewSpan>) {
        let ((spans, waiting), len) = (mpsc::unbounded(), watch::Sender::new(0));
        let left = len.clone();
        (Self { spans, len }, waiting.inspect(move |_| left.send_modify(|len| *len -= 1)).boxed())
    }

    fn extend(&self, spans: Vec<NewSpan>) {
        self.len.send_modify(|len| *len += spans.len());
        spans.into_iter().for_each(|span| _ = self.spans.unbounded_send(span));
    }

    async fn until_short(&self) {
        _ = self.len.subscribe().wait_for(|&len| len < MOST_WAITING_SPANS).await;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::{Duration, timeout};
    use wardround_disk::Disk;
    use wardround_identity::Digest;
    use wardround_model::{DType, Model, OptimizerSettings, ServerStep, Tensor};
    use wardround_protocol::Version;

    use super::*;
    use crate::peers::FileLabel;
    use crate::store::files::Content;
    use crate::store::files::tests::files_of_a_lone_node;

    const SLICES: usize = 40;
    const VALUES: usize = 10_000;

    #[tokio::test(start_paused = true)]
    async fn slices_wait_for_the_disk_and_reach_no_scratch_file_although_the_budget_is_spent() {
        let tensor = Tensor::new("w", [SLICES * VALUES], DType::F32);
        let first = Model::from_tensors([(tensor, vec![0; 4 * SLICES * VALUES])]).unwrap();
        let ((files, _folder), hash) = (files_of_a_lone_node(), Digest::of(first.bytes()));
        let content = Content::of_spans(vec![first.bytes().clone()]).await.unwrap();
        files.keep(FileLabel::of_round(hash, hash, 1), content).await.unwrap();
        let (model, header) = files.model(hash).await.unwrap();
        let adam = OptimizerSettings { name: Some("FedAdam".into()), ..Default::default() };
        let step = ServerStep::new(adam.validate().unwrap(), header, None).unwrap();
        let (recipe, version) = (Arc::new(step.recipe(&[0.0], None)), Version { number: 0, hash, bytes: 0 });
        let base = Arc::new(Base { version, state_hash: None, step, model, state: None });

        let folder = tempfile::tempdir().unwrap();
        let room = ScratchRoom { disk: Disk::open(folder.path()).unwrap(), budget: Budget::new(0) };
        let (receiver, spans) = Receiver::new(base.clone(), recipe.clone(), 8 * VALUES, &room);
        let mean = |strip: usize, take: &mut dyn FnMut(usize, usize, &[f64])| {
            take(0, strip * VALUES, &[0.5; VALUES]);
            Ok(Vec::new())
        };
        let taken = std::cell::Cell::new(0);
        let mut receiving = pin!(async {
            for strip in 0..SLICES {
                let slice = base.step.take(&recipe, &mean, strip..strip + 1, &mut base.parent()).unwrap();
                let completed = receiver.complete(slice).await.unwrap();
                assert!(
                    [&completed.step, &completed.state].iter().all(|it| matches!(it, Blob::InMemory { .. }))
                );
                receiver.add((0, strip), completed).unwrap();
                taken.set(strip + 1);
            }
            receiver.finish().unwrap();
        });
        timeout(Duration::from_secs(60), &mut receiving).await.unwrap_err();
        assert_eq!(taken.get(), MOST_WAITING_SPANS);
        let [model, state] = spans.map(|it| it.fold(0, async |len, span| len + span.range.len()));
        let ((), model, state) = tokio::join!(receiving, model, state);
        assert_eq!([model, state], [first.bytes().len(), 8 * SLICES * VALUES]);
    }
}
