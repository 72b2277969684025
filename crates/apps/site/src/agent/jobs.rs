//! Runs the state machine's heavy jobs off the agent's loop, so that the site goes on polling and holding shares.
//!
//! With differential privacy, a step whose time may depend on the noise or on the update is given a fixed time.

use tokio::time::{Instant, sleep};
use tracing::{debug, warn};
use wardround_net::blocking;
use wardround_protocol::WithdrawalCause;

use super::spending::Spending;
use super::stopped::Stopped;
use super::training::uplink::Uplink;
use super::update_log;
use crate::budget::Allowance;
use crate::machine::{Charge, Input, Keeping, MaskJob, NoiseJob, PrepareJob, ProveJob};
use crate::workers::Workers;

/// Each method gives the state machine's next input.
#[derive(Clone)]
pub(super) struct Jobs {
    pub workers: Workers,
    pub spending: Spending,
    pub uplink: Uplink,
}

impl Jobs {
    pub async fn draw_noise(self, job: NoiseJob) -> Result<Input, Stopped> {
        let (values, delay) = (job.values(), job.fixed_delay());
        let (_, drawn) = tokio::join!(sleep(delay), blocking(|| job.draw(wardround_gaussian::sample)));
        Ok(self.workers.prove(values, || drawn.commit(&mut rand::rng())).await)
    }

    pub async fn prepare(self, job: PrepareJob) -> Result<Input, Stopped> {
        self.uplink.note_upload_bytes(job.body_bytes);
        Ok(self.workers.prove(job.values(), || job.run(&mut rand::rng())).await)
    }

    pub async fn mask(self, mut job: MaskJob, keeping: Keeping) -> Result<Input, Stopped> {
        let Self { workers, spending, .. } = self;
        if let Some(Charge { terms, holds_update: true, .. }) = job.charge()
            && spending.allowance(terms).await? == Allowance::NoiseAlone
        {
            job = job.without_update();
        }
        if let Some(charge @ Charge { round, .. }) = job.charge()
            && blocking(move || spending.charge(&charge)).await?.is_err()
        {
            warn!(round, "withdrawing from the round: its masks may have been used before the last boot");
            return Ok(Input::Failed { round, cause: WithdrawalCause::UpdateLost });
        }
        if let Some(delay) = job.fixed_delay() {
            (_, job) = tokio::join!(sleep(delay), workers.encode(job.values(), || job.round_update()));
        }
        let masked = workers.encode(job.values(), || job.run_with(keeping)).await;
        debug!("the update is masked");
        update_log::report(&masked);
        Ok(masked)
    }

    pub async fn prove(self, job: ProveJob) -> Result<Input, Stopped> {
        let began = Instant::now();
        let proven = self.workers.prove(job.values(), || job.run(&mut rand::rng())).await;
        self.uplink.note_proof(began.elapsed(), matches!(&proven, Input::Proven(it) if it.is_made()));
        debug!("the proof has ended");
        update_log::report(&proven);
        Ok(proven)
    }
}
