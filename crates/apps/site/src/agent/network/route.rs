//! The way of one request or transfer from node to node, until it is answered.
//!
//! Leaving a node forfeits the bytes that it has staged. So a transfer waits for a silent node as long again as it
//! has already spent on it, and then asks once more: waiting never costs much more than starting over would have.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep_until};
use tracing::debug;
use wardround_client::Error;
use wardround_protocol::Refusal;

use super::nodes::{Nodes, Setback};
use super::pace::Backoff;
use crate::agent::{Link, Stopped};

pub struct Route<'a, L> {
    nodes: &'a Nodes<L>,
    here: Visit,
    /// A node that was left with some of an upload's bytes.
    left_behind: Option<Visit>,
    /// Nodes that failed since the last progress.
    failures: u32,
    backoff: Backoff,
}

pub enum Outcome<T> {
    Answered(T),
    Refused(Refusal),
    /// The route has backed off, and chosen the next node.
    Again,
}

/// How a transfer tells its route that it is getting somewhere.
#[derive(Clone)]
pub struct Activity(Arc<Mutex<Signs>>);

struct Visit {
    node: usize,
    activity: Activity,
}

struct Signs {
    last: Instant,
    /// The time that it would take to send the same bytes elsewhere.
    at_stake: Duration,
    furthest: Option<u64>,
    /// Broken connections to forgive this node before any further progress.
    credit: u8,
}

/// Enough to tell a transfer that has stalled from one that is between two pieces.
const QUIET: Duration = Duration::from_millis(500);
/// A connection can die unnoticed while its node answers on others.
const STALL: Duration = Duration::from_secs(30);
/// Below this, starting over is cheaper than asking whether the node is still there.
const SMALL_STAKE: Duration = Duration::from_millis(100);
const FULL_CREDIT: u8 = 2;

impl<'a, L: Link> Route<'a, L> {
    pub fn new(nodes: &'a Nodes<L>) -> Self {
        let here = Visit::to(nodes.polled());
        Self { nodes, here, left_behind: None, failures: 0, backoff: Backoff::default() }
    }

    /// Repeats a small request until it has a verdict.
    pub async fn insist<T, F>(mut self, request: impl Fn(&'a L) -> F) -> Result<Result<T, Refusal>, Stopped>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            match self.attempt(|link, _| request(link)).await? {
                Outcome::Answered(answer) => return Ok(Ok(answer)),
                // That is a verdict on the link, and none on the request.
                Outcome::Refused(Refusal::TooSlow) | Outcome::Again => {}
                Outcome::Refused(reason) => return Ok(Err(reason)),
            }
        }
    }

    pub async fn attempt<T, F>(
        &mut self,
        request: impl FnOnce(&'a L, Activity) -> F,
    ) -> Result<Outcome<T>, Stopped>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let Visit { node, activity } = &self.here;
        activity.signs().last = Instant::now();
        let result = tokio::select! {
            biased;
            result = request(self.nodes.link(*node), activity.clone()) => result,
            () = self.node_is_gone() => {
                activity.distrust();
                Err(Error::Unavailable("the node went silent".into()))
            }
            () = activity.quiet_for(STALL + self.nodes.slack()) => {
                Err(Error::Unavailable("the connection stalled".into()))
            }
        };
        let setback = match result {
            Ok(answer) => return Ok(Outcome::Answered(answer)),
            Err(error) => self.nodes.judge(*node, error, &mut self.backoff).await?,
        };
        match setback {
            Setback::Refused(reason) => return Ok(Outcome::Refused(reason)),
            Setback::Trouble(trouble) => self.recover(&trouble).await,
            Setback::Again => {}
        }
        Ok(Outcome::Again)
    }

    /// For a refusal that another try may overcome.
    pub async fn try_elsewhere(&mut self) {
        self.here = Visit::to(self.next_node());
        self.backoff.wait_after_refusal().await;
    }

    /// For a node that is full. Sites fall unevenly on nodes of uneven speed, and the fullest would set a round's pace.
    pub fn look_for_room(&mut self) {
        self.here = Visit::to(self.nodes.after(self.here.node));
    }

    pub fn activity(&self) -> &Activity {
        &self.here.activity
    }

    /// Before an upload starts over: turns back, once, to the node that has some of it, if that is worth the wait.
    ///
    /// When other nodes failed too, it was probably the site's own link that was down.
    pub fn turn_back(&mut self) -> bool {
        let is_worth_it = |visit: &Visit| self.failures > 1 || visit.activity.at_stake() > self.nodes.slack();
        let Some(visit) = self.left_behind.take().filter(is_worth_it) else { return false };
        self.here = Visit::to(visit.node);
        true
    }

    async fn recover(&mut self, trouble: &str) {
        debug!("trying again: {trouble}");
        match self.here.activity.spend_credit() {
            FULL_CREDIT => (self.backoff, self.failures) = (Backoff::default(), 0),
            0 => self.move_on(),
            _ => {}
        }
        self.backoff.wait().await;
    }

    fn move_on(&mut self) {
        let next = Visit::to(self.next_node());
        let left = mem::replace(&mut self.here, next);
        if left.activity.signs().furthest.is_some() {
            (self.left_behind, self.failures) = (Some(left), 0);
        }
        self.failures = self.failures.saturating_add(1);
    }

    /// The node that answers polls comes first, but a request that fails there too goes round them all.
    fn next_node(&self) -> usize {
        let (here, polled) = (self.here.node, self.nodes.polled());
        if here != polled && self.failures == 0 { polled } else { self.nodes.after(here) }
    }

    /// While a node answers the long poll, requests to it are left to take their time.
    async fn node_is_gone(&self) {
        let Visit { node, activity } = &self.here;
        let was_polled = self.nodes.polled() == *node;
        loop {
            self.nodes.until_away_from(*node).await;
            activity.quiet_for(QUIET).await;
            let poll_has_just_failed = was_polled && !self.nodes.went_home();
            if poll_has_just_failed && activity.at_stake() < SMALL_STAKE {
                return;
            }
            let last = activity.signs().last;
            if self.nodes.is_alive(*node).await {
                tokio::time::sleep(self.nodes.slack()).await;
            } else if activity.signs().last == last {
                return;
            }
        }
    }
}

impl Visit {
    fn to(node: usize) -> Self {
        let signs = Signs { last: Instant::now(), at_stake: Duration::ZERO, furthest: None, credit: 0 };
        Self { node, activity: Activity(Arc::new(Mutex::new(signs))) }
    }
}

impl Activity {
    /// The transfer is safely past this offset.
    pub fn reached(&self, offset: u64) {
        let mut signs = self.signs();
        signs.last = Instant::now();
        if Some(offset) > signs.furthest {
            (signs.furthest, signs.credit) = (Some(offset), FULL_CREDIT);
        }
    }

    /// A piece has gone to a node that alone will have it.
    pub fn sent(&self) {
        let mut signs = self.signs();
        let took = mem::replace(&mut signs.last, Instant::now()).elapsed();
        signs.at_stake += took;
    }

    /// The next try should be at another node, whatever progress this one made.
    pub fn distrust(&self) {
        self.signs().credit = 0;
    }

    /// Returns the credit as it was.
    fn spend_credit(&self) -> u8 {
        let mut signs = self.signs();
        let credit = signs.credit;
        signs.credit = credit.saturating_sub(1);
        credit
    }

    fn at_stake(&self) -> Duration {
        self.signs().at_stake
    }

    /// Waits until nothing has moved for `least`, and for as long again as is at stake.
    async fn quiet_for(&self, least: Duration) {
        let deadline = || {
            let signs = self.signs();
            signs.last + least + signs.at_stake
        };
        while Instant::now() < deadline() {
            sleep_until(deadline()).await;
        }
    }

    fn signs(&self) -> MutexGuard<'_, Signs> {
        self.0.lock()
    }
}
