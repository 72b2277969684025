//! What nodes tell each other outside the log: that they are alive, which sites they see, which batches and
//! uploads they have.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join3;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::warn;
use wardround_identity::{Digest, Name};
use wardround_ledger::{BootId, NodeId};
use wardround_protocol::{NodeStatus, RoundId, Timing};

use super::failures::Failures;
use super::vitals::{Probe, Vitals};
use super::{Peer, Peers, Place, Report};
use crate::peers::presence::Presence;
use crate::peers::training_reports::StudyReports;
use crate::resources::throttle::Throttle;

/// The latest report of each peer that answers.
pub struct Gossip {
    pub peers: Peers,
    pub vitals: Vitals,
    pub failures: Failures,
    reports: watch::Sender<BTreeMap<NodeId, Report>>,
    /// When each of those reports was asked for.
    asked_at: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Gossip {
    pub fn new(peers: Peers) -> Self {
        Self {
            vitals: Vitals::new(peers.0.own, peers.timing()),
            failures: Failures::new(peers.timing()),
            peers,
            reports: watch::Sender::default(),
            asked_at: Mutex::default(),
        }
    }

    /// The peers that answer, by id.
    pub fn live_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.all().filter(|peer| self.is_alive(peer.id))
    }

    pub fn is_alive(&self, peer: NodeId) -> bool {
        self.reports.borrow().contains_key(&peer)
    }

    /// Whether the peer answers, and this node calls it at this address.
    pub fn is_alive_at(&self, peer: NodeId, url: &str) -> bool {
        let is_there = |peer: &Peer| *peer.url.read() == url.trim_end_matches('/');
        self.is_alive(peer) && self.peers.get(peer).is_some_and(is_there)
    }

    /// The peers that answer and have not stepped aside, by id. Only these are worth waiting for.
    pub fn working_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.all().filter(|peer| self.is_working(peer.id))
    }

    pub fn is_working(&self, peer: NodeId) -> bool {
        self.reports.borrow().get(&peer).is_some_and(|report| report.status.sickness.is_none())
    }

    /// Whether so many replicas wait for their disks that nothing can be stored on a majority.
    pub fn are_most_disks_stalled(&self) -> bool {
        let all = self.vitals.of_peers().into_iter().chain([self.vitals.own()]);
        let stalled = all.filter(|it| it.is_disk_stalled && self.peers.is_replica(it.node)).count();
        2 * stalled > self.peers.replicas().count()
    }

    /// Changes with each report, and whenever a peer fails to give one.
    pub fn changes(&self) -> watch::Receiver<BTreeMap<NodeId, Report>> {
        self.reports.subscribe()
    }

    /// Resolves once `holds` is true. It is asked now, and after each change.
    pub async fn until(&self, holds: impl Fn() -> bool) {
        let mut changes = self.changes();
        while !holds() {
            _ = changes.changed().await;
        }
    }

    /// Resolves once each replica has been passed over, or has a report that was asked for at most `age` before this
    /// call. That takes time only after a pause of this node, whose reports are then from before the pause.
    pub async fn until_no_report_is_older_than(&self, age: Duration) {
        let now = Instant::now();
        let is_old =
            |(&peer, &asked_at): (&NodeId, &Instant)| asked_at + age < now && self.peers.is_replica(peer);
        self.until(|| !self.asked_at.lock().iter().any(is_old)).await;
    }

    pub fn any_peer_has_its_sites(&self) -> bool {
        self.reports.borrow().values().any(|report| report.has_its_sites)
    }

    pub fn is_about_to_be_judged(&self, upload: &Digest) -> bool {
        self.reports
            .borrow()
            .values()
            .any(|report| report.status.sickness.is_none() && report.uploads.contains(upload))
    }

    /// Whether a replica works that this node does not hear, as when the link between two followers is broken.
    pub fn misses_a_working_replica(&self) -> bool {
        let unheard =
            Vec::from_iter(self.peers.replicas().map(|peer| peer.id).filter(|&id| !self.is_alive(id)));
        self.reports.borrow().values().any(|report| unheard.iter().any(|id| report.hears.contains(id)))
    }

    /// Where the working peers have this site's upload, if the round's uploads take turns.
    pub fn places_of(&self, round: RoundId, site: &Name) -> impl Iterator<Item = Place> + use<> {
        let reports = self.reports.borrow();
        let working =
            reports.values().filter(|report| report.status.sickness.is_none() && !report.status.leaving);
        Vec::from_iter(working.filter_map(|report| report.places.get(&round)?.get(site).copied())).into_iter()
    }

    /// Whether this round's uploads take turns at some peer.
    pub fn has_places_in(&self, round: RoundId) -> bool {
        self.reports.borrow().values().any(|report| report.places.contains_key(&round))
    }

    /// How many whole uploads wait for a verdict at the peers.
    pub fn whole_uploads(&self) -> usize {
        self.reports.borrow().values().map(|report| report.uploads.len()).sum()
    }

    /// The working peers that have a copy of this upload, each after its number of chunks.
    pub fn copies_of(&self, key: &Digest) -> BTreeSet<(usize, NodeId)> {
        let reports = self.reports.borrow();
        let working = reports.iter().filter(|(_, report)| report.status.sickness.is_none());
        working.filter_map(|(&peer, report)| Some((*report.copies.get(key)?, peer))).collect()
    }

    /// The peers that turn this round's uploads away for want of disk space, each with the free space that it needs.
    pub fn lacks_of_room(&self, round: RoundId) -> BTreeMap<NodeId, u64> {
        let of = |report: &Report| report.lacks_room.iter().find(|it| it.0 == round).map(|it| it.1);
        self.reports.borrow().iter().filter_map(|(&peer, report)| Some((peer, of(report)?))).collect()
    }

    pub fn may_vote(&self, peer: NodeId) -> bool {
        self.reports.borrow().get(&peer).is_some_and(|report| report.may_vote)
    }

    pub fn statuses(&self) -> Vec<NodeStatus> {
        self.reports.borrow().values().map(|report| report.status.clone()).collect()
    }

    pub fn training_reports(&self, study: Digest) -> Vec<StudyReports> {
        self.reports.borrow().values().filter_map(|report| report.training.get(&study).cloned()).collect()
    }

    /// Each peer that answers, with the batches that it has.
    pub fn inventories(&self) -> BTreeMap<BootId, BTreeSet<Digest>> {
        self.reports.borrow().values().map(|report| (report.boot_id, report.batches.clone())).collect()
    }

    /// Keeps asking each peer for its report. The throttle learns how long pings take, and `presence` which sites
    /// the peers see. An aggregator's report first goes through `distrust`.
    pub async fn listen(
        self: Arc<Self>,
        throttle: Arc<Throttle>,
        presence: Arc<Presence>,
        distrust: impl Fn(&mut Report),
    ) {
        let mut additions = self.peers.additions();
        let (mut known, mut listening) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            listening.extend(self.peers.all().filter(|peer| known.insert(peer.id)).map(|peer| {
                join3(
                    self.listen_to(peer, &presence, &distrust),
                    self.call_for_echoes(peer),
                    self.ping(peer, &throttle),
                )
            }));
            tokio::select! {
                Some(_) = listening.next() => {}
                _ = additions.changed() => {}
            }
        }
    }

    #[cfg(test)]
    pub fn pretend_to_hear(&self, peer: NodeId, report: Report) {
        self.reports.send_modify(|reports| _ = reports.insert(peer, report));
    }

    fn pass_over(&self, peer: NodeId) {
        self.peers.hear_clock(peer, None);
        self.failures.note_not_working(peer);
        self.asked_at.lock().remove(&peer);
        self.reports.send_modify(|reports| _ = reports.remove(&peer));
    }

    async fn call_for_echoes(&self, peer: &Peer) {
        while peer.is_in_the_cluster() {
            let echo = self.vitals.time(peer.id, Probe::Echo, peer.echo()).await;
            let timing = self.peers.timing();
            // A node makes two echoes a second among the replicas, however many there are, since echoes can fill a thin link.
            let pause = timing.suspicion() * self.peers.replicas().count().max(2) as u32 / 2;
            sleep(if echo.is_ok() { pause } else { timing.report_interval() }).await;
        }
    }

    /// An idle node pings seldom, only to know how long that usually takes.
    async fn ping(&self, peer: &Peer, throttle: &Throttle) {
        let (timing, mut due) = (self.peers.timing(), Instant::now());
        while peer.is_in_the_cluster() {
            let began = Instant::now();
            if throttle.is_in_use() || (began >= due && self.is_alive(peer.id)) {
                due = began + timing.failover();
                if peer.ping().await.is_ok() {
                    throttle.note_answer(peer.id, began.elapsed());
                }
            }
            sleep(timing.report_interval()).await;
        }
    }

    async fn listen_to(&self, peer: &Peer, presence: &Presence, distrust: impl Fn(&mut Report)) {
        let (timing, mut has_warned) = (self.peers.timing(), false);
        while peer.is_in_the_cluster() {
            // A slow report is still awaited, so that a peer on a long or crowded link is not shut out for good.
            let asking = self.vitals.time(peer.id, Probe::Report, peer.report(self.vitals.own()));
            let (began, mut asking) = (Instant::now(), std::pin::pin!(asking));
            let answer = tokio::select! {
                biased;
                answer = &mut asking => {
                    self.failures.note_silence(peer.id, false);
                    // The connection was open, so a prompt error means that the peer has closed it, as a frozen one would
                    // not. So does a prompt answer from its next process, since no machine boots that quickly.
                    if let Some(last) = self.reports.borrow().get(&peer.id)
                        && !answer.as_ref().is_ok_and(|report| report.boot_id == last.boot_id)
                    {
                        presence.note_hang_up_of(last.boot_id);
                    }
                    answer
                }
                () = grow_suspicious(timing) => {
                    self.failures.note_silence(peer.id, true);
                    self.pass_over(peer.id);
                    asking.await
                }
            };
            match answer {
                Ok(mut report) => {
                    if !self.peers.is_replica(peer.id) {
                        distrust(&mut report);
                    }
                    if report.round_trip.get() != timing.round_trip() && !mem::replace(&mut has_warned, true)
                    {
                        warn!(
                            "node {} expects round trips of {:?}, and this node of {:?}; give every kit's cluster.toml \
                             the same round_trip_ms",
                            peer.id,
                            report.round_trip.get(),
                            timing.round_trip()
                        );
                    }
                    // A slow report tells the time of a while ago.
                    let is_prompt = began.elapsed() < timing.suspicion();
                    self.peers
                        .hear_clock(peer.id, is_prompt.then_some((report.clock, report.is_clock_confirmed)));
                    self.vitals.hear(report.condition.clone());
                    match report.status.sickness {
                        None => self.failures.note_working(peer.id, report.boot_id),
                        Some(_) => self.failures.note_not_working(peer.id),
                    }
                    presence.seen_elsewhere(report.boot_id, &report.sites);
                    presence.agents.hear(&report.agents, began);
                    presence.rounds.hear(&report.rounds);
                    if self.peers.replicas_even_at_the_start().contains(&peer.id) {
                        self.peers.hear_revocations(peer.id, &report.revocations);
                    }
                    if self.peers.is_replica(peer.id) {
                        report
                            .handovers
                            .iter()
                            .for_each(|(&study, it)| presence.rounds.note_handover(study, it.clone()));
                    }
                    self.reports.send_modify(|reports| {
                        reports.insert(peer.id, report);
                        self.asked_at.lock().insert(peer.id, began);
                    });
                }
                Err(_) => self.pass_over(peer.id),
            };
            sleep(timing.report_interval()).await;
        }
        self.failures.note_silence(peer.id, false);
        self.pass_over(peer.id);
    }
}

/// Waits for as long as a peer may be late. It sleeps in short steps, so that a time in which this node did not run is
/// not held against the peer.
async fn grow_suspicious(timing: Timing) {
    for _ in 0..timing.suspicion().as_millis() / timing.round_trip().as_millis() {
        sleep(timing.round_trip()).await;
    }
}
