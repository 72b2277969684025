//! What the runner has told one site, for its links and its trainer to act on.

use std::pin::pin;
use std::sync::Arc;

use tokio::sync::watch;
use wardround_identity::{Name, Signed};
use wardround_protocol::Upload;

use super::Host;
use crate::control::{Point, SiteOrder};
use crate::record::{Pending, Request};
use crate::world::{Part, site_name};

pub struct Actor {
    pub(super) host: Arc<Host>,
    pub site: usize,
    pub name: Name,
    pub state: watch::Sender<State>,
}

#[derive(Default)]
pub struct State {
    pub silent: bool,
    /// For the round that the site was last invited to.
    pub part: Part,
    /// The rounds whose uploads the network holds back.
    pub delayed: Vec<u64>,
    /// The round whose upload has been caught by its delay, so that sending it again cannot overtake it.
    pub caught: Option<u64>,
    /// The upload that was offered last.
    pub offered: Option<Signed<Upload>>,
}

impl Actor {
    pub(super) fn new(host: Arc<Host>, site: usize) -> Self {
        Self { host, site, name: site_name(site), state: watch::Sender::default() }
    }

    pub fn obey(&self, order: SiteOrder) {
        self.state.send_modify(|state| match order {
            SiteOrder::Play { part } => state.part = part,
            SiteOrder::Silence(silent) => state.silent = silent,
            SiteOrder::DelayUpload { round } => state.delayed.push(round),
            SiteOrder::DeliverUpload { round } => state.delayed.retain(|delayed| *delayed != round),
            SiteOrder::Start | SiteOrder::Stop => {}
        });
    }

    pub async fn reach(&self, round: u64, point: Point) {
        self.host.ask(self.site, round, point).await;
    }

    pub fn begin(&self, node: u64, request: Request) -> Pending {
        self.host.recorder.begin(&self.name, node, request)
    }

    pub async fn until(&self, holds: impl FnMut(&State) -> bool) {
        let _ = self.state.subscribe().wait_for(holds).await;
    }

    pub async fn audible(&self) {
        self.until(|state| !state.silent).await;
    }

    /// Runs `work`, but not while the site is silent.
    pub async fn aloud<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            self.audible().await;
            tokio::select! {
                biased;
                () = self.until(|state| state.silent) => {}
                done = &mut work => return done,
            }
        }
    }
}
