//! The nodes that a caller knows, as they come and go. An address needs no trust: a node proves itself in the handshake.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use wardround_identity::{Kit, NodeAddress, Role};
use wardround_net::blocking;
use wardround_protocol::{ClusterConfig, Invitation};

use super::link::Link;
use super::picker::Picker;

/// The most links that a caller makes. It bounds what a lying coordinator can make it hold.
const MOST_LINKS: usize = 1024;

pub struct Addresses<L> {
    kit: Kit,
    /// A link to every node that the caller has known. The list only grows, so that a transfer can go on borrowing its
    /// link. The caller knows a node by its index here.
    links: boxcar::Vec<L>,
    book: Mutex<Book>,
}

struct Book {
    revision: u64,
    /// The nodes as of that revision. A restored cluster names no address of a node that has not moved since.
    nodes: Vec<NodeAddress>,
    indexes: BTreeMap<(u64, String), usize>,
    /// The indexes of the nodes that do not vote.
    aggregators: BTreeSet<usize>,
}

impl<L: Link> Addresses<L> {
    /// `links` are for the kit's addresses.
    pub fn new(kit: Kit, links: Vec<L>) -> Self {
        let indexes = kit.nodes.iter().map(|node| (node.id, node.url.clone())).zip(0..).collect();
        let aggregators = (0..kit.nodes.len()).filter(|&node| !kit.nodes[node].voter).collect();
        let book = Mutex::new(Book { revision: 0, nodes: kit.nodes.clone(), indexes, aggregators });
        Self { kit, links: links.into_iter().collect(), book }
    }

    pub fn map_links(self, change: impl FnMut(L) -> L) -> Self {
        Self { links: self.links.into_iter().map(change).collect(), ..self }
    }

    /// Puts nodes in the caller's order of preference. Sites are many, so they spread over the nodes. Other callers
    /// keep to the order in which the nodes are listed.
    pub fn rank(&self, nodes: Vec<usize>) -> Vec<usize> {
        if self.kit.role() == Role::Site { Picker::rank_for(&self.kit.name(), nodes) } else { nodes }
    }

    pub fn are_pinned(&self) -> bool {
        self.kit.is_pinned()
    }

    /// The revision of the last cluster configuration learned.
    pub fn revision(&self) -> u64 {
        self.book.lock().revision
    }

    /// The index of each address that the node with this id has had.
    pub fn indexes_of(&self, id: u64) -> Vec<usize> {
        self.book
            .lock()
            .indexes
            .iter()
            .filter(|((node, _), _)| *node == id)
            .map(|(_, &index)| index)
            .collect()
    }

    /// Where the site's team is to upload, if the cluster has aggregators.
    pub fn node_for_team(&self, invitation: &Invitation) -> Option<usize> {
        let book = self.book.lock();
        book.nodes.iter().find(|node| !node.voter)?;
        let id = invitation
            .node_for_team_of(&self.kit.name(), &book.nodes.iter().map(|node| node.id).collect())?;
        let node = book.nodes.iter().find(|node| node.id == id)?;
        book.indexes.get(&(id, node.url.clone())).copied()
    }

    pub fn is_aggregator(&self, node: usize) -> bool {
        self.book.lock().aggregators.contains(&node)
    }

    pub fn link(&self, node: usize) -> &L {
        &self.links[node]
    }

    pub fn links(&self) -> impl Iterator<Item = &L> {
        self.links.iter().map(|(_, link)| link)
    }

    /// Stores the addresses in the kit, for the next start.
    pub async fn store(&self, cluster_config: ClusterConfig) {
        let kit = self.kit.clone();
        blocking(move || kit.store_addresses(|known| cluster_config.update(known))).await;
    }

    /// Makes a link to each new node, and returns all of the cluster configuration's nodes in the caller's order of preference. It returns
    /// `None` if the cluster configuration is old, or of no use.
    pub fn link_up(&self, cluster_config: &ClusterConfig) -> Option<Vec<usize>> {
        let mut book = self.book.lock();
        let nodes = cluster_config.update(&book.nodes);
        let fits = self.links.count() + nodes.len() <= MOST_LINKS && NodeAddress::check_all(&nodes).is_ok();
        if cluster_config.revision <= book.revision || !fits {
            return None;
        }
        (book.revision, book.nodes) = (cluster_config.revision, nodes.clone());
        let index = |node: NodeAddress| {
            let (key, votes) = ((node.id, node.url.clone()), node.voter);
            if !book.indexes.contains_key(&key) {
                book.indexes.insert(key.clone(), self.links.push(self.link(0).beside(node)?));
            }
            let index = book.indexes[&key];
            _ = if votes { book.aggregators.remove(&index) } else { book.aggregators.insert(index) };
            Some(index)
        };
        let indexes = nodes.into_iter().map(index).collect::<Option<_>>()?;
        Some(self.rank(indexes))
    }
}
