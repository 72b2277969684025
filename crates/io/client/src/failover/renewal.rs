//! Renews the caller's short-lived certificate.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;
use wardround_identity::{Kit, Role, Time};
use wardround_net::blocking;
use wardround_protocol::Timing;

use super::link::Link;
use crate::Error;

pub struct Renewal {
    kit: Kit,
    /// When the last renewal ended. It is locked during a renewal, so that requests which are refused together renew once.
    last: Mutex<Option<Instant>>,
}

/// The longest sleep before the wall clock is read again, since it may jump while a timer runs.
const LOOK_AGAIN: Duration = Duration::from_secs(60);

impl Renewal {
    pub fn new(kit: Kit) -> Self {
        Self { kit, last: Mutex::new(None) }
    }

    /// Whether half of the certificate's life has passed.
    pub fn is_due(&self) -> bool {
        self.kit.renewal_due(Time::now())
    }

    /// Whether the site's own clock says that its membership is over.
    pub fn has_membership_ended(&self) -> bool {
        self.kit.membership().body.not_after < Time::now()
    }

    pub async fn until_due(&self) {
        while !self.is_due() {
            let certificate = self.kit.certificate();
            let half_life = certificate.issued_at() + certificate.lifetime() / 2;
            sleep(half_life.since(Time::now()).clamp(self.least_gap(), LOOK_AGAIN)).await;
        }
    }

    /// The least time between two renewals, even if the site's clock is so far ahead that every certificate seems due.
    fn least_gap(&self) -> Duration {
        Timing::of(&self.kit).new_connection()
    }

    /// Makes one try at one node, for at most `limit`.
    pub async fn renew(&self, link: &impl Link, limit: Duration) -> Result<(), Error> {
        // A node's kit has the cluster key, so it needs nobody else.
        if self.kit.cluster.is_some() {
            let renewed = self.kit.renew_with_cluster_key(Time::now());
            return renewed.map_err(|error| Error::Unavailable(error.to_string()));
        }
        let mut last = self.last.lock().await;
        if last.is_some_and(|last| last.elapsed() < self.least_gap()) {
            return Ok(());
        }
        let answer = timeout(limit, link.renew()).await;
        let certificate = answer.map_err(|silence| Error::Unavailable(silence.to_string()))??;
        let (kit, until) = (self.kit.clone(), certificate.not_after());
        let stored = blocking(move || kit.renewed(certificate)).await;
        stored.map_err(|unfit| Error::Unavailable(unfit.to_string()))?;
        // A command's output is no place for this.
        if self.kit.role() == Role::Site {
            info!("renewed the certificate until {until}");
        }
        *last = Some(Instant::now());
        Ok(())
    }
}
