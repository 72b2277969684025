//! Keeps the site's short-lived certificate fresh.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info};
use wardround_client::Error;
use wardround_identity::{Kit, Time};
use wardround_net::blocking;

use super::nodes::{Nodes, Setback};
use super::pace::Backoff;
use crate::agent::{Link, Stopped};

pub struct Renewal {
    kit: Kit,
    /// Held during a renewal, so that requests which are refused together renew once.
    last: Mutex<Option<Instant>>,
}

/// The wall clock may jump while a timer runs, so long waits are taken in pieces.
const LOOK_AGAIN: Duration = Duration::from_secs(60);
/// Even if the site's clock is so far ahead that every certificate seems due.
const LEAST_GAP: Duration = Duration::from_millis(250);

impl Renewal {
    pub fn new(kit: Kit) -> Self {
        Self { kit, last: Mutex::new(None) }
    }

    fn until_half_life(&self) -> Duration {
        let certificate = self.kit.certificate();
        (certificate.issued_at() + certificate.lifetime() / 2).since(Time::now())
    }
}

impl<L: Link> Nodes<L> {
    /// Renews at half-life. Returns only if the site is shut out.
    pub async fn keep_renewing(&self) -> Stopped {
        let (kit, mut backoff) = (&self.renewal.kit, Backoff::default());
        loop {
            if !kit.renewal_due(Time::now()) {
                backoff = Backoff::default();
                sleep(self.renewal.until_half_life().clamp(LEAST_GAP, LOOK_AGAIN)).await;
                continue;
            }
            match self.renew(self.polled()).await {
                Err(stopped) => return stopped,
                Ok(Setback::Again) if !kit.renewal_due(Time::now()) => {}
                Ok(Setback::Trouble(trouble)) => {
                    debug!("the certificate is not renewed yet: {trouble}");
                    backoff.wait().await;
                }
                Ok(_) => backoff.wait_after_refusal().await,
            }
        }
    }

    /// Renews at a node that has just called the certificate expired.
    pub async fn mend_expiry(&self, node: usize, backoff: &mut Backoff) -> Result<Setback, Stopped> {
        match self.renew(node).await? {
            Setback::Trouble(trouble) => return Ok(Setback::Trouble(trouble)),
            Setback::Refused(_) => backoff.wait_after_refusal().await,
            Setback::Again => backoff.wait().await,
        }
        Ok(Setback::Again)
    }

    /// One attempt. [`Setback::Again`] means that the certificate is fresh.
    async fn renew(&self, node: usize) -> Result<Setback, Stopped> {
        let mut last = self.renewal.last.lock().await;
        if last.is_some_and(|last| last.elapsed() < LEAST_GAP) {
            return Ok(Setback::Again);
        }
        let certificate = match timeout(2 * self.slack(), self.link(node).renew()).await {
            Ok(Ok(certificate)) => certificate,
            Ok(Err(Error::Refused { reason, .. })) => {
                return Stopped::unless_welcome(reason).map(Setback::Refused);
            }
            Ok(Err(trouble)) => return Ok(Setback::Trouble(trouble.to_string())),
            Err(silence) => return Ok(Setback::Trouble(silence.to_string())),
        };
        let (kit, until) = (self.renewal.kit.clone(), certificate.not_after());
        if let Err(unfit) = blocking(move || kit.renewed(certificate)).await {
            return Ok(Setback::Trouble(unfit.to_string()));
        }
        info!("renewed the certificate until {until}");
        *last = Some(Instant::now());
        Ok(Setback::Again)
    }
}
