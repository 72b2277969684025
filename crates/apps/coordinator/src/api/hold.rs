//! How long a node holds a long poll that has no news, and the heartbeats that it sends meanwhile.
//!
//! A site asks for a sign of life within a short time, so that it soon notices a frozen node. If that sign were always
//! an empty answer, thousands of sites would send thousands of polls a second. So a node with many sites holds each
//! poll for several such intervals, and sends one byte at the end of each. News still goes out at once.
//!
//! The price is that a site which goes silent counts as online until its poll ends. That matters most in a small study,
//! where each site is worth waiting for. A node with few sites therefore sends no heartbeats.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::sleep;
use wardround_identity::codec;
use wardround_protocol::{Poll, SiteEvents};

use super::failure::{Failure, Reply};
use crate::log::Log;

/// No poll is held for longer, whatever its site asks for.
const LONGEST_HOLD: Duration = Duration::from_secs(30);
/// The most polls a second that a node means to answer with no news.
const IDLE_POLLS_PER_S: u32 = 400;

/// The hold of one poll.
#[derive(Clone, Copy)]
pub struct Hold {
    /// How soon the site wants each sign of life.
    interval: Duration,
    heartbeats: u32,
}

/// A reply that is under way. Its body is a `None` for each heartbeat, and then `Some` of the site events.
struct Pieces {
    log: Arc<Log>,
    left: Hold,
    answer: BoxFuture<'static, Reply<SiteEvents>>,
}

impl Hold {
    pub fn new(poll: Poll, sites_polling_here: u32) -> Self {
        let interval = Duration::from_millis(poll.hold_ms.into()).min(LONGEST_HOLD);
        let wanted = (Duration::from_secs(1) * sites_polling_here / IDLE_POLLS_PER_S).min(LONGEST_HOLD);
        let intervals = wanted.as_millis().checked_div(interval.as_millis()).unwrap_or(0);
        Self { interval, heartbeats: (intervals as u32).saturating_sub(1) }
    }

    /// Waits until the poll must be answered, news or not.
    pub async fn wait(self, log: &Log) -> Reply<()> {
        pause_in_touch(log, self.interval * (self.heartbeats + 1)).await
    }

    /// The time until which the site would wait, if the answer that is sent now were lost.
    pub fn awaited_until(self, began: Instant) -> Instant {
        (began + self.interval * (self.heartbeats + 1)).min(Instant::now() + self.interval)
    }

    /// Sends heartbeats until the `answer` is ready, and then the answer.
    ///
    /// A failure after the first heartbeat can only break the reply off. The site then polls again, and is told why.
    pub async fn respond(
        self,
        log: Arc<Log>,
        answer: impl Future<Output = Reply<SiteEvents>> + Send + 'static,
    ) -> Reply<Body> {
        let (first, rest) = Pieces { log, left: self, answer: answer.boxed() }.next().await?;
        if rest.is_none() {
            return Ok(first.into());
        }
        let rest = stream::unfold(rest, async |rest| rest?.next().await.ok());
        Ok(Body::from_stream(stream::iter([first]).chain(rest).map(std::io::Result::Ok)))
    }
}

impl Pieces {
    /// The next piece of the body, and the rest of the reply if that piece is a heartbeat.
    async fn next(mut self) -> Reply<(Vec<u8>, Option<Self>)> {
        let site_events = tokio::select! {
            biased;
            answer = &mut self.answer => Some(answer?),
            paused = pause_in_touch(&self.log, self.left.interval), if self.left.heartbeats > 0 => {
                self.left.heartbeats -= 1;
                paused.map(|()| None)?
            }
        };
        Ok((codec::encode(&site_events), site_events.is_none().then_some(self)))
    }
}

/// Sleeps, and then fails unless this node is in touch with a leader. A node that is not would miss any news, so it
/// must not keep its sites by telling them that there is none.
async fn pause_in_touch(log: &Log, pause: Duration) -> Reply<()> {
    sleep(pause).await;
    log.is_in_touch_within(log.timing.hold_during_election()).await.then_some(()).ok_or_else(Failure::cut_off)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heartbeats(hold_ms: u32, sites: u32) -> u32 {
        Hold::new(Poll { hold_ms, ..Poll::default() }, sites).heartbeats
    }

    #[test]
    fn only_a_node_with_many_sites_and_short_holds_sends_heartbeats() {
        assert_eq!(heartbeats(400, 300), 0);
        assert_eq!(heartbeats(400, 1600), 9);
        assert_eq!(heartbeats(20_000, 4000), 0);
    }

    #[test]
    fn a_probe_is_answered_at_once_and_no_hold_exceeds_the_longest() {
        assert_eq!(heartbeats(0, 4000), 0);
        assert_eq!(heartbeats(1000, 1_000_000), 29);
    }
}
