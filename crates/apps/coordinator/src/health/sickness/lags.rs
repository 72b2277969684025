//! Measures the four things that a node's work waits for: its links, its disk, the log and its threads.
//!
//! None of them asks why something is slow, so they also catch the faults that nobody has thought of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use wardround_disk::Disk;
use wardround_ledger::NodeId;
use wardround_protocol::{SicknessCause, Timing};
use wardround_replica::Replica;

use super::rule::MARGIN;
use crate::log::LogView;
use crate::log::machine::Machine;
use crate::peers::gossip::Gossip;
use crate::peers::vitals::{Condition, Lag};

/// One lag, and what to tell the operator if it turns out to be a sickness.
#[derive(Clone)]
pub struct Symptom {
    pub lag: Lag,
    pub cause: SicknessCause,
    pub detail: String,
}

/// Times the links that this node cannot work without.
#[derive(Default)]
pub struct Links {
    leaderless_since: Option<Instant>,
}

/// Times how long this node takes to apply the entries that it knows to be due.
#[derive(Default)]
pub struct Backlog {
    /// A number of entries that it should have applied, and since when.
    due: Option<(u64, Instant)>,
}

impl Symptom {
    /// `what` is the subject of a sentence that ends in the time waited.
    pub fn new(lag: Lag, cause: SicknessCause, what: &str) -> Self {
        Self { lag, cause, detail: format!("{what} waited {:.2} s", lag.waited.as_secs_f64()) }
    }

    /// The worst of the symptoms, where a wait of no more than `excused` counts as none.
    pub fn worst_beyond(excused: Duration, symptoms: impl IntoIterator<Item = Self>) -> Self {
        let excuse = |symptom: Self| match symptom.lag.waited <= excused {
            true => Self { lag: Lag::default(), ..symptom },
            false => symptom,
        };
        let worse = |one: Self, other: Self| if other.lag > one.lag { other } else { one };
        symptoms.into_iter().map(excuse).reduce(worse).expect("a node has several things to measure")
    }
}

/// The lag of this node's link with each other replica, in its worse direction.
pub fn of_each_link(
    me: NodeId,
    gossip: &Gossip,
    replicas: &BTreeSet<NodeId>,
    peers: &[Condition],
) -> BTreeMap<NodeId, Symptom> {
    let link = |&id: &NodeId| {
        let theirs = peers.iter().find(|peer| peer.node == id).and_then(|peer| peer.calls.get(&me));
        let (lag, what) = match [gossip.vitals.calls_to(id), theirs.copied().unwrap_or_default()] {
            [outgoing, incoming] if incoming > outgoing => (incoming, format!("node {id}'s calls to it")),
            [outgoing, _] => (outgoing, format!("its calls to node {id}")),
        };
        (id, Symptom::new(lag, SicknessCause::Network, &what))
    };
    replicas.iter().filter(|&&id| id != me).map(link).collect()
}

impl Links {
    /// A node needs links with enough replicas to make a majority, and with the leader. One bad link to the leader is held
    /// against this node only if the leader gets on well with the others, or is not heard at all.
    pub fn lag(&mut self, log: &LogView, links: &BTreeMap<NodeId, Symptom>, peers: &[Condition]) -> Symptom {
        let mut needed = Vec::from_iter(links.values());
        needed.sort_by(|a, b| a.lag.ratio.total_cmp(&b.lag.ratio));
        needed.truncate(links.len().div_ceil(2));
        let leader = log.raft_status().borrow().leader;
        let leader = peers.iter().find(|peer| Some(peer.node) == leader);
        needed.extend(
            leader.and_then(|it| links.get(&it.node).filter(|link| link.lag.ratio > MARGIN * it.lag)),
        );
        self.leaderless_since = (!log.in_touch()).then(|| self.leaderless_since.unwrap_or_else(Instant::now));
        let leaderless =
            self.leaderless_since.map(|since| Lag::new(since.elapsed(), log.timing.report_interval()));
        let contact =
            Symptom::new(leaderless.unwrap_or_default(), SicknessCause::Network, "its contact with a leader");
        Symptom::worst_beyond(Duration::ZERO, needed.into_iter().cloned().chain([contact]))
    }
}

/// A commit takes a write on each side of a round trip, so a write is allowed half of one.
pub fn of_disk(disk: &Disk, timing: Timing) -> Symptom {
    let wait = disk.take_longest_wait();
    let lag = wait.as_ref().map(|wait| Lag::new(wait.duration, timing.round_trip() / 2)).unwrap_or_default();
    let folder = wait.as_ref().and_then(|wait| wait.path.strip_prefix(disk.path()).ok()?.iter().next());
    let what = match folder {
        Some(folder) => format!("a read or write in its `{}` folder", folder.display()),
        None => "a look at its data folder".into(),
    };
    Symptom::new(lag, SicknessCause::Disk, &what)
}

impl Backlog {
    /// An entry is due once a peer has applied it. For the leader, the next entry of its own log is due as well, unless its
    /// bytes are still moving. A successor would only send those again.
    pub fn lag(
        &mut self,
        log: &LogView,
        replica: &Replica<Machine>,
        gossip: &Gossip,
        peers: &[Condition],
    ) -> Symptom {
        let applied = replica.applied_entries();
        let leads = log.raft_status().borrow().leader == Some(log.boot_id.node);
        let is_sending = gossip.peers.is_sending_long_entries();
        let own_next = (leads && !is_sending).then(|| replica.logged_entries().min(applied + 1));
        let wanted = peers.iter().map(|peer| peer.applied_entries).chain(own_next).max().unwrap_or(0);
        self.due = self.due.filter(|&(entries, _)| applied < entries).or(Some((wanted, Instant::now())));
        self.due.take_if(|_| applied >= wanted);
        let lag = self.due.map(|(_, since)| Lag::new(since.elapsed(), log.timing.suspicion()));
        Symptom::new(lag.unwrap_or_default(), SicknessCause::Log, "an entry of the replicated log")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_that_thousands_of_sites_explain_is_no_symptom_and_hides_no_longer_one() {
        let timing = Timing::default();
        let worst = |quorum, log_ms| {
            let symptom = |ms, allowance, cause| {
                Symptom::new(Lag::new(Duration::from_millis(ms), allowance), cause, "")
            };
            let link = symptom(2500, timing.report_interval(), SicknessCause::Network);
            let log = symptom(log_ms, timing.suspicion(), SicknessCause::Log);
            let worst = Symptom::worst_beyond(timing.queueing(quorum), [link, log]);
            (worst.lag.ratio > 1.0).then_some(worst.cause)
        };
        assert_eq!(worst(200, 0), Some(SicknessCause::Network));
        assert_eq!(worst(6700, 1800), None);
        assert_eq!(worst(6700, 4000), Some(SicknessCause::Log));
    }
}
