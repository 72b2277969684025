//! Makes the next version's files on this node, from its own copy of the base and the slices of the step.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, pending};
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tracing::debug;
use wardround_identity::Digest;
use wardround_ledger::Candidate;
use wardround_model::{Assembly, ReadSlice, StepError};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{RoundId, Stage};

use super::Setback;
use super::collect::{Collected, collect};
use super::parts::Parts;
use crate::chunk_transfer::chunking;
use crate::files::{Fill, NewFile};
use crate::peers::Order;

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
    // The base comes first. It may have the very hash of the new version, which nobody fetches while that is being made.
    let (files, (base, header)) = (&node.files, node.files.model(order.base.hash).await?);
    let _making = files.making(study, order.base.number.saturating_add(1)).await;
    let tensors = node.log.ledger().studies().get(study).map(|it| it.charter.body.tensors.clone());
    let tensors = tensors.ok_or_else(|| io::Error::other("the study has not started here"))?;
    let slices = collect(parts, order).await?;
    debug!("the step of round {number} is here");
    let contents = slices.iter().map(|(contents, _)| contents);
    let assembly = Assembly::new(&order.optimizer, tensors.averaged_header(header), &order.recipe, contents)?;

    let (len, sources) = (base.len(), Arc::new((assembly, slices)));
    let assembly = &sources.0;
    // Sharing chunks with the base keeps its whole file on the disk, so it must save enough.
    let room =
        chunking(len as u64).map_err(io::Error::from)?.bytes_beyond((len - assembly.changed_bytes()) as u64);
    let like = (room < len as u64).then_some(order.base.hash);
    let store = async |len, like, fill| {
        let file: NewFile = files.create_with(len, like, fill).await?;
        if is_planted(Bug::FileNotWritten) && order.leader != node.log.boot_id.node {
            return file.hash().await;
        }
        Ok(file.keep(study, number).await?.0.hash)
    };
    let model =
        store(len, like, fill(&sources, move |it, range, slices| it.model(range, &mut base.clone(), slices)));
    let state = assembly.state_len().map(|len| store(len, None, fill(&sources, Assembly::state)));
    let step =
        assembly.step_len(len).map(|len| files.make_step(order.round, len, fill(&sources, Assembly::step)));
    let (model, state, step) = tokio::join!(model, OptionFuture::from(state), OptionFuture::from(step));
    Ok(Candidate {
        model: model?,
        optimizer_state: state.transpose()?,
        compact_step: step.transpose()?,
        zeroed_variances: assembly.zeroed_variances(),
    })
}

fn fill(
    sources: &Arc<(Assembly, Collected)>,
    bytes: impl Fn(&Assembly, Range<usize>, ReadSlice) -> Result<Vec<u8>, StepError> + Send + Sync + 'static,
) -> Fill {
    let sources = sources.clone();
    Arc::new(move |range| {
        let (assembly, slices) = &*sources;
        bytes(assembly, range, &|slice, range| slices[slice].1.read(range).ok()).map_err(io::Error::other)
    })
}
