//! The state machine's memory on disk.
//!
//! The file holds it twice, and the copies are overwritten one after the other. A power cut can tear only one, a
//! flipped bit cannot undo a write-ahead record, and old secrets are overwritten where they lie. It is also quicker than renaming
//! a new file into place, which waits for the file system's journal.
//!
//! Each copy says by its hash whether an earlier release wrote it, so converting the file is just another such overwrite.

mod conversion;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_disk::{Disk, File};
use wardround_identity::{Digest, Name, PublicKey, codec};
use wardround_protocol::release::STATE_FORMATS;
use zeroize::Zeroizing;

use super::stopped::Stopped;
use crate::machine::{Identity, Memory};

#[derive(Clone)]
pub(super) struct Store {
    file: Arc<File>,
    owner: Owner,
}

/// Whose memory it is. Each study numbers its rounds for itself, so another's memory would make the site refuse them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Owner {
    root: PublicKey,
    site: Name,
    /// The digest of the charter.
    study: Digest,
}

pub(super) const FILE: &str = "memory";
/// A page, so that writing one copy never touches the other. The memory takes less than half of it.
const COPY_BYTES: usize = 4096;

/// What the agent with this state folder last stored, secrets and all, for simulating a site that turns hostile.
pub fn stored_memory(state_folder: &Path) -> Option<Memory> {
    newest(std::fs::read(state_folder.join(FILE)).ok()?).map(|(_, memory)| memory)
}

/// Whether an agent has kept its state in this folder.
pub fn is_state_folder(folder: &Path) -> bool {
    folder.join(FILE).is_file()
}

/// The digest of the charter that this state folder serves, if an agent has used it.
pub fn charter_served_by(folder: &Path) -> Option<Digest> {
    newest(std::fs::read(folder.join(FILE)).ok()?).map(|(owner, _)| owner.study)
}

/// Like [`stored_memory`], for a state folder that is open already.
pub fn memory_on(disk: &Disk) -> Option<Memory> {
    newest(disk.read(FILE).ok()?).map(|(_, memory)| memory)
}

impl Store {
    pub fn open(disk: &Disk, me: &Identity, study: Digest) -> Result<(Self, Memory), Stopped> {
        let format = disk.format(STATE_FORMATS.newest)?;
        STATE_FORMATS.check(format).map_err(|unknown| Stopped::UnknownFormat(disk.path().into(), unknown))?;
        let owner = Owner { root: me.root, site: me.name.clone(), study };
        let bytes = match disk.read(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let empty = encode(&owner, &Memory::default()).repeat(2);
                disk.write_atomically(FILE, &empty).map(|()| empty)
            }
            read => read,
        };
        let (found, memory) = newest(bytes?).ok_or_else(|| Stopped::DamagedState(disk.path().join(FILE)))?;
        // One start with the wrong kit, which joined no round, does not spoil the folder.
        if found != owner && memory != Memory::default() {
            return Err(Stopped::ForeignState(disk.path().into()));
        }
        // The last run may have died between a write and its sync, and this one is about to act on that write.
        let store = Self { file: Arc::new(disk.open_file(FILE)?), owner };
        store.file.sync()?;
        disk.sync_dir()?;
        // The mark comes first, so that an old agent names the format and does not call the file damaged.
        disk.raise_format(STATE_FORMATS.newest)?;
        store.mend(&memory)?;
        Ok((store, memory))
    }

    /// Returns once the memory would outlast a power cut.
    pub fn save(&self, memory: &Memory) -> io::Result<()> {
        let copy = encode(&self.owner, memory);
        (0..2).try_for_each(|index| self.write(index, &copy))
    }

    /// Rewrites the copies that are torn, old or in an old format. The one from which `memory` came is left until last.
    fn mend(&self, memory: &Memory) -> io::Result<()> {
        let (copy, mut found) = (encode(&self.owner, memory), Zeroizing::new(vec![0; COPY_BYTES]));
        let is_first_whole = self.file.read_at(offset(0), &mut found).is_ok() && decode(&found).is_some();
        let order = if is_first_whole { [1, 0] } else { [0, 1] };
        order.into_iter().try_for_each(|index| match self.file.read_at(offset(index), &mut found) {
            Ok(()) if found == copy => Ok(()),
            _ => self.write(index, &copy),
        })
    }

    fn write(&self, index: u64, copy: &[u8]) -> io::Result<()> {
        self.file.write_at(offset(index), copy)?;
        self.file.sync()
    }
}

/// The newest whole copy in the file. That is the first whole one, because a save writes the copies in order.
fn newest(file: Vec<u8>) -> Option<(Owner, Memory)> {
    Zeroizing::new(file).chunks(COPY_BYTES).find_map(decode)
}

fn offset(index: u64) -> u64 {
    index * COPY_BYTES as u64
}

/// The hash of the rest, the body's length, the body, and zeros.
fn encode(owner: &Owner, memory: &Memory) -> Zeroizing<Vec<u8>> {
    let body = Zeroizing::new(codec::encode(&(owner, memory)));
    let mut copy = Zeroizing::new(vec![0; COPY_BYTES]);
    let (hash, rest) = copy.split_at_mut(size_of::<Digest>());
    let (length, padded) = rest.split_at_mut(size_of::<u16>());
    length.copy_from_slice(&(body.len() as u16).to_le_bytes());
    padded[..body.len()].copy_from_slice(&body);
    hash.copy_from_slice(hash_of(rest).as_bytes());
    copy
}

fn decode(copy: &[u8]) -> Option<(Owner, Memory)> {
    let (hash, rest) = copy.split_first_chunk()?;
    if hash == hash_of(rest).as_bytes() {
        codec::decode(body_of(rest)?).ok()
    } else if hash == Digest::of(rest).as_bytes() {
        conversion::decode_old(body_of(rest)?)
    } else {
        None
    }
}

/// Formats 1 and 2 have the plain hash. Hashing that again makes no copy of the secrets.
fn hash_of(rest: &[u8]) -> Digest {
    Digest::of_value("wardround site memory v3", &Digest::of(rest))
}

fn body_of(rest: &[u8]) -> Option<&[u8]> {
    let (length, padded) = rest.split_first_chunk()?;
    padded.get(..u16::from_le_bytes(*length).into())
}
