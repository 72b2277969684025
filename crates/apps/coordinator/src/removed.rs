//! The marks that tell a starting node which nodes were removed or revoked.
//!
//! Its ledger is empty until it has heard from enough peers, and its kit may still list those nodes. So the data folder
//! has an empty file for each of them.

use std::collections::BTreeSet;
use std::io;

use parking_lot::Mutex;
use wardround_disk::Disk;
use wardround_ledger::NodeId;

use crate::peers::Peers;

const PREFIX: &str = "removed-";

pub struct Removed {
    disk: Disk,
    peers: Peers,
    marked: Mutex<BTreeSet<NodeId>>,
}

impl Removed {
    /// Shuts out the nodes that earlier boots marked.
    pub fn open(disk: Disk, peers: Peers) -> io::Result<Self> {
        let marked = disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect();
        peers.note_removed(&marked);
        Ok(Self { disk, peers, marked: Mutex::new(marked) })
    }

    /// A revoked node must not get the entries that follow, so it is shut out before the disk is waited for.
    pub fn shut_out(&self, removed: &BTreeSet<NodeId>) -> io::Result<()> {
        self.peers.note_removed(removed);
        let mut marked = self.marked.lock();
        for node in removed - &marked {
            self.disk.write_atomically(&format!("{PREFIX}{node}"), &[])?;
            marked.insert(node);
        }
        Ok(())
    }
}
