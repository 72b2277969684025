//! The network around the nodes: their addresses, and a proxy wherever the scenario needs one.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use parking_lot::Mutex;
use tokio::sync::watch;
use wardround_identity::NodeAddress;

use crate::network::{Direction, Path, Proxy, Rate};
use crate::scenario::Scenario;
use crate::world::seconds;

#[derive(Default)]
pub struct Wiring {
    direct: Vec<NodeAddress>,
    /// The replicas that are to replace others, in order.
    newcomers: Vec<NodeAddress>,
    listening: BTreeMap<u64, SocketAddr>,
    /// By the node that they lead to.
    for_sites: BTreeMap<u64, Proxy>,
    /// By caller and callee.
    between_nodes: BTreeMap<(u64, u64), Proxy>,
    /// By sender and receiver.
    is_cut: BTreeMap<(u64, u64), watch::Sender<bool>>,
    cuts: Mutex<Vec<Cut>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    pub side: Vec<u64>,
    /// The side still hears the others.
    pub one_way: bool,
}

impl Wiring {
    pub fn new(scenario: &Scenario) -> io::Result<Self> {
        let founders = scenario.study.replicas + scenario.study.aggregators;
        let listening = free_addresses(founders + scenario.replacements())?;
        let pairs = listening.keys().flat_map(|a| listening.keys().map(|b| (*a, *b))).filter(|(a, b)| a != b);
        let is_cut = pairs.map(|pair| (pair, watch::Sender::new(false))).collect();
        let address = |(&id, listen)| NodeAddress {
            id,
            url: format!("https://{listen}"),
            voter: id <= scenario.study.replicas || id > founders,
        };
        let (direct, newcomers) = listening.iter().map(address).partition(|node| node.id <= founders);
        let mut wiring = Self { direct, newcomers, listening, is_cut, ..Self::default() };
        wiring.start_proxies(scenario)?;
        Ok(wiring)
    }

    /// For nodes on other machines, whose network is real.
    pub fn straight_to(direct: Vec<NodeAddress>) -> Self {
        Self { direct, ..Self::default() }
    }

    pub fn listening(&self, node: u64) -> SocketAddr {
        self.listening[&node]
    }

    /// The founders' addresses, past every proxy.
    pub fn direct(&self) -> Vec<NodeAddress> {
        self.direct.clone()
    }

    /// With those that have yet to join.
    pub fn with_newcomers(&self) -> Vec<NodeAddress> {
        [&self.direct[..], &self.newcomers].concat()
    }

    pub fn for_sites(&self) -> Vec<NodeAddress> {
        self.addresses(|to| self.for_sites.get(&to))
    }

    pub fn for_node(&self, from: u64) -> Vec<NodeAddress> {
        self.addresses(|to| self.between_nodes.get(&(from, to)))
    }

    /// As in the kit that `alliance issue` makes, a newcomer does not vote until the log says so.
    pub fn in_kit_of(&self, node: u64) -> Vec<NodeAddress> {
        let so_far = self.newcomers.iter().filter(|new| new.id <= node);
        self.direct()
            .into_iter()
            .chain(so_far.map(|new| NodeAddress { voter: false, ..new.clone() }))
            .collect()
    }

    /// Cuts may overlap: a link works when none of them crosses it.
    pub fn set_cut(&self, cut: Cut, in_place: bool) {
        let mut cuts = self.cuts.lock();
        if in_place {
            cuts.push(cut);
        } else if let Some(index) = cuts.iter().position(|other| *other == cut) {
            cuts.remove(index);
        }
        for ((from, to), is_cut) in &self.is_cut {
            is_cut.send_replace(cuts.iter().any(|cut| cut.stops(*from, *to, self.listening.len())));
        }
    }

    fn addresses<'a>(&self, proxy_to: impl Fn(u64) -> Option<&'a Proxy>) -> Vec<NodeAddress> {
        let address = |node: NodeAddress| match proxy_to(node.id) {
            Some(proxy) => NodeAddress { url: format!("https://{}", proxy.address), ..node },
            None => node,
        };
        self.direct().into_iter().map(address).collect()
    }

    fn start_proxies(&mut self, scenario: &Scenario) -> io::Result<()> {
        let network = &scenario.network;
        let rates = || -> BTreeMap<u64, Vec<Rate>> {
            self.listening
                .keys()
                .map(|id| (*id, network.coordinator_mbit.iter().copied().map(Rate::mbit).collect()))
                .collect()
        };
        let (sending, receiving) = (rates(), rates());
        for (id, address) in self.listening.iter().filter(|_| network.coordinator_mbit.is_some()) {
            let limited = |rates: &Vec<Rate>| Direction { rates: rates.clone(), ..Direction::default() };
            let path =
                Path { outbound: limited(&receiving[id]), inbound: limited(&sending[id]), ..Path::default() };
            self.for_sites.insert(*id, Proxy::start(*address, path)?);
        }
        let direction = |from, to| Direction {
            rates: [&sending[&from][..], &receiving[&to]].concat(),
            delay: seconds(network.replica_rtt_ms / 2e3),
            cut: Some(self.is_cut[&(from, to)].subscribe()),
        };
        for &(from, to) in self.is_cut.keys().filter(|_| scenario.shapes_node_links()) {
            let path =
                Path { outbound: direction(from, to), inbound: direction(to, from), ..Path::default() };
            self.between_nodes.insert((from, to), Proxy::start(self.listening[&to], path)?);
        }
        Ok(())
    }
}

impl Cut {
    /// To partition all nodes is to cut each off from every other.
    fn stops(&self, from: u64, to: u64, nodes: usize) -> bool {
        let (leaves, enters) = (self.side.contains(&from), self.side.contains(&to));
        self.side.len() == nodes || (leaves && !enters) || (enters && !leaves && !self.one_way)
    }
}

/// Ports on a loopback address of this run's own, so that nothing else takes a node's port while it is down.
fn free_addresses(nodes: u64) -> io::Result<BTreeMap<u64, SocketAddr>> {
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
    let listeners = (0..nodes).map(|_| TcpListener::bind((host, 0))).collect::<io::Result<Vec<_>>>()?;
    (1..).zip(&listeners).map(|(id, listener)| Ok((id, listener.local_addr()?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_stops_both_directions_and_a_one_way_partition_only_what_the_side_sends() {
        let stopped = |one_way| {
            let cut = Cut { side: vec![1, 2], one_way };
            [(1, 2), (1, 3), (3, 1), (3, 4)].map(|(from, to)| cut.stops(from, to, 5))
        };
        assert_eq!(stopped(false), [false, true, true, false]);
        assert_eq!(stopped(true), [false, true, false, false]);
    }
}
