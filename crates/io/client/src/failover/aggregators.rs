//! Keeps an aggregator that lies from holding a site.
//!
//! A site takes the word that ends its work only from a replica. And if no upload of its own has been accepted for a while, it
//! asks a replica whether it is missing a round.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use wardround_protocol::{Cursor, Poll, SiteEvent, SiteEvents};

use super::backoff::jittered;
use super::link::Link;
use super::nodes::{Nodes, ShutOut};

/// How often a site at an aggregator checks that its uploads are being accepted.
const CHECK_EVERY: Duration = Duration::from_secs(300);
/// The time that an honest aggregator may take to pass an invitation on.
const LONGEST_LAG: Duration = Duration::from_secs(60);
/// How long a site stays away. The aggregator may be honest, and the replicas should not keep its load for good.
const STAY_AWAY: Duration = Duration::from_secs(2 * 3600);

impl<L: Link> Nodes<L> {
    /// Like [`Self::site_events`], but an answer that `needs_a_replica` is not taken from an aggregator.
    pub async fn trusted_site_events(
        &self,
        poll: Poll,
        hold: Duration,
        needs_a_replica: impl Fn(&SiteEvents) -> bool,
    ) -> Result<SiteEvents, ShutOut> {
        loop {
            let site_events = self.site_events(poll, hold).await?;
            let node = self.learned().last_polled;
            if !node.is_some_and(|node| self.has_better_than(node) && needs_a_replica(&site_events)) {
                return Ok(site_events);
            }
            self.take_refuge();
        }
    }

    /// Notes that a replica has accepted or parked the site's upload in this round, or has left it out for a mate's sake.
    pub fn note_delivery(&self, round: u64) {
        self.learned().last_delivery = round;
    }

    /// The first answer of any replica to this poll, which is none of the site's long polls.
    pub async fn ask_replicas(&self, poll: Poll) -> Option<SiteEvents> {
        let limit = self.timing.give_up() + Duration::from_millis(poll.hold_ms.into());
        for replica in self.replicas() {
            if let Ok(Ok(site_events)) = timeout(limit, self.ask(replica, &poll, || {})).await {
                return Some(site_events);
            }
        }
        None
    }

    /// Whether this node is an aggregator, and the caller knows a replica.
    pub(super) fn has_better_than(&self, node: usize) -> bool {
        self.addresses.is_aggregator(node) && !self.replicas().is_empty()
    }

    /// Returns once the site has left this node for a replica. Heartbeats could otherwise keep a poll there for ever.
    pub(super) async fn until_fled_from(&self, node: usize) {
        if !self.addresses.is_aggregator(node) {
            std::future::pending().await
        }
        self.until(|picker| picker.refuge().is_some() && picker.current() != node).await;
    }

    pub(super) async fn watch_aggregator(&self) -> ! {
        let mut left_at = Instant::now();
        loop {
            let last_delivery = self.last_delivery();
            sleep(jittered(CHECK_EVERY)).await;
            let is_in_doubt =
                || self.has_better_than(self.current()) && self.last_delivery() == last_delivery;
            if is_in_doubt() && self.misses_news().await && is_in_doubt() {
                warn!(
                    "this site has missed a round or its study's end while it polled an aggregator; moving to a replica"
                );
                self.take_refuge();
                left_at = Instant::now();
            } else if left_at.elapsed() >= STAY_AWAY {
                self.picker.send_if_modified(|picker| picker.end_refuge());
            }
        }
    }

    /// Whether a replica has news on which the site fails to act in the time that it should take.
    async fn misses_news(&self) -> bool {
        let last_poll = self.learned().last_poll;
        if last_poll.resting {
            return false;
        }
        let poll = Poll {
            after: Cursor::default(),
            hold_ms: 0,
            next_key: None,
            wants_charter: false,
            charter_mark: None,
            ..last_poll
        };
        let Some(mut news) = self.ask_replicas(poll).await else { return false };
        // The aggregator may have hidden that the site is online. A study that needs it then invites it during this poll.
        if news.events.is_empty() && !news.finished {
            let hold_ms = self.timing.outage().as_millis() as u32;
            news = self.ask_replicas(Poll { after: news.cursor, hold_ms, ..poll }).await.unwrap_or(news);
        }
        sleep(LONGEST_LAG).await;
        let Some(SiteEvent::Invited(invitation)) = news.events.first() else { return news.finished };
        let has_joined = self.polls.work.borrow().0 >= invitation.round;
        if has_joined {
            sleep(Duration::from_millis(
                invitation.expected_training_ms.saturating_add(invitation.extension_ms),
            ))
            .await;
        }
        self.last_delivery() < invitation.round
    }

    fn take_refuge(&self) {
        if let Some(&replica) = self.replicas().first() {
            self.picker.send_modify(|picker| picker.take_refuge_at(replica));
        }
    }

    /// In the order in which to try them.
    fn replicas(&self) -> Vec<usize> {
        let mut nodes = self.picker().candidates();
        nodes.retain(|&node| !self.addresses.is_aggregator(node));
        nodes
    }

    /// The last round that was noted by [`Self::note_delivery`].
    pub fn last_delivery(&self) -> u64 {
        self.learned().last_delivery
    }
}
