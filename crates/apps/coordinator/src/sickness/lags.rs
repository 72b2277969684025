//! Measures the four things that a node's work waits for: its links, its disk, the log and its threads.
//!
//! None of them asks why something is slow, so they also catch the faults that nobody has thought of.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use wardround_disk::Disk;
use wardround_ledger::NodeId;
use wardround_protocol::{SicknessCause, Timing};
use wardround_replica::Replica;

use super::rule::MARGIN;
use crate::log::LogView;
use crate::machine::Machine;
use crate::peers::gossip::Gossip;
use crate::peers::vitals::{Condition, Lag};

/// One lag, and what to tell the operator if it turns out to be a sickness.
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

impl Links {
    /// A node needs calls to work both ways with enough replicas to make a majority, and with the leader. One bad link to
    /// the leader is held against this node only if the leader gets on well with the others, or is not heard at all.
    pub fn lag(
        &mut self,
        log: &LogView,
        gossip: &Gossip,
        replicas: &BTreeSet<NodeId>,
        peers: &[Condition],
    ) -> Symptom {
        let (me, leader) = (log.boot_id.node, log.raft_status().borrow().leader);
        let link = |id: NodeId| {
            let theirs = peers.iter().find(|peer| peer.node == id).and_then(|peer| peer.calls.get(&me));
            match (gossip.vitals.calls_to(id), theirs.copied().unwrap_or_default()) {
                (outgoing, incoming) if incoming > outgoing => (incoming, format!("node {id}'s calls to it")),
                (outgoing, _) => (outgoing, format!("its calls to node {id}")),
            }
        };
        let mut links: Vec<_> = replicas.iter().copied().filter(|&id| id != me).map(link).collect();
        links.sort_by(|a, b| a.0.ratio.total_cmp(&b.0.ratio));
        links.truncate(replicas.len() / 2);
        let leader = peers.iter().find(|peer| Some(peer.node) == leader);
        links.extend(leader.and_then(|it| Some(link(it.node)).filter(|link| link.0.ratio > MARGIN * it.lag)));
        self.leaderless_since = (!log.in_touch()).then(|| self.leaderless_since.unwrap_or_else(Instant::now));
        links.extend(self.leaderless_since.map(|since| {
            (Lag::new(since.elapsed(), log.timing.report_interval()), "its contact with a leader".into())
        }));
        let (lag, what) =
            links.into_iter().max_by(|a, b| a.0.ratio.total_cmp(&b.0.ratio)).unwrap_or_default();
        Symptom::new(lag, SicknessCause::Network, &what)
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
    /// An entry is due once a peer has applied it. For the leader, the next entry of its own log is due as well.
    pub fn lag(&mut self, log: &LogView, replica: &Replica<Machine>, peers: &[Condition]) -> Symptom {
        let applied = replica.applied_entries();
        let leads = log.raft_status().borrow().leader == Some(log.boot_id.node);
        let own_next = leads.then(|| replica.logged_entries().min(applied + 1));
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
