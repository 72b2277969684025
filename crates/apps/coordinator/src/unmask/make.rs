//! Makes the next version's files on this node, from its own copy of the base and the slices of the step.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::future::{BoxFuture, OptionFuture, Shared, pending};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tracing::debug;
use wardround_identity::Digest;
use wardround_ledger::Candidate;
use wardround_model::{Assembled, Span};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{RoundId, Stage};

use super::Setback;
use super::collect::collect;
use super::parts::Parts;
use super::receiver::Receiver;
use super::scratch::Blob;
use crate::peers::Order;
use crate::peers::chunk_transfer::chunking;
use crate::store::files::{CHUNKS_PER_FILL, Fill, NewFile};

pub struct Maker {
    pub parts: Arc<Parts>,
    /// The latest order of each study.
    jobs: Mutex<BTreeMap<Digest, Job>>,
}

struct Job {
    nonce: u64,
    base: u64,
    task: AbortHandle,
    result: Shared<BoxFuture<'static, Result<Candidate, Setback>>>,
}

impl Maker {
    pub fn new(parts: Parts) -> Self {
        Self { parts: parts.into(), jobs: Mutex::default() }
    }

    /// Returns once the model and the optimizer's state are durable here. The work goes on if the caller goes away, since a
    /// replica needs the version even if a majority has saved it first. A second call with the same order waits for the first.
    pub async fn make(&self, order: Order) -> Result<Candidate, Setback> {
        self.begin(order).await
    }

    fn begin(&self, order: Order) -> impl Future<Output = Result<Candidate, Setback>> + use<> {
        let (mut jobs, study, nonce) = (self.jobs.lock(), order.round.study, order.nonce);
        let is_sound = |job: &&Job| job.nonce == nonce && !matches!(job.result.peek(), Some(Err(_)));
        if let Some(job) = jobs.get(&study).filter(is_sound) {
            return job.result.clone();
        }
        let (parts, base) = (self.parts.clone(), order.base.number);
        let work = tokio::spawn(async move {
            tokio::select! {
                biased;
                () = until_given_up(&parts, &order) => Err(Setback::Trouble("the round is over".into())),
                made = make(&parts, &order) => made,
            }
        });
        let task = work.abort_handle();
        let result = work.map(|joined| joined.map_err(io::Error::from)?).boxed().shared();
        if let Some(earlier) = jobs.insert(study, Job { nonce, base, task, result: result.clone() })
            && earlier.base + 1 != base
        {
            earlier.task.abort();
        }
        result
    }
}

/// Resolves if the round ends without a version.
async fn until_given_up(parts: &Parts, order: &Order) {
    let log = &parts.node.log;
    log.past(order.round, Stage::Unmask).await;
    let newest = log.ledger().studies().get(order.round.study).map(|study| study.newest().number);
    if newest == order.base.number.checked_add(1) {
        pending().await
    }
}

async fn make(parts: &Arc<Parts>, order: &Order) -> Result<Candidate, Setback> {
    let (node, RoundId { study, number }) = (&parts.node, order.round);
    let charter = node.log.ledger().studies().get(study).map(|it| it.charter.body.clone());
    let charter = charter.ok_or_else(|| io::Error::other("the study has not started here"))?;
    // The base comes first. It may have the very hash of the new version, which nobody fetches while that is being made.
    let base = node.open_base(&charter, order.base, order.state, order.optimizer, false).await?;
    let (files, len) = (&node.files, base.parent().model.len() as u64);
    let _making = files.making(study, order.base.number.saturating_add(1)).await;
    let chunking = chunking(len).map_err(io::Error::from)?;
    let state_len = order.optimizer.state_len(base.step.header().layout());
    let size = CHUNKS_PER_FILL * chunking.chunk_bytes() as usize;
    // Sharing chunks with the base keeps its whole file on the disk, so it must save enough.
    let like = (chunking.bytes_beyond(order.unchanged_bytes) < len).then_some(order.base.hash);
    if let Some(base) = like {
        files.let_others_share(base, charter.tensors.fixed_bytes).await;
    }

    let (receiver, [model, state]) = Receiver::new(base.clone(), order.recipe.clone(), size, &node.room);
    let collecting = async move {
        collect(parts, order, &receiver).await?;
        debug!("the step of round {number} is here");
        let Assembled { step, zeroed_variances } = receiver.finish()?;
        let step = step.map(|spans| files.make_step(order.round, spans.into_iter().map(copy).collect()));
        Ok::<_, Setback>((OptionFuture::from(step).await.transpose()?, zeroed_variances))
    };
    let store = async |len, like, fills| {
        let file: NewFile = files.create_with(len, like, fills).await?;
        if is_planted(Bug::FileNotWritten) && order.leader != node.log.boot_id.node {
            return Ok(file.hash().await?);
        }
        Ok(file.keep(study, number).await?.0.hash)
    };
    let apply = move |span: Span<Arc<Blob>>| {
        let base = base.clone();
        Fill::new(span.range.clone(), move |bytes| {
            span.apply(base.step.header(), &mut base.parent().model, bytes)
        })
    };
    let model = store(len, like, model.map(apply).boxed());
    let state = (state_len > 0).then(|| store(state_len as u64, None, state.map(copy).boxed()));
    let state = OptionFuture::from(state).map(Option::transpose);
    let ((compact_step, zeroed_variances), model, optimizer_state) =
        tokio::try_join!(biased; collecting, model, state)?;
    Ok(Candidate { model, optimizer_state, compact_step, zeroed_variances })
}

fn copy(span: Span<Arc<Blob>>) -> Fill {
    Fill::new(span.range.clone(), |bytes| span.copy(bytes))
}
