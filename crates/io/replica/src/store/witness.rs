//! The *witness*: a note of what the log's folder holds, which is kept outside that folder, in memory.
//!
//! It outlasts a crash of the process, but no backup or snapshot of a disk has it, and a loss of power erases it. It is
//! brought up to date before each write is confirmed. So a folder that matches it has lost nothing of what the process
//! which wrote it had promised. `crate::recovery` finds out whether another process has run since.

use std::io;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use wardround_disk::{Disk, File};
use wardround_planted::{Bug, is_planted};

use super::seal::{seal, unseal};
use crate::NodeId;
use crate::types::lock;

const FILE: &str = "witness";

pub(crate) struct Witness {
    /// `None` if the machine has no place for it. It then lasts only as long as this process.
    file: Option<File>,
    note: Mutex<Note>,
}

/// What a node's disk holds. It is made of two hashes, so that a farewell can do without the second.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    /// Of the node's id, its vote and its last entry's id, which stands for the whole log. Peers' disks are often alike,
    /// so without the node's id one node's witness could vouch for another.
    pub log: [u8; 16],
    pub incarnations: [u8; 16],
}

/// Says that a disk holds all that its node had promised by the end of one incarnation.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub incarnation: u64,
    /// The peer that was given that incarnation's farewell, and so the only one to know whether it has been used.
    pub farewell_at: Option<NodeId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Note {
    /// The disk before and after the write that is under way. They are equal between writes.
    pub disks: [Fingerprint; 2],
    /// `None` until the node has caught up.
    pub claim: Option<Claim>,
}

impl Witness {
    /// Takes over the claim of the last process on this machine, if that was about a disk like this one.
    pub fn open(folder: Option<Disk>, disk: Fingerprint) -> io::Result<Self> {
        let file = folder.as_ref().map(|folder| folder.open_or_create(FILE)).transpose()?;
        let bytes = folder.map(|folder| folder.read(FILE)).transpose()?.unwrap_or_default();
        let claim = unseal::<Note>(&bytes).ok().flatten().and_then(|left| left.claim_for(disk));
        let this = Self { file, note: Mutex::new(Note { disks: [disk; 2], claim }) };
        match this.change(|_| {}) {
            // Only the first write needs room, so the file is then empty, and claims nothing.
            Err(error) if error.kind() == io::ErrorKind::StorageFull && bytes.is_empty() => {
                tracing::warn!("this node goes on without a witness of its log: {error}");
                Ok(Self { file: None, ..this })
            }
            written => written.map(|()| this),
        }
    }

    pub fn claim(&self) -> Option<Claim> {
        lock(&self.note).claim
    }

    pub fn set_claim(&self, claim: Option<Claim>) -> io::Result<()> {
        self.change(|note| note.claim = claim)
    }

    /// The disk after the last write that was finished.
    pub fn disk(&self) -> Fingerprint {
        lock(&self.note).disks[0]
    }

    /// A crash may leave the disk as it is or as `next`, and nothing is promised on `next` until the write has ended.
    pub(super) fn begin_write(&self, next: Fingerprint) -> io::Result<()> {
        self.change(|note| note.disks[1] = next)
    }

    pub(super) fn end_write(&self) -> io::Result<()> {
        self.change(|note| note.disks[0] = note.disks[1])
    }

    fn change(&self, change: impl FnOnce(&mut Note)) -> io::Result<()> {
        let mut note = lock(&self.note);
        change(&mut note);
        self.file.as_ref().map_or(Ok(()), |file| file.write_at(0, &seal(&*note)?))
    }
}

impl Note {
    pub fn claim_for(&self, disk: Fingerprint) -> Option<Claim> {
        self.claim.filter(|_| self.disks.contains(&disk) || is_planted(Bug::WitnessOfAnyDisk))
    }
}
