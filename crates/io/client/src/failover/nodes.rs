//! What a caller knows of the cluster, and what it makes of a failed request.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};
use wardround_identity::Kit;
use wardround_protocol::{ClusterConfig, Enclosed, Poll, Refusal, SiteTimes, Timing, TrainingKept, Work};

use super::addresses::Addresses;
use super::allowance::Allowance;
use super::backoff::Backoff;
use super::link::Link;
use super::picker::Picker;
use super::renewal::Renewal;
use super::silence::Silence;
use crate::Error;

/// The cluster as one caller sees it. All of the caller's requests share this value.
pub struct Nodes<L> {
    pub timing: Timing,
    pub(super) addresses: Addresses<L>,
    pub(super) renewal: Renewal,
    /// The choice among the nodes. Its current node gets a site's long poll, and the first try of each request.
    pub(super) picker: watch::Sender<Picker>,
    pub(super) polls: Polls,
}

/// The coordinator's last word on a site's credential. No retry can overcome it.
#[derive(Debug)]
pub struct ShutOut(pub Refusal);

/// What a failed request calls for.
pub(super) enum Setback {
    /// There was no verdict. Another node may do better.
    Trouble(String),
    /// The caller's credential was at fault, and may not be any more.
    Again,
    /// There was a verdict on the request itself.
    Refused(Refusal),
}

/// The state of a site's long polls. It stays as it began for a caller that does not poll.
pub(super) struct Polls {
    pub longest_hold: Duration,
    /// The revision of the list of nodes, as the last site events named it.
    pub cluster_config_revision: watch::Sender<u64>,
    /// Changes each time that a node says that it has stepped aside, and names that node.
    pub stepped_aside: watch::Sender<usize>,
    /// How far the site has got in the round of this number. Each poll says so.
    pub work: watch::Sender<(u64, Work)>,
    /// From a long poll's answer until the next long poll, the probe that stands in for it.
    pub between_polls: watch::Sender<Option<Poll>>,
    learned: Mutex<Learned>,
}

/// What the polls so far have shown.
pub(super) struct Learned {
    pub silence: Silence,
    pub allowance: Allowance,
    /// The last long poll, which a probe repeats without the hold.
    pub last_poll: Poll,
    /// What each poll says of the site's last round.
    pub training: Option<TrainingKept>,
    /// What came with the last invitation, and the version to which it leads.
    pub enclosed: Option<(u64, Enclosed)>,
    pub times: Option<SiteTimes>,
    /// Whether the poll last moved because the site's first choice was back, and not because a node failed.
    pub failed_back: bool,
    /// The node that got the last long poll.
    pub last_polled: Option<usize>,
    /// The last round in which the site's upload was accepted or parked.
    pub last_delivery: u64,
    /// The age of the open round at the last answer, if there was one.
    pub round_age: Option<Duration>,
}

impl<L: Link> Nodes<L> {
    /// `links` lead to the kit's addresses. It returns `None` if there are none.
    pub fn new(kit: &Kit, links: Vec<L>) -> Option<Self> {
        let (timing, count) = (Timing::of(kit), links.len());
        let addresses = Addresses::new(kit.clone(), links);
        let picker = Picker::new(addresses.rank((0..count).collect()))?;
        Some(Self {
            timing,
            addresses,
            renewal: Renewal::new(kit.clone()),
            picker: watch::Sender::new(picker),
            polls: Polls::new(timing, Timing::LONGEST_HOLD),
        })
    }

    /// Keeps a site's long polls, and the idle time of its connections, within this limit.
    pub fn with_longest_hold(self, longest_hold: Duration) -> Self {
        self.addresses.links().for_each(|link| link.limit_idleness(longest_hold));
        Self { polls: Polls::new(self.timing, longest_hold), ..self }
    }

    /// The pauses for a new request.
    pub fn backoff(&self) -> Backoff {
        Backoff::new(self.timing)
    }

    /// Changes each link, and keeps what has been learned of the nodes.
    pub(crate) fn map_links(self, change: impl FnMut(L) -> L) -> Self {
        Self { addresses: self.addresses.map_links(change), ..self }
    }

    /// A link to each node that is in the cluster, as far as the caller knows.
    pub(crate) fn links(&self) -> Vec<&L> {
        self.picker().nodes().into_iter().map(|node| self.link(node)).collect()
    }

    /// Has later requests try the first node that `is_wanted` first, or else the first node of all. It returns that one.
    pub(crate) fn prefer(&self, is_wanted: impl Fn(&L) -> bool) -> &L {
        let nodes = self.picker().nodes();
        let node = nodes.iter().copied().find(|&node| is_wanted(self.link(node))).unwrap_or(nodes[0]);
        self.picker.send_modify(|picker| picker.prefer(node));
        self.link(node)
    }

    /// Asks one node after another who the nodes are, until one answers. Even a node that was removed does.
    /// Aggregators come last, since one could list itself as a replica.
    pub(crate) async fn follow_the_cluster(&self) {
        if self.addresses.are_pinned() {
            return;
        }
        let mut candidates = self.picker().candidates();
        candidates.sort_by_key(|&node| self.addresses.is_aggregator(node));
        for node in candidates {
            if let Ok(Some(cluster_config)) =
                timeout(self.allowance(), self.link(node).cluster_config()).await
            {
                return self.learn(cluster_config).await;
            }
        }
    }

    /// Sorts the error of a site's request, and deals with refusals of the site itself, which any request may meet.
    pub(super) async fn judge(
        &self,
        node: usize,
        error: Error,
        backoff: &mut Backoff,
    ) -> Result<Setback, ShutOut> {
        let pause = match self.setback(node, error)? {
            Setback::Refused(Refusal::CertificateExpired) => match self.renew(node).await? {
                Setback::Trouble(trouble) => return Ok(Setback::Trouble(trouble)),
                Setback::Refused(_) => backoff.after_refusal(),
                Setback::Again => backoff.after_trouble(),
            },
            Setback::Refused(
                reason @ (Refusal::NotEnrolled | Refusal::Convicted | Refusal::MembershipEnded),
            ) => {
                warn!("{reason}");
                backoff.after_refusal()
            }
            other => return Ok(other),
        };
        sleep(pause).await;
        Ok(Setback::Again)
    }

    /// Tries once to renew a site's certificate. [`Setback::Again`] means that it is fresh.
    pub(super) async fn renew(&self, node: usize) -> Result<Setback, ShutOut> {
        match self.renewal.renew(self.link(node), 2 * self.allowance()).await {
            Ok(()) => Ok(Setback::Again),
            Err(error) => self.setback(node, error),
        }
    }

    /// Moves on from a node that has failed, unless that has happened already.
    pub(super) fn leave(&self, node: usize) {
        self.picker.send_modify(|picker| {
            if picker.failed(node) {
                self.learned().failed_back = false;
            }
        });
    }

    pub(super) fn fail_back_to(&self, node: usize) {
        self.learned().failed_back = true;
        self.picker.send_modify(|picker| picker.prefer(node));
    }

    /// Waits until the choice of nodes meets a condition.
    pub(super) async fn until(&self, condition: impl Fn(&Picker) -> bool) {
        // The sender lives in `self`, so this cannot fail.
        _ = self.picker.subscribe().wait_for(condition).await;
    }

    pub(super) fn picker(&self) -> watch::Ref<'_, Picker> {
        self.picker.borrow()
    }

    /// The node to ask first.
    pub(super) fn current(&self) -> usize {
        self.picker().current()
    }

    pub(super) fn link(&self, node: usize) -> &L {
        self.addresses.link(node)
    }

    /// How late an answer may be at present.
    pub(super) fn allowance(&self) -> Duration {
        self.learned().allowance.get()
    }

    pub(super) fn learned(&self) -> MutexGuard<'_, Learned> {
        self.polls.learned.lock()
    }

    /// Takes a new list of the cluster's nodes, and stores their addresses in the kit for its next use.
    async fn learn(&self, cluster_config: ClusterConfig) {
        let Some(ranking) = self.addresses.link_up(&cluster_config) else { return };
        let count = ranking.len();
        if self.picker.send_if_modified(|picker| picker.rerank(ranking)) {
            info!("the coordinator's nodes have changed; there are {count} now");
        }
        self.addresses.store(cluster_config).await;
    }

    fn setback(&self, node: usize, error: Error) -> Result<Setback, ShutOut> {
        use Refusal::{Forbidden, MembershipEnded, NotInStudy, Revoked, UnknownCredential};
        let reason = match error {
            Error::Unavailable(trouble) | Error::Rejected(trouble) => return Ok(Setback::Trouble(trouble)),
            Error::Refused { reason, .. } => reason,
        };
        match reason {
            // The coordinator's clocks may be wrong, and then they will be put right.
            MembershipEnded if !self.renewal.has_membership_ended() => Ok(Setback::Refused(reason)),
            Revoked | MembershipEnded | UnknownCredential | Forbidden | NotInStudy => {
                if self.has_better_than(node) {
                    Ok(Setback::Trouble(reason.to_string()))
                } else {
                    Err(ShutOut(reason))
                }
            }
            _ => Ok(Setback::Refused(reason)),
        }
    }
}

impl Polls {
    fn new(timing: Timing, longest_hold: Duration) -> Self {
        let learned = Learned {
            silence: Silence::new(timing, longest_hold),
            allowance: Allowance::new(timing.suspicion()),
            last_poll: Poll::default(),
            training: None,
            enclosed: None,
            times: None,
            failed_back: false,
            last_polled: None,
            last_delivery: 0,
            round_age: None,
        };
        Self {
            longest_hold,
            cluster_config_revision: watch::Sender::default(),
            stepped_aside: watch::Sender::default(),
            work: watch::Sender::default(),
            between_polls: watch::Sender::default(),
            learned: Mutex::new(learned),
        }
    }
}
