//! The network around the nodes: their addresses, and a proxy wherever the scenario needs one.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use wardround_identity::NodeAddress;

use super::links::{End, Links};
use crate::network::{Path, Proxy, Relay};
use crate::record::Fault;
use crate::scenario::{FaultAction, Scenario};

/// An agent has had over ten connections at a round's start, and each takes two open files in a relay.
const AGENTS_PER_RELAY: usize = 400;

#[derive(Default)]
pub struct Wiring {
    direct: Vec<NodeAddress>,
    /// The replicas that are to replace others, in order.
    newcomers: Vec<NodeAddress>,
    listening: BTreeMap<u64, SocketAddr>,
    /// By caller and callee.
    proxies: BTreeMap<(End, u64), Proxy>,
    /// For a run with many agents, these take the place of the sites' proxies. Each has its addresses by node.
    relays: Vec<(Relay, BTreeMap<u64, SocketAddr>)>,
    links: Links,
}

impl Wiring {
    pub fn new(scenario: &Scenario) -> io::Result<Self> {
        let founders = scenario.study.replicas + scenario.study.aggregators;
        let listening = free_addresses(founders + scenario.replacements())?;
        let links = Links::new(scenario, &Vec::from_iter(listening.keys().copied()));
        let address = |(&id, listen)| NodeAddress {
            id,
            url: format!("https://{listen}"),
            voter: id <= scenario.study.replicas || id > founders,
        };
        let (direct, newcomers) = listening.iter().map(address).partition(|node| node.id <= founders);
        let mut wiring = Self { direct, newcomers, listening, links, ..Self::default() };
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

    pub fn for_site(&self, site: usize) -> Vec<NodeAddress> {
        let Some(relay) = site.checked_rem(self.relays.len()) else {
            return self.as_seen_by(End::Sites, self.direct());
        };
        let address = |node: NodeAddress| NodeAddress {
            url: format!("https://{}", self.relays[relay].1[&node.id]),
            ..node
        };
        self.direct().into_iter().map(address).collect()
    }

    pub fn for_node(&self, from: u64) -> Vec<NodeAddress> {
        self.as_seen_by(End::Node(from), self.direct())
    }

    /// The addresses at which the operator and the readers reach these nodes.
    pub fn for_observers(&self, nodes: Vec<NodeAddress>) -> Vec<NodeAddress> {
        self.as_seen_by(End::Observers, nodes)
    }

    /// As in the kit that `alliance issue` makes, a newcomer does not vote until the log says so.
    pub fn in_kit_of(&self, node: u64) -> Vec<NodeAddress> {
        let so_far = self.newcomers.iter().filter(|new| new.id <= node);
        self.direct()
            .into_iter()
            .chain(so_far.map(|new| NodeAddress { voter: false, ..new.clone() }))
            .collect()
    }

    /// Puts a fault's effect on the network in place, or lifts it.
    pub fn set_fault(&self, fault: &Fault, in_place: bool) {
        self.links.set_fault(fault, in_place);
    }

    fn as_seen_by(&self, caller: End, nodes: Vec<NodeAddress>) -> Vec<NodeAddress> {
        let address = |node: NodeAddress| match self.proxies.get(&(caller, node.id)) {
            Some(proxy) => NodeAddress { url: format!("https://{}", proxy.address), ..node },
            None => node,
        };
        nodes.into_iter().map(address).collect()
    }

    fn start_proxies(&mut self, scenario: &Scenario) -> io::Result<()> {
        let hits_clients = scenario.has_fault(FaultAction::affects_client_links);
        let mut callers = Vec::from_iter(hits_clients.then_some(End::Observers));
        if hits_clients || scenario.network.coordinator_mbit.is_some() {
            match scenario.studies().map(|it| it.study.enrolled).sum::<usize>().div_ceil(AGENTS_PER_RELAY) {
                ..=1 => callers.push(End::Sites),
                relays => (0..relays).try_for_each(|_| self.start_relay())?,
            }
        }
        callers
            .extend(self.listening.keys().copied().map(End::Node).filter(|_| scenario.shapes_node_links()));
        for caller in callers {
            for (&node, &address) in self.listening.iter().filter(|(node, _)| caller != End::Node(**node)) {
                self.proxies.insert((caller, node), Proxy::start(address, self.links.path(caller, node))?);
            }
        }
        Ok(())
    }

    fn start_relay(&mut self) -> io::Result<()> {
        let way = |(&node, &address)| (node, address, self.links.path(End::Sites, node));
        let ways: Vec<_> = self.listening.iter().map(way).collect();
        self.relays.push(Relay::start(move || {
            let (mut proxies, mut addresses) = (Vec::new(), BTreeMap::new());
            for (node, to, path) in ways {
                addresses.insert(
                    node,
                    proxies.push_mut(Proxy::start(to, Path { has_own_address: true, ..path })?).address,
                );
            }
            Ok((proxies, addresses))
        })?);
        Ok(())
    }
}

/// Ports on a loopback address of this run's own, so that nothing else takes a node's port while it is down.
fn free_addresses(nodes: u64) -> io::Result<BTreeMap<u64, SocketAddr>> {
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
    let listeners = (0..nodes).map(|_| TcpListener::bind((host, 0))).collect::<io::Result<Vec<_>>>()?;
    (1..).zip(&listeners).map(|(id, listener)| Ok((id, listener.local_addr()?))).collect()
}
