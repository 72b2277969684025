//! The dashboard: a page served on loopback by a process that reads the cluster as any other member does.
//!
//! A browser has no kit, and does not trust the nodes' certificates. So it talks only to this process, which outlives
//! any node and can only read. `look` and `history` gather, `verdict` judges, and the files in `page/` only draw.

mod history;
mod look;
mod runbook;
mod search;
mod server;
mod sign_in;
mod sites;
mod thinned;
mod verdict;
mod view;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::time::sleep;
use wardround_client::{Client, Error};
use wardround_identity::{Kit, Membership};
use wardround_protocol::{AuditQuery, Timing};

use crate::history::Histories;
use crate::look::Look;
use crate::sign_in::SignIn;

/// Serves until the cluster refuses the kit, and returns that refusal.
///
/// `announce` is given a sign-in token at the start, and a fresh one whenever the last has been used.
pub async fn run(kit: &Kit, listener: TcpListener, announce: impl Fn(&str) + Send + Sync + 'static) -> Error {
    let dashboard = Arc::new(Dashboard {
        // The wait is short, since a page that says "no answer" is better than one that seems to be current.
        client: Client::new(kit).with_timeout(Timing::of(kit).delayed_answer()),
        member: kit.membership().body,
        sign_in: SignIn::new(Box::new(announce)),
        latest: Mutex::default(),
        chosen: Mutex::default(),
        history: Mutex::default(),
    });
    let serving = async { wardround_net::serve_plain(listener, server::router(dashboard.clone())).await };
    let Err(refusal) = tokio::select! {
        ended = dashboard.keep_looking() => ended,
        ended = dashboard.follow_audit_log() => ended,
        ended = serving => ended,
    };
    refusal
}

struct Dashboard {
    client: Client,
    member: Membership,
    sign_in: SignIn,
    latest: Mutex<Latest>,
    /// The last look at each study that a page has chosen. These are taken only while a page asks.
    chosen: Mutex<BTreeMap<String, Arc<Look>>>,
    history: Mutex<Histories>,
}

#[derive(Clone, Default)]
struct Latest {
    /// The last that succeeded.
    look: Option<Arc<Look>>,
    /// Why none has since.
    trouble: Option<String>,
}

impl Dashboard {
    async fn keep_looking(&self) -> Result<Infallible, Error> {
        loop {
            let before = self.latest.lock().look.clone();
            match Look::take(&self.client, before.as_deref()).await {
                Ok(look) => *self.latest.lock() = Latest { look: Some(look.into()), trouble: None },
                Err(refusal @ Error::Refused { .. }) => return Err(refusal),
                Err(trouble) => self.latest.lock().trouble = Some(trouble.to_string()),
            }
            sleep(self.client.timing().prompt_answer()).await;
        }
    }

    /// The latest look at the chosen study, and never one at another.
    async fn latest_of(&self, study: Option<&str>) -> Latest {
        let latest = self.latest.lock().clone();
        let (Some(study), Some(look)) = (study, &latest.look) else { return latest };
        let Some(status) = look.status_of(study) else { return Latest { look: None, ..latest } };
        if look.status.study == status.study {
            return latest;
        }
        if let Some(look) = look.at(status, &self.client).await {
            self.chosen.lock().insert(study.into(), look.into());
        }
        Latest { look: self.chosen.lock().get(study).cloned(), ..latest }
    }

    async fn follow_audit_log(&self) -> Result<Infallible, Error> {
        loop {
            if let Err(refusal @ Error::Refused { .. }) = self.catch_up().await {
                return Err(refusal);
            }
            sleep(self.client.timing().prompt_answer()).await;
        }
    }

    /// Reads the new lines. If the last one that was read is gone, as after a restore, it reads the whole log afresh.
    async fn catch_up(&self) -> Result<(), Error> {
        if !self.read_on(&self.history).await? {
            let afresh = Mutex::default();
            self.read_on(&afresh).await?;
            *self.history.lock() = afresh.into_inner();
        }
        Ok(())
    }

    /// Returns false, and reads nothing, unless the log still has the last line that `history` has read.
    async fn read_on(&self, history: &Mutex<Histories>) -> Result<bool, Error> {
        let lines_read = history.lock().lines_read;
        let mut is_same_log = lines_read == 0;
        let visit = |line: &[u8]| {
            let mut history = history.lock();
            if is_same_log {
                history.read(line);
            } else if history.ends_with(line) {
                is_same_log = true;
            } else {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        };
        let query = AuditQuery { from: lines_read.saturating_sub(1), unsigned: true };
        _ = self.client.each_audit_line(query, visit).await?;
        Ok(is_same_log)
    }
}
