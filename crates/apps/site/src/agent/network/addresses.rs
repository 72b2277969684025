//! The nodes that a site knows, as they come and go. An address needs no trust: a node proves itself in the handshake.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::info;
use wardround_identity::{Digest, Kit, NodeAddress};
use wardround_net::blocking;
use wardround_protocol::Lineup;

use crate::agent::Link;

/// Bounds what a lying coordinator can make a site hold.
const MOST_LINKS: usize = 1024;

pub struct Addresses<L> {
    kit: Kit,
    /// It only grows, so that a transfer can go on borrowing its link. The site knows a node by its index here.
    links: boxcar::Vec<L>,
    book: Mutex<Book>,
    /// The nodes that are in the cluster, in this site's own order of preference. Never empty.
    ranking: watch::Sender<Vec<usize>>,
}

struct Book {
    revision: u64,
    indexes: BTreeMap<(u64, String), usize>,
}

impl<L: Link> Addresses<L> {
    /// `links` are for the kit's addresses, and there is at least one.
    pub fn new(kit: Kit, links: Vec<L>) -> Self {
        let indexes = kit.nodes.iter().map(|node| (node.id, node.url.clone())).zip(0..).collect();
        let ranking = watch::Sender::new(ranked(&kit, (0..links.len()).collect()));
        Self {
            kit,
            links: links.into_iter().collect(),
            book: Mutex::new(Book { revision: 0, indexes }),
            ranking,
        }
    }

    pub fn are_pinned(&self) -> bool {
        self.kit.is_pinned()
    }

    /// Of the last lineup learned.
    pub fn revision(&self) -> u64 {
        self.book.lock().revision
    }

    pub fn link(&self, node: usize) -> &L {
        &self.links[node]
    }

    pub fn links(&self) -> impl Iterator<Item = &L> {
        self.links.iter().map(|(_, link)| link)
    }

    pub fn ranking(&self) -> watch::Receiver<Vec<usize>> {
        self.ranking.subscribe()
    }

    /// The node that the site polls whenever it can.
    pub fn home(&self) -> usize {
        self.ranking.borrow()[0]
    }

    pub fn after(&self, node: usize) -> usize {
        let ranking = self.ranking.borrow();
        let place = ranking.iter().position(|&ranked| ranked == node);
        ranking[place.map_or(0, |place| (place + 1) % ranking.len())]
    }

    /// Also stores the addresses in the kit, for the next start.
    pub async fn learn(&self, lineup: Lineup) {
        let Some(nodes) = self.link_up(&lineup) else { return };
        info!("the coordinator's nodes have changed; there are {} now", nodes.len());
        self.ranking.send_replace(nodes);
        let kit = self.kit.clone();
        blocking(move || kit.store_addresses(|known| lineup.update(known))).await;
    }

    /// `None` if the lineup is old, or of no use.
    fn link_up(&self, lineup: &Lineup) -> Option<Vec<usize>> {
        let mut book = self.book.lock();
        let nodes = lineup.update(&self.kit.nodes);
        let fits = self.links.count() + nodes.len() <= MOST_LINKS && NodeAddress::check_all(&nodes).is_ok();
        if lineup.revision <= book.revision || !fits {
            return None;
        }
        book.revision = lineup.revision;
        let index = |node: NodeAddress| {
            let key = (node.id, node.url.clone());
            if !book.indexes.contains_key(&key) {
                book.indexes.insert(key.clone(), self.links.push(self.link(0).beside(node)?));
            }
            Some(book.indexes[&key])
        };
        let indexes = ranked(&self.kit, nodes.into_iter().map(index).collect::<Option<_>>()?);
        (indexes != *self.ranking.borrow()).then_some(indexes)
    }
}

/// Each site ranks the nodes by a hash, so that sites spread evenly, and so do those of a node that dies.
fn ranked(kit: &Kit, mut nodes: Vec<usize>) -> Vec<usize> {
    nodes
        .sort_by_cached_key(|&index| Digest::of_value("wardround node rank v1", &(kit.name(), index as u64)));
    nodes
}
