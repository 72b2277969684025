//! Finds out whether this replica's link is so much thinner than the others' that rounds are quicker without it.
//!
//! Such a link carries small calls promptly, so no other measure shows it. Real transfers are no guide either, since their
//! pace also depends on disks, sites and each other. So replicas time a short download from each other now and then,
//! while neither of the two is busy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::debug;
use wardround_ledger::NodeId;
use wardround_protocol::{SicknessCause, Timing};

use super::lags::Symptom;
use crate::log::LogView;
use crate::peers::Peer;
use crate::peers::gossip::Gossip;
use crate::peers::vitals::{Condition, Lag};

/// One connection between regions shows little more than this, in bytes a second. Faster links all count as equal.
const FAST: u64 = 50_000_000;
/// How many times faster the majority's links must be.
const MARGIN: u64 = 4;
/// No link that carries more is ever found thin.
pub const THIN_BYTES_PER_S: u64 = FAST / MARGIN;
/// A link counts as the best of this many tests, because other traffic can only make a test worse.
const TESTS: usize = 3;
/// Links are tested only while a round brings each replica this many bytes.
const LARGE_SHARE_BYTES: u64 = 8 << 20;
const TEST_INTERVAL: Duration = Duration::from_secs(300);

/// The speeds of this node's downloads from the other replicas.
#[derive(Default)]
pub struct LinkTests(Mutex<BTreeMap<NodeId, Tests>>);

#[derive(Default)]
struct Tests {
    /// In bytes a second, with the newest last.
    speeds: VecDeque<u64>,
    last_at: Option<Instant>,
}

/// One replica's part in a round of a running study.
pub struct Share {
    bytes: u64,
    /// A delay that the round would hardly feel.
    harmless: Duration,
}

impl LinkTests {
    pub async fn run(&self, log: &LogView, gossip: &Gossip) {
        loop {
            sleep(log.timing.suspicion()).await;
            if !log.keeps_versions() || large_shares(log).is_empty() {
                continue;
            }
            for peer in gossip.peers.replicas().filter(|peer| gossip.is_alive(peer.id)) {
                let is_in_doubt = !gossip.is_working(peer.id) || gossip.vitals.own().sickness.is_some();
                let is_busy = || gossip.vitals.is_link_busy_with(peer.id);
                if !is_busy() && self.0.lock().entry(peer.id).or_default().is_due(is_in_doubt, log.timing) {
                    let speed = measure(peer, log.timing).await;
                    if speed <= Some(THIN_BYTES_PER_S) && is_busy() {
                        continue;
                    }
                    debug!("the link from node {} carries {speed:?} bytes a second", peer.id);
                    self.0.lock().entry(peer.id).or_default().note(speed);
                }
            }
        }
    }

    pub fn speeds(&self) -> BTreeMap<NodeId, u64> {
        self.0.lock().iter().filter_map(|(&peer, tests)| Some((peer, tests.speed()?))).collect()
    }
}

pub fn large_shares(log: &LogView) -> Vec<Share> {
    let ledger = log.ledger();
    let replicas = ledger.cluster_config().replicas.len().max(1) as u64;
    let shares = ledger.studies().iter().filter(|study| !study.is_finished()).map(|study| Share {
        bytes: study.newest().bytes.saturating_mul(study.settings().invite.into()) / replicas,
        harmless: Duration::from_millis(study.settings().expected_training_ms / 20)
            .max(log.timing.suspicion()),
    });
    shares.filter(|share| share.bytes >= LARGE_SHARE_BYTES).collect()
}

/// The link is late beyond comparison if it would delay a round, and a majority of working replicas have far faster ones.
pub fn symptom(
    (me, own): (NodeId, &BTreeMap<NodeId, u64>),
    replicas: &BTreeSet<NodeId>,
    peers: &[Condition],
    shares: &[Share],
) -> Option<Symptom> {
    let tests: BTreeMap<_, _> =
        peers.iter().map(|peer| (peer.node, &peer.speeds)).chain([(me, own)]).collect();
    let link = |a, b| Some(*tests.get(&a)?.get(&b)?.min(tests.get(&b)?.get(&a)?));
    // The speed at which a node reaches a majority. An untested link must count neither against this node nor for a peer.
    let speed_of = |node, untested| {
        let others = replicas.iter().filter(|&&other| other != node);
        let mut links: Vec<_> = others.map(|&other| link(node, other).unwrap_or(untested)).collect();
        links.sort_unstable();
        links.into_iter().nth_back((replicas.len() / 2).checked_sub(1)?)
    };
    let speed = speed_of(me, FAST)?.max(1);
    let faster =
        peers.iter().filter(|peer| peer.is_working && speed_of(peer.node, 0) >= Some(MARGIN * speed));
    let time_for = |share: &Share| Duration::from_secs_f64(share.bytes as f64 / speed as f64);
    let waited = shares.iter().filter(|share| time_for(share) > share.harmless).map(time_for).max()?;
    (faster.count() > replicas.len() / 2).then(|| Symptom {
        lag: Lag { ratio: f32::MAX, waited },
        cause: SicknessCause::Network,
        detail: format!("its link is thin, and carries only about {:.1} Mbit/s", speed as f64 * 8e-6),
    })
}

/// Only the second half of the download counts, since TCP starts slowly.
async fn measure(peer: &Peer, timing: Timing) -> Option<u64> {
    let mut pieces = peer.filler().await.ok()?;
    let (began, mut bytes, mut progress) = (Instant::now(), 0, vec![(Duration::ZERO, 0)]);
    while began.elapsed() < timing.election()
        && let Some(piece) = pieces.try_next().await.ok()?
    {
        bytes += piece.len() as u64;
        progress.push((began.elapsed(), bytes));
        if bytes as f64 > 1e6 + FAST as f64 * began.elapsed().as_secs_f64() {
            return Some(FAST);
        }
    }
    let took = began.elapsed();
    let (at, before) = progress.into_iter().rfind(|&(at, _)| at <= took / 2)?;
    Some(FAST.min(((bytes - before) as f64 / (took - at).as_secs_f64()) as u64))
}

impl Tests {
    fn speed(&self) -> Option<u64> {
        self.speeds.iter().copied().max().filter(|&best| best == FAST || self.speeds.len() == TESTS)
    }

    /// `is_in_doubt` says that a node at either end has stepped aside, and so waits to hear that the link is mended.
    fn is_due(&self, is_in_doubt: bool, timing: Timing) -> bool {
        let pause = match self.speed() {
            None => timing.suspicion(),
            Some(best) if (is_in_doubt && best < FAST) || self.speeds.back() < Some(&(best / 2)) => {
                timing.give_up()
            }
            Some(_) => TEST_INTERVAL,
        };
        self.last_at.is_none_or(|at| at.elapsed() >= pause)
    }

    fn note(&mut self, speed: Option<u64>) {
        self.last_at = Some(Instant::now());
        self.speeds.extend(speed);
        if self.speeds.len() > TESTS {
            self.speeds.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The replicas that step aside, if their links carry these MB a second and each has this share of a round.
    fn thin<const N: usize>(links: [u64; N], share_mb: u64, working: impl Fn(u64) -> bool) -> Vec<u64> {
        let replicas = BTreeSet::from_iter(0..N as u64);
        let condition = |node: u64| {
            let speed = |other: u64| FAST.min(links[node as usize].min(links[other as usize]) * 1_000_000);
            let speeds = replicas.iter().map(|&other| (other, speed(other))).collect();
            Condition { node, is_working: working(node), speeds, ..Condition::default() }
        };
        let shares = [Share { bytes: share_mb * 1_000_000, harmless: Duration::from_secs(30) }];
        let is_thin = |me: &u64| {
            let peers: Vec<_> =
                replicas.iter().filter(|&node| node != me).map(|&node| condition(node)).collect();
            symptom((*me, &condition(*me).speeds), &replicas, &peers, &shares).is_some()
        };
        replicas.iter().copied().filter(is_thin).collect()
    }

    #[test]
    fn only_a_minority_with_far_thinner_links_steps_aside() {
        assert_eq!(thin([125, 125, 2], 240, |_| true), [2]);
        assert_eq!(thin([2, 125, 125, 5, 40], 240, |_| true), [0, 3]);
        for links in [[2, 2, 2], [125, 2, 2], [6, 6, 2], [1250, 1250, 125]] {
            assert!(thin(links, 24_000, |_| true).is_empty(), "{links:?}");
        }
    }

    #[test]
    fn a_thin_link_stays_if_it_delays_no_round_or_the_others_need_it() {
        assert!(thin([125, 125, 2], 20, |_| true).is_empty());
        assert!(thin([125, 125, 2], 240, |node| node != 0).is_empty());
    }

    #[test]
    fn a_link_counts_as_slow_only_after_three_slow_tests_and_as_mended_after_one() {
        let mut tests = Tests::default();
        let speeds = [5, 7, 6, FAST, 1, 1, 1].map(|speed| {
            tests.note(Some(speed));
            tests.speed()
        });
        assert_eq!(speeds, [None, None, Some(7), Some(FAST), Some(FAST), Some(FAST), Some(1)]);
    }
}
