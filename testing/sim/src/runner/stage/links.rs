//! The links of the nodes, and what the faults that are in place do to them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::network::{Direction, Firewall, Path, Rate};
use crate::record::Fault;
use crate::scenario::{FaultAction, Scenario};
use crate::world::seconds;

/// What a `slow` fault slows down where the scenario gives no figure: the link of a data centre.
const USUAL_MBIT: f64 = 10_000.0;
const USUAL_RTT_MS: f64 = 1.0;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Node(u64),
    Sites,
    /// The operator and the readers. They do not count against a node's rate.
    Observers,
}

#[derive(Default)]
pub struct Links {
    coordinator_mbit: Option<f64>,
    replica_rtt_ms: f64,
    /// For each node, the capacity with which it sends and that with which it receives.
    rates: BTreeMap<u64, (Rate, Rate)>,
    /// By sender and receiver.
    wires: BTreeMap<(End, End), Wire>,
    faults: Mutex<Vec<Fault>>,
}

/// What the faults do to the way from one end to another.
#[derive(Default)]
struct Wire {
    is_cut: watch::Sender<bool>,
    extra_delay: watch::Sender<Duration>,
    /// For the connections that the sender opens.
    firewall: watch::Sender<Firewall>,
}

impl Links {
    pub fn new(scenario: &Scenario, nodes: &[u64]) -> Self {
        let network = &scenario.network;
        let rate = || Rate::mbit(network.coordinator_mbit.unwrap_or(f64::INFINITY));
        let ends: Vec<_> = nodes.iter().copied().map(End::Node).chain([End::Sites, End::Observers]).collect();
        let pairs = ends.iter().flat_map(|&from| ends.iter().map(move |&to| (from, to)));
        Self {
            coordinator_mbit: network.coordinator_mbit,
            replica_rtt_ms: network.replica_rtt_ms,
            rates: nodes.iter().map(|&node| (node, (rate(), rate()))).collect(),
            wires: pairs.map(|pair| (pair, Wire::default())).collect(),
            faults: Mutex::default(),
        }
    }

    /// The way of the connections that `caller` opens to a node.
    pub fn path(&self, caller: End, node: u64) -> Path {
        let callee = End::Node(node);
        Path {
            outbound: self.direction(caller, callee),
            inbound: self.direction(callee, caller),
            firewall: Some(self.wires[&(caller, callee)].firewall.subscribe()),
            ..Path::default()
        }
    }

    /// Puts a fault in place, or lifts it. Faults may overlap, and a link works when none of them is on it.
    pub fn set_fault(&self, fault: &Fault, in_place: bool) {
        let mut faults = self.faults.lock();
        faults.retain(|other| other.fault != fault.fault);
        faults.extend(in_place.then(|| fault.clone()));
        let slowdown = |end| -> f64 {
            faults.iter().filter(|fault| hits(fault, end)).filter_map(|fault| fault.factor).product()
        };
        for (&node, (sending, receiving)) in &self.rates {
            let mbit = match (slowdown(End::Node(node)), self.coordinator_mbit) {
                (1.0, None) => f64::INFINITY,
                (factor, mbit) => mbit.unwrap_or(USUAL_MBIT) / factor,
            };
            sending.set_mbit(mbit);
            receiving.set_mbit(mbit);
        }
        let one_way = seconds(self.replica_rtt_ms.max(USUAL_RTT_MS) / 2e3);
        for (&(from, to), wire) in &self.wires {
            wire.is_cut.send_replace(faults.iter().any(|fault| cuts(fault, from, to, self.rates.len())));
            wire.extra_delay.send_replace(one_way.mul_f64(slowdown(from).max(slowdown(to)) - 1.0));
            let rules = faults.iter().map(|fault| firewall(fault, from, to));
            wire.firewall.send_replace(rules.max().unwrap_or_default());
        }
    }

    fn direction(&self, from: End, to: End) -> Direction {
        let (rates, delay) = match (from, to) {
            (End::Node(from), End::Node(to)) => {
                (vec![&self.rates[&from].0, &self.rates[&to].1], seconds(self.replica_rtt_ms / 2e3))
            }
            (End::Node(from), End::Sites) => (vec![&self.rates[&from].0], Duration::ZERO),
            (End::Sites, End::Node(to)) => (vec![&self.rates[&to].1], Duration::ZERO),
            _ => Default::default(),
        };
        let wire = &self.wires[&(from, to)];
        Direction {
            rates: rates.into_iter().cloned().collect(),
            delay,
            extra_delay: Some(wire.extra_delay.subscribe()),
            cut: Some(wire.is_cut.subscribe()),
            ..Direction::default()
        }
    }
}

fn hits(fault: &Fault, end: End) -> bool {
    matches!(end, End::Node(node) if fault.nodes.contains(&node))
}

/// Whether the fault stops what `from` sends to `to`. To partition all nodes is to cut each off from every other.
fn cuts(fault: &Fault, from: End, to: End, nodes: usize) -> bool {
    let (leaves, enters, hits_all) = (hits(fault, from), hits(fault, to), fault.nodes.len() == nodes);
    let (End::Node(from), End::Node(to)) = (from, to) else {
        let is_of_sites = from == End::Sites || to == End::Sites;
        return fault.action == FaultAction::PartitionFromSites && is_of_sites && (leaves || enters);
    };
    match fault.action {
        FaultAction::Partition => hits_all || leaves != enters,
        FaultAction::PartitionOneWay => hits_all || (leaves && !enters),
        FaultAction::PartitionFromFollowers => {
            (leaves && fault.leader != Some(to)) || (enters && fault.leader != Some(from))
        }
        _ => false,
    }
}

fn firewall(fault: &Fault, caller: End, callee: End) -> Firewall {
    match fault.action {
        FaultAction::RefuseConnections if hits(fault, callee) => Firewall::Refuses,
        FaultAction::DropNewConnections if hits(fault, callee) => Firewall::DropsNew,
        FaultAction::BlockOutgoing if hits(fault, caller) => Firewall::Refuses,
        _ => Firewall::Open,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stopped<const N: usize>(fault: &Fault, pairs: [(u64, u64); N]) -> [bool; N] {
        pairs.map(|(from, to)| cuts(fault, End::Node(from), End::Node(to), 5))
    }

    #[test]
    fn a_partition_stops_both_directions_and_a_one_way_partition_only_what_the_side_sends() {
        let stopped = |action| stopped(&Fault::by_hand(action, vec![1, 2]), [(1, 2), (1, 3), (3, 1), (3, 4)]);
        assert_eq!(stopped(FaultAction::Partition), [false, true, true, false]);
        assert_eq!(stopped(FaultAction::PartitionOneWay), [false, true, false, false]);
    }

    #[test]
    fn a_partition_from_the_followers_spares_the_leader_and_the_sites() {
        let fault = Fault { leader: Some(1), ..Fault::by_hand(FaultAction::PartitionFromFollowers, vec![2]) };
        assert_eq!(
            stopped(&fault, [(1, 2), (2, 1), (2, 3), (3, 2), (3, 4)]),
            [false, false, true, true, false]
        );
        assert!(!cuts(&fault, End::Sites, End::Node(2), 5));
    }
}
