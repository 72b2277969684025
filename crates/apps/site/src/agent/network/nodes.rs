//! Finds a working node. The long poll is the failure detector, and other requests follow it.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};
use wardround_client::Error;
use wardround_identity::Kit;
use wardround_protocol::{News, Poll, Refusal};

use super::addresses::Addresses;
use super::pace::{Backoff, Slack, jittered};
use super::renewal::Renewal;
use super::silence::Silence;
use crate::agent::{Link, Stopped};

pub struct Nodes<L> {
    addresses: Addresses<L>,
    polled: watch::Sender<usize>,
    /// As the last news named it.
    lineup_revision: watch::Sender<u64>,
    learned: Mutex<Learned>,
    longest_hold: Duration,
    pub renewal: Renewal,
}

/// What a failed request calls for, unless it is the end for this site.
pub enum Setback {
    /// No verdict. Another node may do better.
    Trouble(String),
    /// The site's credential was at fault, and may not be any more.
    Again,
    /// A verdict on the request itself.
    Refused(Refusal),
}

struct Learned {
    silence: Silence,
    slack: Slack,
    /// Says how far the site has heard.
    last_poll: Poll,
    /// The poll last moved because its home node was back, and not because anything failed.
    went_home: bool,
}

const LEAST_BETWEEN_LINEUPS: Duration = Duration::from_millis(250);
const HOMESICK: Duration = Duration::from_secs(10);
/// Ten minutes by default. Connections are dropped after one idle hold, so each greeting makes a new handshake.
const HOLDS_BETWEEN_GREETINGS: u32 = 30;
const GREETING_PATIENCE: Duration = Duration::from_secs(30);
/// An election is over sooner, and is not worth a hospital's attention.
const WORTH_A_WARNING: Duration = Duration::from_secs(10);

impl<L: Link> Nodes<L> {
    pub fn new(kit: Kit, links: Vec<L>, longest_hold: Duration) -> Result<Self, Stopped> {
        if links.is_empty() {
            return Err(Stopped::NoNodes);
        }
        links.iter().for_each(|link| link.limit_idleness(longest_hold));
        let addresses = Addresses::new(kit.clone(), links);
        Ok(Self {
            polled: watch::Sender::new(addresses.home()),
            addresses,
            lineup_revision: watch::Sender::default(),
            learned: Mutex::new(Learned {
                silence: Silence::new(longest_hold),
                slack: Slack::default(),
                last_poll: Poll::default(),
                went_home: false,
            }),
            longest_hold,
            renewal: Renewal::new(kit),
        })
    }

    /// Polls until some node answers.
    pub async fn news(&self, poll: Poll, hold: Duration) -> Result<News, Stopped> {
        self.learned().last_poll = poll;
        let (mut backoff, mut outage) = (Backoff::default(), Outage::default());
        loop {
            let (node, hold, began) = (self.polled(), self.learned().silence.hold(hold), Instant::now());
            let error = match self.poll(node, poll, hold).await {
                Ok(news) => {
                    outage.end();
                    self.lineup_revision.send_replace(news.lineup_revision);
                    self.note_answer();
                    return Ok(news);
                }
                Err(error) => error,
            };
            match self.judge(node, error, &mut backoff).await? {
                Setback::Again => {}
                Setback::Refused(reason) => {
                    outage.note(&reason.to_string());
                    self.leave(node);
                    backoff.wait_after_refusal().await;
                }
                Setback::Trouble(trouble) => {
                    outage.note(&trouble);
                    self.learned().silence.failed(hold, began.elapsed());
                    self.leave(node);
                    backoff.wait().await;
                }
            }
        }
    }

    /// Returns to the home node once it answers again. Otherwise each failure would leave the load more uneven.
    pub async fn keep_going_home(&self) -> ! {
        let mut ranking = self.addresses.ranking();
        loop {
            let home = ranking.borrow_and_update()[0];
            tokio::select! {
                () = self.until_away_from(home) => sleep(jittered(HOMESICK)).await,
                _ = ranking.changed() => continue,
            }
            if self.is_alive(home).await {
                self.learned().went_home = true;
                self.polled.send_replace(home);
            }
        }
    }

    /// Asks who the nodes are, when the news says that they have changed or the site has to leave one. Even a node that
    /// was removed answers that.
    pub async fn keep_learning(&self) -> ! {
        if self.addresses.are_pinned() {
            std::future::pending().await
        }
        let (mut polled, mut revision) = (self.polled.subscribe(), self.lineup_revision.subscribe());
        loop {
            tokio::select! {
                _ = polled.changed() => {}
                () = async { _ = revision.wait_for(|&named| named > self.addresses.revision()).await } => {}
            }
            let (first, ranking) = (*polled.borrow_and_update(), self.addresses.ranking().borrow().clone());
            for node in [first].into_iter().chain(ranking.into_iter().filter(|&node| node != first)) {
                if let Ok(Some(lineup)) = timeout(self.slack(), self.link(node).lineup()).await {
                    self.addresses.learn(lineup).await;
                    break;
                }
            }
            sleep(LEAST_BETWEEN_LINEUPS).await;
        }
    }

    /// Connects to every other node now and then, since the handshake tells the kit of a new cluster key. A stolen node
    /// could otherwise keep the site to itself for ever, just by answering its polls.
    pub async fn keep_greeting(&self) -> ! {
        loop {
            sleep(jittered(self.longest_hold * HOLDS_BETWEEN_GREETINGS)).await;
            let others = self.addresses.links().enumerate().filter(|(node, _)| *node != self.polled());
            join_all(others.map(|(_, link)| timeout(GREETING_PATIENCE, link.lineup()))).await;
        }
    }

    /// Deals with refusals of the site itself, which any request may meet.
    pub async fn judge(&self, node: usize, error: Error, backoff: &mut Backoff) -> Result<Setback, Stopped> {
        match error {
            Error::Unavailable(trouble) | Error::Rejected(trouble) => Ok(Setback::Trouble(trouble)),
            Error::Refused { reason: Refusal::CertificateExpired, .. } => {
                self.mend_expiry(node, backoff).await
            }
            Error::Refused { reason: reason @ (Refusal::NotEnrolled | Refusal::Convicted), .. } => {
                warn!("{reason}");
                backoff.wait_after_refusal().await;
                Ok(Setback::Again)
            }
            Error::Refused { reason, .. } => Stopped::unless_welcome(reason).map(Setback::Refused),
        }
    }

    pub async fn is_alive(&self, node: usize) -> bool {
        let poll = Poll { hold_ms: 0, ..self.learned().last_poll };
        let answer = timeout(self.slack(), self.link(node).poll(&poll)).await;
        matches!(answer, Ok(Ok(_) | Err(Error::Refused { .. })))
    }

    pub async fn until_away_from(&self, node: usize) {
        // The sender lives in `self`, so this cannot fail.
        let _ = self.polled.subscribe().wait_for(|&polled| polled != node).await;
    }

    pub fn link(&self, node: usize) -> &L {
        self.addresses.link(node)
    }

    pub fn polled(&self) -> usize {
        *self.polled.borrow()
    }

    pub fn went_home(&self) -> bool {
        self.learned().went_home
    }

    pub fn after(&self, node: usize) -> usize {
        self.addresses.after(node)
    }

    pub fn slack(&self) -> Duration {
        self.learned().slack.get()
    }

    async fn poll(&self, node: usize, poll: Poll, hold: Duration) -> Result<News, Error> {
        let poll = Poll { hold_ms: hold.as_millis().try_into().unwrap_or(u32::MAX), ..poll };
        let (began, limit) = (Instant::now(), hold + self.slack().max(hold / 4));
        let Ok(answer) = timeout(limit, self.link(node).poll(&poll)).await else {
            self.learned().slack.missed();
            return Err(Error::Unavailable(format!("a node was silent for {limit:.1?}")));
        };
        let news = answer?;
        self.learned().slack.answered(began.elapsed().saturating_sub(hold));
        // A node that keeps answering at once, with nothing new, must not make the site spin.
        let is_summoned = news.docket.as_ref().is_some_and(|new| new.digest != poll.docket);
        if news.cursor <= poll.after && !news.finished && !is_summoned && began.elapsed() < hold / 10 {
            sleep(hold / 10).await;
        }
        Ok(news)
    }

    fn note_answer(&self) {
        let silence = &mut self.learned().silence;
        let before = silence.limit();
        silence.answered();
        if silence.limit() != before {
            self.addresses.links().for_each(|link| link.limit_idleness(silence.limit()));
        }
    }

    fn leave(&self, node: usize) {
        self.polled.send_modify(|polled| {
            if *polled == node {
                self.learned().went_home = false;
                *polled = self.after(node);
            }
        });
    }

    fn learned(&self) -> MutexGuard<'_, Learned> {
        self.learned.lock()
    }
}

/// Tells the hospital about a lasting outage, once.
#[derive(Default)]
struct Outage {
    since: Option<Instant>,
    reported: bool,
}

impl Outage {
    fn note(&mut self, trouble: &str) {
        debug!("trying the next node: {trouble}");
        if self.since.get_or_insert_with(Instant::now).elapsed() >= WORTH_A_WARNING && !self.reported {
            warn!("no node of the coordinator answers ({trouble}); the site keeps trying");
            self.reported = true;
        }
    }

    fn end(self) {
        if self.reported {
            info!("the coordinator answers again");
        }
    }
}
