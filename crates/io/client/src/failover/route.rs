//! Takes one request or transfer from node to node, until it is answered.
//!
//! A request starts at the caller's current node, which for a site is the one that answers its long poll, and moves to the
//! next when that node fails. An upload
//! that leaves a node loses the bytes that the node has received. So it waits for a silent node as long again as it has
//! already spent sending there, which we call its *stake*. Waiting then never costs much more than starting over would.
//! The stake has a limit, because nodes keep a second copy of an upload that takes long.

use std::sync::Arc;
use std::time::Duration;
use std::{iter, mem};

use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::debug;
use wardround_protocol::{Refusal, Timing};

use super::backoff::Backoff;
use super::link::Link;
use super::nodes::{Nodes, Setback, ShutOut};
use crate::Error;

/// The state of one request between its tries.
pub struct Route<'a, L> {
    nodes: &'a Nodes<L>,
    /// Whether the request passes over the aggregators when it moves on.
    needs_a_replica: bool,
    here: Visit,
    /// A node that was left with some of an upload's bytes.
    left_behind: Option<Visit>,
    /// How many nodes have failed since the last progress.
    failures: u32,
    backoff: Backoff,
}

/// How one try ended.
pub enum Outcome<T> {
    Answered(T),
    Refused(Refusal),
    /// The route has backed off, and chosen the next node.
    Again,
}

/// How a transfer tells its route that it is getting somewhere.
#[derive(Clone)]
pub struct Activity(Arc<Mutex<Signs>>);

/// A request's stay at one node, which may take several tries.
struct Visit {
    node: usize,
    activity: Activity,
}

struct Signs {
    /// When anything last moved.
    last: Instant,
    /// The time that it would take to send the same bytes elsewhere.
    at_stake: Duration,
    /// How much longer than usual this try's answer may take.
    expected_delay: Duration,
    /// The highest offset that the transfer has reached at this node.
    furthest: Option<u64>,
    /// Whether the transfer has got further since its last failure. If so, the same node gets another try.
    has_progressed: bool,
}

impl<'a, L: Link> Route<'a, L> {
    pub fn new(nodes: &'a Nodes<L>) -> Self {
        let here = Visit::to(nodes.current());
        Self { nodes, needs_a_replica: false, here, left_behind: None, failures: 0, backoff: nodes.backoff() }
    }

    /// A route that starts at the caller's node, even if that is an aggregator, and goes on only to replicas.
    pub fn then_among_replicas(nodes: &'a Nodes<L>) -> Self {
        Self { needs_a_replica: true, ..Self::new(nodes) }
    }

    /// A route that passes over the aggregators.
    pub fn among_replicas(nodes: &'a Nodes<L>) -> Self {
        let route = Self::then_among_replicas(nodes);
        Self { here: Visit::to(route.first_fit_from(route.here.node)), ..route }
    }

    /// Repeats a small request until it has a verdict.
    pub async fn insist<T, F>(mut self, request: impl Fn(&'a L) -> F) -> Result<Result<T, Refusal>, ShutOut>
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

    /// Makes one try for a site, which lasts for as long as the site's long poll and its probes find the node alive.
    pub async fn attempt<T, F>(
        &mut self,
        request: impl FnOnce(&'a L, Activity) -> F,
    ) -> Result<Outcome<T>, ShutOut>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let Visit { node, activity } = &self.here;
        activity.signs().last = Instant::now();
        activity.expect_delay(Duration::ZERO);
        let result = tokio::select! {
            biased;
            result = request(self.nodes.link(*node), activity.clone()) => result,
            () = self.node_is_gone() => {
                activity.distrust();
                Err(Error::Unavailable("the node went silent".into()))
            }
            // Bytes may go on trickling to or from a sick node for minutes, from the buffers on the way.
            () = self.nodes.until_aside(*node) => {
                activity.distrust();
                Err(Error::Unavailable("the node stepped aside".into()))
            }
            () = activity.stalled_for(self.nodes.timing.give_up() + self.nodes.allowance(), self.nodes.timing) => {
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

    /// Makes one try for a caller that has no long poll, so `request` must have a time limit of its own. After
    /// [`Error::Unavailable`] the route has moved on and backed off. Any other result is a verdict.
    pub(crate) async fn attempt_without_poll<T, F>(
        &mut self,
        request: impl FnOnce(&'a L) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (nodes, node) = (self.nodes, self.here.node);
        // Trouble with a renewal is no reason to stop, since the old certificate may still do.
        let renew = async || match nodes.renewal.renew(nodes.link(node), nodes.timing.silence()).await {
            Err(Error::Unavailable(_)) => Ok(()),
            verdict => verdict,
        };
        if nodes.renewal.is_due() {
            renew().await?;
        }
        let trouble = match request(nodes.link(node)).await {
            Err(Error::Unavailable(trouble)) => trouble,
            Err(expired @ Error::Refused { reason: Refusal::CertificateExpired, .. }) => {
                renew().await?;
                expired.to_string()
            }
            verdict => return verdict,
        };
        nodes.leave(node);
        self.recover(&trouble).await;
        Err(Error::Unavailable(trouble))
    }

    /// Moves to the next node after a refusal that another try may overcome.
    pub async fn try_elsewhere(&mut self) {
        self.here = Visit::to(self.next_node());
        sleep(self.backoff.after_refusal()).await;
    }

    /// Moves on from a node that is full, since the fullest node would otherwise set a round's pace.
    pub fn look_for_room(&mut self) {
        self.here = Visit::to(self.node_after_this());
    }

    /// Moves from an aggregator to a replica, if the route goes on to those and knows one. Returns whether it moved.
    pub fn leave_aggregator(&mut self) -> bool {
        let replica = self.first_fit_from(self.here.node);
        let moves = replica != self.here.node;
        if moves {
            self.here = Visit::to(replica);
        }
        moves
    }

    pub fn is_at_an_aggregator(&self) -> bool {
        self.nodes.addresses.is_aggregator(self.here.node)
    }

    /// The link that the next attempt takes.
    pub fn link(&self) -> &L {
        self.nodes.link(self.here.node)
    }

    pub fn activity(&self) -> &Activity {
        &self.here.activity
    }

    /// Before an upload starts over: turns back, once, to the node that has some of it, if that is worth the wait.
    ///
    /// When other nodes failed too, it was probably the site's own link that was down.
    pub fn turn_back(&mut self) -> bool {
        let is_worth_it =
            |visit: &Visit| self.failures > 1 || visit.activity.at_stake() > self.nodes.allowance();
        let Some(visit) = self.left_behind.take().filter(is_worth_it) else { return false };
        self.here = Visit::to(visit.node);
        true
    }

    async fn recover(&mut self, trouble: &str) {
        debug!("trying again: {trouble}");
        if mem::take(&mut self.here.activity.signs().has_progressed) {
            (self.backoff, self.failures) = (self.nodes.backoff(), 0);
        } else {
            self.move_on();
        }
        sleep(self.backoff.after_trouble()).await;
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
        let first = self.first_fit_from(self.nodes.current());
        if self.here.node != first && self.failures == 0 { first } else { self.node_after_this() }
    }

    fn node_after_this(&self) -> usize {
        let next = self.nodes.picker().after(self.here.node);
        self.first_fit_from(next)
    }

    /// This node if it takes the request, or else the next that does. If none is known to, any may be tried.
    fn first_fit_from(&self, node: usize) -> usize {
        let picker = self.nodes.picker().clone();
        let onward = iter::successors(Some(node), |&node| Some(picker.after(node)));
        let is_fit = |&node: &usize| !self.needs_a_replica || !self.nodes.addresses.is_aggregator(node);
        onward.take(picker.nodes().len() + 1).find(is_fit).unwrap_or(node)
    }

    /// Returns once the request's node should be taken for dead. That is never so while it answers the long poll, or
    /// while bytes move. Otherwise the node is probed, and probed again for as long as it answers.
    async fn node_is_gone(&self) {
        let (Visit { node, activity }, timing) = (&self.here, self.nodes.timing);
        let was_polled = self.nodes.current() == *node;
        loop {
            self.nodes.until(|picker| picker.current() != *node).await;
            activity.quiet_for(timing.prompt_answer(), timing).await;
            // The failed poll was probe enough, if starting over is quicker than another probe of a frozen node.
            let poll_has_just_failed = was_polled && !self.nodes.learned().failed_back;
            if poll_has_just_failed && activity.at_stake() < timing.suspicion() {
                return;
            }
            let last = activity.signs().last;
            if self.nodes.is_alive(*node).await {
                sleep(self.nodes.allowance()).await;
            } else if activity.signs().last == last {
                return;
            }
        }
    }
}

impl Visit {
    fn to(node: usize) -> Self {
        let signs = Signs {
            last: Instant::now(),
            at_stake: Duration::ZERO,
            expected_delay: Duration::ZERO,
            furthest: None,
            has_progressed: false,
        };
        Self { node, activity: Activity(Arc::new(Mutex::new(signs))) }
    }
}

impl Activity {
    /// The transfer is safely past this offset.
    pub fn reached(&self, offset: u64) {
        let mut signs = self.signs();
        signs.last = Instant::now();
        if Some(offset) > signs.furthest {
            (signs.furthest, signs.has_progressed) = (Some(offset), true);
        }
    }

    /// A piece has gone to a node that alone will have it.
    pub fn sent(&self) {
        let mut signs = self.signs();
        let took = mem::replace(&mut signs.last, Instant::now()).elapsed();
        signs.at_stake += took;
    }

    /// The node has this much work to do before it can answer. A node that fails is left as soon as ever.
    pub fn expect_delay(&self, delay: Duration) {
        self.signs().expected_delay = delay;
    }

    /// The next try should be at another node, whatever progress this one made.
    pub fn distrust(&self) {
        self.signs().has_progressed = false;
    }

    fn at_stake(&self) -> Duration {
        self.signs().at_stake
    }

    /// Waits until nothing has moved for `least`, and for as long again as is at stake.
    async fn quiet_for(&self, least: Duration, timing: Timing) {
        let deadline = || {
            let signs = self.signs();
            signs.last + least + signs.at_stake.min(timing.outage())
        };
        while Instant::now() < deadline() {
            sleep_until(deadline()).await;
        }
    }

    /// The same, and for the expected delay too.
    async fn stalled_for(&self, least: Duration, timing: Timing) {
        self.quiet_for(least, timing).await;
        let delay = self.signs().expected_delay;
        self.quiet_for(least + delay, timing).await;
    }

    fn signs(&self) -> MutexGuard<'_, Signs> {
        self.0.lock()
    }
}
