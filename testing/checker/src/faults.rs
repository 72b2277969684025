//! What was done to the nodes, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::cluster_config::ClusterConfig;
use crate::record::{Alliance, Entry, Fact};

pub struct Faults(Vec<Fault>);

struct Fault {
    action: String,
    nodes: Vec<u64>,
    /// Those of the nodes that came back with an empty or an old disk.
    disks_lost: Vec<u64>,
    clock_error_ms: i64,
    during_us: Range<u64>,
}

impl Faults {
    pub fn of(record: &[Entry]) -> Self {
        let mut faults = BTreeMap::new();
        for Entry { at_us, fact } in record {
            match fact {
                Fact::Fault { fault, action, nodes, disk, disk_lost, hours } => {
                    let disks_lost = match disk_lost {
                        Some(node) => vec![*node],
                        None if disk.is_null() || disk == "kept" => Vec::new(),
                        None => nodes.clone(),
                    };
                    let (action, nodes) = (action.clone(), nodes.clone());
                    let clock_error_ms = (hours.unwrap_or(0.0) * 3600.0).round() as i64 * 1000;
                    faults.insert(
                        fault,
                        Fault { action, nodes, disks_lost, clock_error_ms, during_us: *at_us..u64::MAX },
                    );
                }
                Fact::Healed { fault } => {
                    faults.entry(fault).and_modify(|fault| fault.during_us.end = *at_us);
                }
                _ => {}
            }
        }
        Self(faults.into_values().collect())
    }

    /// The nodes that suffered any fault at some time in the span. Wrong clocks and flipped bits excuse nothing, and are left out.
    pub fn nodes_hit(&self, span_us: Range<u64>) -> BTreeSet<u64> {
        let faults = self
            .within(span_us)
            .filter(|fault| !matches!(fault.action.as_str(), "shift_clock" | "flip_a_bit"));
        faults.flat_map(|fault| fault.nodes.iter().copied()).collect()
    }

    /// The nodes that lost their disks in the span, and those that were still out of reach at its end.
    pub fn disks_unavailable(&self, span_us: Range<u64>) -> BTreeSet<u64> {
        let away = self.nodes_hit(span_us.end..span_us.end.saturating_add(1));
        self.within(span_us).flat_map(|fault| fault.disks_lost.iter().copied()).chain(away).collect()
    }

    /// When the node was last let start again before this time. Its process began a moment later.
    pub fn last_restart_us(&self, node: u64, before_us: u64) -> Option<u64> {
        let kills = |fault: &Fault| matches!(fault.action.as_str(), "kill" | "power_loss");
        let stops = self.0.iter().filter(|fault| kills(fault) && fault.nodes.contains(&node));
        stops.map(|fault| fault.during_us.end).filter(|&end_us| end_us < before_us).max()
    }

    pub fn shifts_a_clock(&self) -> bool {
        self.0.iter().any(|fault| fault.action == "shift_clock")
    }

    /// The errors that the cluster's time may have had: those of the nodes' clocks, while as many were wrong as make a
    /// majority of the replicas.
    pub fn errors_of_the_cluster_ms(&self, replicas: u64) -> BTreeSet<i64> {
        let mut errors = BTreeSet::new();
        for at_us in self.0.iter().flat_map(|fault| [fault.during_us.start, fault.during_us.end]) {
            let mut by_node = BTreeMap::<u64, i64>::new();
            for fault in self.within(at_us..at_us.saturating_add(1)).filter(|fault| fault.clock_error_ms != 0)
            {
                fault
                    .nodes
                    .iter()
                    .for_each(|&node| *by_node.entry(node).or_default() += fault.clock_error_ms);
            }
            if by_node.len() as u64 > replicas / 2 {
                errors.extend(by_node.into_values());
            }
        }
        errors
    }

    pub fn all_healed_us(&self) -> u64 {
        self.0.iter().map(|fault| fault.during_us.end).max().unwrap_or(0)
    }

    /// The longest spans in which no replica could exchange messages with a majority, itself included.
    pub fn without_majority(&self, alliance: &Alliance, cluster_config: &ClusterConfig) -> Vec<Range<u64>> {
        let changes = self.0.iter().flat_map(|fault| [fault.during_us.start, fault.during_us.end]);
        let changes = Vec::from_iter(BTreeSet::from_iter(changes.chain(cluster_config.changes_us())));
        let mut spans: Vec<Range<u64>> = Vec::new();
        for pair in changes.windows(2).filter(|pair| !self.has_majority(alliance, cluster_config, pair[0])) {
            match spans.last_mut() {
                Some(last) if last.end == pair[0] => last.end = pair[1],
                _ => spans.push(pair[0]..pair[1]),
            }
        }
        spans
    }

    fn has_majority(&self, alliance: &Alliance, cluster_config: &ClusterConfig, at_us: u64) -> bool {
        let active: Vec<_> = self.within(at_us..at_us + 1).collect();
        let in_touch = |a, b| !active.iter().any(|fault| fault.separates(a, b, alliance.nodes));
        cluster_config.electorates_at(at_us).any(|replicas| {
            let reach = |a| replicas.iter().filter(|b| in_touch(a, **b)).count();
            replicas.iter().any(|replica| reach(*replica) > replicas.len() / 2)
        })
    }

    fn within(&self, span_us: Range<u64>) -> impl Iterator<Item = &Fault> {
        self.0
            .iter()
            .filter(move |fault| fault.during_us.start < span_us.end && span_us.start < fault.during_us.end)
    }
}

impl Fault {
    /// A one-way partition stops either the question or its answer. A partition of all nodes leaves each alone.
    /// A node that only half works may still help to save a version, so such a fault separates nobody.
    fn separates(&self, a: u64, b: u64, nodes: u64) -> bool {
        let (hits_a, hits_b) = (self.nodes.contains(&a), self.nodes.contains(&b));
        match self.action.as_str() {
            "partition" | "partition_one_way" if self.nodes.len() as u64 == nodes => a != b,
            "partition" | "partition_one_way" => hits_a != hits_b,
            "refuse_connections" | "block_outgoing" => a != b && hits_a && hits_b,
            "partition_from_followers" | "partition_from_sites" | "drop_new_connections" => false,
            "hang_disk" | "fill_disk" | "slow" | "shift_clock" | "flip_a_bit" => false,
            _ => hits_a || hits_b,
        }
    }
}
