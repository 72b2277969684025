//! A site's reply to an inquest. It is checked here, and only the finding goes in the log.

use std::sync::Arc;

use tokio::sync::Semaphore;
use wardround_identity::Name;
use wardround_net::blocking;
use wardround_protocol as protocol;

use super::call::Call;
use super::failure::Reply;
use crate::resources::study_queues::StudyQueues;

/// Bounds the cores that check answers to inquests, so that rounds go on meanwhile.
#[derive(Clone)]
pub struct Examiners {
    cores: Arc<Semaphore>,
    queues: StudyQueues,
}

impl Default for Examiners {
    fn default() -> Self {
        Self {
            cores: Arc::new(Semaphore::new(rayon::current_num_threads().div_ceil(2))),
            queues: StudyQueues::default(),
        }
    }
}

pub async fn hear(call: &Call, examiners: &Examiners, sender: Name, reply: protocol::Reply) -> Reply<()> {
    if !call.judge(|ledger| ledger.examination(&sender, &reply).map(|wanted| wanted.is_some())).await? {
        return Ok(());
    }
    // The permit goes with the work, which runs on even if its caller hangs up.
    let queue = examiners.queues.of(reply.study());
    let permit =
        queue.then(examiners.cores.clone().acquire_owned()).await.expect("the semaphore is never closed");
    // A site must not escape a finding by hanging up.
    let (log, _judging) = (call.log.clone(), call.outlive_hang_up());
    let examined = blocking(move || {
        let _permit = permit;
        let examination = log.ledger().examination(&sender, &reply)?;
        // A bit that flips here must not cost a site its answer.
        examination.map(|examination| examination.run().or_else(|_| examination.run())).transpose()
    });
    match examined.await {
        Ok(Some(finding)) => call.propose(finding).await,
        Ok(None) => Ok(()),
        Err(reason) => Err(call.refuse(reason).await),
    }
}
