//! The cluster as one thing, for readers and operators.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};
use wardround_identity::{Digest, FoundingTicket, Kit, Name, Signed};

use crate::failover::{Nodes, Route};
use crate::{Error, Node};
use wardround_model::Stored;
use wardround_protocol::code::Code;
use wardround_protocol::{
    Charter, ClusterStatus, ListedVersion, ModelQuery, NewStudy, Operation, Settings, SiteStatus, Status,
    Timing, Version,
};

/// Makes the requests of readers and operators through [the failover client](crate::failover), and never reads a version
/// older than one that it has seen.
pub struct Client {
    /// `None` if the kit lists no nodes.
    nodes: Option<Nodes<Node>>,
    timing: Timing,
    timeout: Duration,
    /// The highest version seen of each study.
    seen: Mutex<BTreeMap<Name, u64>>,
    next_look_at_the_cluster: Mutex<Instant>,
    ticket: Mutex<Option<FoundingTicket>>,
}

impl Client {
    pub fn new(kit: &Kit) -> Self {
        Self {
            nodes: Nodes::new(kit, Node::all(kit)),
            timing: Timing::of(kit),
            timeout: Timing::of(kit).give_up(),
            seen: Mutex::default(),
            next_look_at_the_cluster: Mutex::new(Instant::now()),
            ticket: Mutex::default(),
        }
    }

    /// How long to go on trying while no node answers. The default is [`Timing::give_up`], which is usually 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Has it ask about this study. Otherwise a node chooses, as [`wardround_protocol::StudyQuery`] describes.
    pub fn about(self, study: &Name) -> Self {
        Self { nodes: self.nodes.map(|nodes| nodes.map_links(|node| node.about(study.clone()))), ..self }
    }

    /// Has it [found](Self::found) the cluster if none answers, and destroy the ticket once one does.
    pub fn with_ticket(self, ticket: Option<FoundingTicket>) -> Self {
        Self { ticket: Mutex::new(ticket), ..self }
    }

    /// Carries over what an earlier client [saw](Self::seen).
    pub fn having_seen(self, seen: BTreeMap<Name, u64>) -> Self {
        Self { seen: Mutex::new(seen), ..self }
    }

    /// Has it take only answers that are current, which needs a majority of the replicas. That is for a caller that
    /// cannot remember what it has seen.
    pub fn through_a_majority(self) -> Self {
        Self { nodes: self.nodes.map(|nodes| nodes.map_links(Node::through_a_majority)), ..self }
    }

    /// The highest version that it has seen of each study.
    pub fn seen(&self) -> BTreeMap<Name, u64> {
        self.seen.lock().clone()
    }

    pub fn timing(&self) -> Timing {
        self.timing
    }

    /// The cluster's nodes, as far as this client knows.
    pub fn nodes(&self) -> Vec<&Node> {
        self.nodes.as_ref().map_or_else(Vec::new, Nodes::links)
    }

    /// Has later requests try this node first, and returns it. Behind a load balancer there is only one to return.
    pub fn prefer(&self, id: u64) -> Option<&Node> {
        Some(self.nodes.as_ref()?.prefer(|node| node.id() == id))
    }

    /// The status from the node that knows best. Later requests try that node first.
    pub async fn status(&self) -> Result<Status, Error> {
        self.retry(self.silence(), |_| self.best_status()).await
    }

    /// The status of each study that this kit belongs to, from the node that knows best.
    pub async fn studies(&self) -> Result<Vec<Status>, Error> {
        self.status().await?;
        self.retry(self.silence(), |node| async move {
            let studies = node.studies().await?;
            self.check_that_it_is_current(node, &studies)?;
            studies.iter().for_each(|status| self.note_seen(status));
            Ok(studies)
        })
        .await
    }

    /// Every version of the study, oldest first.
    pub async fn versions(&self) -> Result<Vec<ListedVersion>, Error> {
        let newest = self.status().await?.version;
        self.retry(self.silence(), |node| async move {
            let mut versions = node.versions().await?;
            // This kit has a record of having seen only those up to `newest`.
            versions.retain(|listed| listed.version <= newest);
            let is_complete = versions.last().is_some_and(|last| last.version == newest);
            is_complete.then_some(versions).ok_or_else(|| node.unavailable("it has not caught up yet"))
        })
        .await
    }

    /// The entry in that list of a version that is known to be saved.
    pub async fn listed_version(&self, number: u64) -> Result<ListedVersion, Error> {
        self.retry(self.silence(), |node| async move {
            node.listed_version(number).await?.ok_or_else(|| node.unavailable("it has not caught up yet"))
        })
        .await
    }

    /// The version with this number, or without one the newest.
    pub async fn version(&self, number: Option<u64>) -> Result<Version, Error> {
        let status = self.status().await?;
        let number = number.unwrap_or(status.version);
        if status.study.is_none() {
            return Err(Error::Rejected("no study has been started, so there is no model yet".into()));
        }
        if number > status.version {
            let newest = status.version;
            return Err(Error::Rejected(format!(
                "version {number} is not saved yet; the newest is {newest}"
            )));
        }
        self.retry(self.silence(), |node| async move {
            node.version(Some(number)).await?.ok_or_else(|| node.unavailable("it has not caught up yet"))
        })
        .await
    }

    /// Gives each piece of a version to `write`, with its offset, and succeeds if they match its hash.
    ///
    /// A broken download goes on at another node. One that does not match begins again, from offset 0.
    pub async fn model<E: From<Error>>(
        &self,
        version: Version,
        write: impl FnMut(u64, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (state, mut furthest) = (&tokio::sync::Mutex::new((blake3::Hasher::new(), write)), 0);
        loop {
            let downloading = self.retry(Duration::MAX, |node| async move {
                let (hasher, write) = &mut *state.lock().await;
                download(node, version, hasher, write).await
            });
            let (outcome, received) = (downloading.await, state.lock().await.0.count());
            match outcome {
                // A long download may outlast the timeout, for as long as it gets further.
                Err(Error::Unavailable(_)) if received > furthest => furthest = received,
                outcome => return outcome?,
            }
        }
    }

    pub async fn sites(&self) -> Result<Vec<SiteStatus>, Error> {
        self.retry(self.silence(), Node::sites).await
    }

    /// The charters of each study that this kit belongs to. The caller checks the root's signatures.
    pub async fn charters(&self) -> Result<Vec<wardround_protocol::Charters>, Error> {
        self.retry(self.silence(), Node::charters).await
    }

    pub async fn report_agent(&self, report: &wardround_protocol::AgentReport) -> Result<(), Error> {
        self.retry(self.silence(), |node| node.report_agent(report)).await
    }

    pub async fn cluster(&self) -> Result<ClusterStatus, Error> {
        self.retry(self.silence(), Node::cluster).await
    }

    /// Has nodes whose folders are all empty found a cluster, and returns once one has formed.
    pub async fn found(&self) -> Result<(), Error> {
        self.retry(self.silence(), Node::found).await
    }

    pub async fn operate(&self, operation: &Operation) -> Result<(), Error> {
        let id = rand::random();
        let limit = if Node::may_move_a_model(operation) { Duration::MAX } else { 2 * self.silence() };
        self.retry(limit, |node| node.operate(id, operation)).await
    }

    /// `progress` is told how many bytes have gone out.
    pub async fn start_study(
        &self,
        study: &NewStudy<impl Stored + Clone + 'static>,
        progress: impl Fn(u64) + Clone + Send + Sync + 'static,
    ) -> Result<(), Error> {
        self.retry(Duration::MAX, |node| node.start_study(study, progress.clone())).await
    }

    /// Has a majority of the replicas keep the code that this charter names. The charter can then start or revise a study.
    pub async fn keep_code(
        &self,
        charter: &Signed<Charter>,
        settings: &Settings,
        code: &Code,
    ) -> Result<(), Error> {
        self.retry(Duration::MAX, |node| node.keep_code(charter, settings, code)).await
    }

    /// The archive of signed code that has this digest.
    pub async fn code(&self, digest: Digest) -> Result<bytes::Bytes, Error> {
        self.retry(Duration::MAX, |node| node.code(digest)).await
    }

    /// Makes `attempt` at each node in turn, each for at most `limit`, until there is a verdict or the timeout runs out.
    /// A request that [`Node`] limits itself needs no other limit than [`Duration::MAX`].
    pub async fn retry<'a, T, F>(
        &'a self,
        limit: Duration,
        attempt: impl Fn(&'a Node) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let Some(nodes) = &self.nodes else {
            return Err(Error::Rejected("the kit lists no nodes; add them to its cluster.toml".into()));
        };
        let (deadline, mut route, mut troubles) =
            (Instant::now() + self.timeout, Route::new(nodes), Vec::new());
        loop {
            let trouble = match route.attempt_without_poll(|node| node.within(limit, attempt(node))).await {
                Ok(answer) => {
                    self.destroy_ticket()?;
                    self.follow_the_cluster_if_due(nodes).await;
                    return Ok(answer);
                }
                Err(Error::Unavailable(trouble)) => trouble,
                Err(verdict) => return self.destroy_ticket().and(Err(verdict)),
            };
            self.try_another_behind_a_balancer();
            troubles.push(trouble);
            // The timeout is checked only between passes, so every node gets a try however short it is.
            if troubles.len() < nodes.links().len() {
                continue;
            }
            if self.ticket.lock().is_some() {
                let orders = nodes.links().into_iter().map(|node| node.within(self.silence(), node.found()));
                join_all(orders).await;
            }
            // The last node alone may say nothing of the cause, as when it is an aggregator.
            let trouble = Vec::from_iter(BTreeSet::from_iter(troubles.drain(..))).join("; ");
            if Instant::now() >= deadline {
                return Err(Error::Unavailable(format!(
                    "the coordinator is unavailable ({trouble}); check that a majority of its replicas is running"
                )));
            }
            // The nodes may all have been removed. Such a node's list is as old as its removal, so the next node that
            // serves is asked again.
            _ = timeout_at(deadline, nodes.follow_the_cluster()).await;
            *self.next_look_at_the_cluster.lock() = Instant::now();
        }
    }

    fn destroy_ticket(&self) -> Result<(), Error> {
        let ticket = self.ticket.lock().take();
        ticket.map_or(Ok(()), |it| it.destroy()).map_err(|error| Error::Rejected(error.to_string()))
    }

    /// Asks who the nodes are, unless this client has done so a short while ago.
    async fn follow_the_cluster_if_due(&self, nodes: &Nodes<Node>) {
        let now = Instant::now();
        {
            let mut due = self.next_look_at_the_cluster.lock();
            if now < *due {
                return;
            }
            *due = now + self.timing.outage();
        }
        nodes.follow_the_cluster().await;
    }

    /// How long a node may be silent before the next is tried.
    fn silence(&self) -> Duration {
        self.timing().silence()
    }

    /// An open connection would lead to the same node again.
    fn try_another_behind_a_balancer(&self) {
        if let [only] = self.nodes()[..] {
            only.connections().hang_up();
        }
    }

    /// Asks all nodes at once, so that a frozen one costs nothing, and prefers the leader's view.
    async fn best_status(&self) -> Result<Status, Error> {
        let mut answers: FuturesUnordered<_> =
            self.nodes().into_iter().map(|node| self.current_status(node)).collect();
        let mut best = Err(Error::Unavailable("no node answered".into()));
        let mut wait = self.silence();
        while let Ok(Some(answer)) = timeout(wait, answers.next()).await {
            match (answer, &best) {
                (Err(verdict @ (Error::Refused { .. } | Error::Rejected(_))), _) => return Err(verdict),
                (Err(trouble), Err(_)) => best = Err(trouble),
                (Ok(status), _) if status.in_touch && status.leader == Some(status.node) => {
                    best = Ok(status);
                    break;
                }
                (Ok(status), Ok(other)) if rank(&status) <= rank(other) => {}
                (Ok(status), _) => {
                    // A cut-off node's view is used only after a longer wait for a current one.
                    let timing = self.timing();
                    wait = if status.in_touch { timing.round_trip() } else { timing.suspicion() };
                    best = Ok(status);
                }
                (Err(_), Ok(_)) => {}
            }
        }
        if best.as_ref().is_ok_and(|status| !status.in_touch) {
            self.try_another_behind_a_balancer();
        }
        let best = best?;
        self.prefer(best.node);
        self.note_seen(&best);
        Ok(best)
    }

    async fn current_status(&self, node: &Node) -> Result<Status, Error> {
        let status = node.status().await?;
        self.check_that_it_is_current(node, std::slice::from_ref(&status))?;
        Ok(status)
    }

    fn note_seen(&self, status: &Status) {
        if let Some(study) = &status.study {
            let mut seen = self.seen.lock();
            let highest = seen.entry(study.clone()).or_default();
            *highest = (*highest).max(status.version);
        }
    }

    /// Fails if these statuses, all from one answer, are older than what this kit has seen.
    fn check_that_it_is_current(&self, node: &Node, statuses: &[Status]) -> Result<(), Error> {
        let (seen, known) = (self.seen(), statuses.first().map_or(&[][..], |status| &status.studies));
        if let Some(study) = seen.keys().find(|study| !known.contains(study)) {
            return Err(node.unavailable(format_args!("it lacks the study {study}, which this kit has seen")));
        }
        for status in statuses {
            let seen = status.study.as_ref().and_then(|study| seen.get(study)).copied().unwrap_or(0);
            if status.version < seen {
                return Err(
                    node.unavailable(format_args!("it is behind version {seen}, which this kit has seen"))
                );
            }
        }
        Ok(())
    }
}

fn rank(status: &Status) -> (usize, u64, bool, u64) {
    (status.studies.len(), status.version, status.in_touch, status.round)
}

/// Goes on from the bytes that `hasher` has had. The inner error is that of `write`.
async fn download<E>(
    node: &Node,
    version: Version,
    hasher: &mut blake3::Hasher,
    mut write: impl FnMut(u64, &[u8]) -> Result<(), E>,
) -> Result<Result<(), E>, Error> {
    let query = ModelQuery { version: version.number, offset: hasher.count(), compact: false };
    let mut download = node.model_patiently(query).await?;
    while hasher.count() <= version.bytes
        && let Some(piece) = download.next().await?
    {
        if let Err(error) = write(hasher.count(), &piece) {
            return Ok(Err(error));
        }
        hasher.update(&piece);
    }
    if Digest::from(hasher.finalize()) != version.hash {
        hasher.reset();
        return Err(node.unavailable("the model does not match its hash"));
    }
    Ok(Ok(()))
}
