//! The marks that tell a starting node which nodes were removed or revoked.
//!
//! Its ledger is empty until it has heard from enough peers, and its kit may still list those nodes. So the data folder
//! has a file for each of them. The kit may list no other node, so each mark holds the addresses of those that had joined.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use parking_lot::Mutex;
use wardround_disk::Disk;
use wardround_ledger::NodeId;
use wardround_protocol::ClusterConfig;

const PREFIX: &str = "removed-";

/// What a mark holds, as JSON: a cluster configuration's revision, and its addresses.
type Mark = (u64, BTreeMap<NodeId, String>);

pub struct Removed {
    disk: Disk,
    marked: Mutex<BTreeSet<NodeId>>,
}

impl Removed {
    pub fn open(disk: Disk) -> io::Result<Self> {
        let marked = disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect();
        Ok(Self { disk, marked: Mutex::new(marked) })
    }

    pub fn marked(&self) -> BTreeSet<NodeId> {
        self.marked.lock().clone()
    }

    pub fn mark(&self, cluster_config: &ClusterConfig) -> io::Result<()> {
        let ClusterConfig { revision, addresses, removed, .. } = cluster_config;
        let mut marked = self.marked.lock();
        for node in removed - &marked {
            self.disk
                .write_atomically(&format!("{PREFIX}{node}"), &serde_json::to_vec(&(revision, addresses))?)?;
            marked.insert(node);
        }
        Ok(())
    }
}

/// The node's address in the latest mark that has one. A mark that cannot be read has none.
pub fn address_in_marks(disk: &Disk, node: NodeId) -> Option<String> {
    let names = disk.list().ok()?.into_iter().filter(|name| name.starts_with(PREFIX));
    let marks = names.filter_map(|name| serde_json::from_slice::<Mark>(&disk.read(&name).ok()?).ok());
    let found = marks.filter_map(|(revision, mut addresses)| Some((revision, addresses.remove(&node)?)));
    found.max().map(|(_, url)| url)
}
