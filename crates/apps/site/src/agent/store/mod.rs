//! The state machine's memory on disk.
//!
//! The file holds it four times, in two pairs. A save writes one pair, syncs, and then writes the other, which the next save
//! takes first. So a save costs one sync, a power cut can tear only one pair, a flipped bit cannot undo a write-ahead record,
//! and old secrets are overwritten where they lie. Renaming a new file into place would wait for the file system's journal.
//!
//! Each copy says by its hash whether an earlier release wrote it, so converting the file is just another such overwrite.

mod conversion;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wardround_disk::{Disk, File};
use wardround_identity::{Digest, Kit, Name, PublicKey, SigningKey, codec};
use wardround_protocol::release::STATE_FORMATS;
use zeroize::Zeroizing;

use super::stopped::Stopped;
use crate::machine::{Identity, Memory};

#[derive(Clone)]
pub(crate) struct MemoryFile {
    file: Arc<File>,
    owner: Owner,
    /// Encrypts the secrets. Erasing them takes no key.
    key: Option<SigningKey>,
    /// The number of the last save, which each copy holds.
    serial: Arc<Mutex<u64>>,
}

/// Whose memory it is. Each study numbers its rounds for itself, so another's memory would make the site refuse them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Owner {
    root: PublicKey,
    site: Name,
    /// The digest of the charter.
    study: Digest,
}

/// What one copy holds.
struct Saved {
    serial: u64,
    owner: Owner,
    memory: Memory,
}

pub(super) const FILE: &str = "memory";
/// A page, so that writing one copy never touches the other. The memory takes less than half of it.
const COPY_BYTES: usize = 4096;
const COPIES: u64 = 4;

/// What the agent with this state folder last stored, with its secrets encrypted, for simulating a site that turns hostile.
pub fn stored_memory(state_folder: &Path) -> Option<Memory> {
    newest(std::fs::read(state_folder.join(FILE)).ok()?).map(|it| it.memory)
}

/// Whether an agent has kept its state in this folder.
pub fn is_state_folder(folder: &Path) -> bool {
    folder.join(FILE).is_file()
}

/// The digest of the charter that this state folder serves, if an agent has used it.
pub fn charter_served_by(folder: &Path) -> Option<Digest> {
    newest(std::fs::read(folder.join(FILE)).ok()?).map(|it| it.owner.study)
}

/// Whether this site's agent for this charter has kept its state in the folder.
pub fn has_served(folder: &Path, kit: &Kit, study: Digest) -> bool {
    let owner = Owner { root: kit.root, site: kit.name(), study };
    std::fs::read(folder.join(FILE)).ok().and_then(newest).is_some_and(|saved| saved.owner == owner)
}

/// Fails if an agent of this kit and charter would refuse the folder as another's.
pub fn check_state_owner(folder: &Path, kit: &Kit, study: Digest) -> Result<(), Stopped> {
    let owner = Owner { root: kit.root, site: kit.name(), study };
    match std::fs::read(folder.join(FILE)).ok().and_then(newest) {
        Some(saved) if saved.is_foreign_to(&owner) => Err(Stopped::ForeignState(folder.into())),
        _ => Ok(()),
    }
}

/// Like [`stored_memory`], for a state folder that is open already.
pub fn memory_on(disk: &Disk) -> Option<Memory> {
    newest(disk.read(FILE).ok()?).map(|it| it.memory)
}

impl Saved {
    /// One start with the wrong kit, which joined no round, does not spoil the folder.
    fn is_foreign_to(&self, owner: &Owner) -> bool {
        self.owner != *owner && self.memory != Memory::default()
    }
}

/// Whether opening the memory would convert the folder.
pub(super) fn is_of_an_earlier_release(disk: &Disk) -> io::Result<bool> {
    Ok(disk.has_format() && disk.format(STATE_FORMATS.newest)? < STATE_FORMATS.newest)
}

/// Empties the memory in a state folder that no agent is using. It still says whose folder that is.
pub(super) fn forget(disk: &Disk) -> io::Result<()> {
    match disk.read(FILE).ok().and_then(newest) {
        Some(Saved { owner, .. }) => disk.write_atomically(FILE, &empty_file(&owner)),
        None => disk.remove(FILE),
    }
}

fn empty_file(owner: &Owner) -> Vec<u8> {
    encode(0, owner, &Memory::default()).repeat(COPIES as usize)
}

/// Overwrites the secrets in a state folder that no agent is using.
pub(super) fn erase_secrets(disk: &Disk) -> io::Result<()> {
    let Some(Saved { serial, owner, mut memory }) = disk.read(FILE).ok().and_then(newest) else {
        return Ok(());
    };
    if !memory.has_secrets() {
        return Ok(());
    }
    memory.forget_secrets(owner.study);
    MemoryFile { file: disk.open_file(FILE)?.into(), owner, key: None, serial: Arc::new(serial.into()) }
        .save(&memory)
}

impl MemoryFile {
    pub fn open(disk: &Disk, me: &Identity, study: Digest) -> Result<(Self, Memory), Stopped> {
        let format = disk.format(STATE_FORMATS.newest)?;
        STATE_FORMATS.check(format).map_err(|unknown| Stopped::UnknownFormat(disk.path().into(), unknown))?;
        let owner = Owner { root: me.root, site: me.name.clone(), study };
        let bytes = match disk.read(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let empty = empty_file(&owner);
                disk.write_atomically(FILE, &empty).map(|()| empty)
            }
            read => read,
        };
        let saved = newest(bytes?).ok_or_else(|| Stopped::DamagedState(disk.path().join(FILE)))?;
        if saved.is_foreign_to(&owner) {
            return Err(Stopped::ForeignState(disk.path().into()));
        }
        let Saved { serial, memory, .. } = saved;
        // The last run may have died between a write and its sync, and this one is about to act on that write.
        let store = Self {
            file: Arc::new(disk.open_file(FILE)?),
            owner,
            key: Some(me.key.clone()),
            serial: Arc::new(serial.into()),
        };
        store.file.sync()?;
        disk.sync_dir()?;
        // The mark comes first, so that an old agent names the format and does not call the file damaged.
        disk.raise_format(STATE_FORMATS.newest)?;
        store.mend(&memory)?;
        Ok((store, memory.decrypted(&me.key)))
    }

    /// Returns once the memory would outlast a power cut.
    pub fn save(&self, memory: &Memory) -> io::Result<()> {
        match &self.key {
            Some(key) => self.write_pairs(&memory.clone().encrypted(key))?,
            None => self.write_pairs(memory)?,
        }
        // No further save may come for long, and only a sync makes sure that the last secrets have left the disk.
        if memory.has_secrets() { Ok(()) } else { self.file.sync() }
    }

    fn write_pairs(&self, memory: &Memory) -> io::Result<()> {
        let mut serial = self.serial.lock();
        *serial += 1;
        let pair = Zeroizing::new(encode(*serial, &self.owner, memory).repeat(2));
        let [first, second] = [*serial, *serial + 1].map(|serial| offset(serial % 2 * 2));
        self.file.write_at(first, &pair)?;
        self.file.sync()?;
        self.file.write_at(second, &pair)
    }

    /// Rewrites the copies that are missing, torn, old or in an old format. The first of the newest is left until last.
    fn mend(&self, memory: &Memory) -> io::Result<()> {
        let (copy, mut found) =
            (encode(*self.serial.lock(), &self.owner, memory), Zeroizing::new(vec![0; COPY_BYTES]));
        let mut wrong = Vec::new();
        for index in (0..COPIES).rev() {
            let is_read = self.file.read_at(offset(index), &mut found).is_ok();
            if !is_read || found != copy {
                wrong.push((decode(&found).filter(|_| is_read).map(|it| it.serial), index));
            }
        }
        wrong.sort_by_key(|&(serial, _)| serial);
        wrong.into_iter().try_for_each(|(_, index)| {
            self.file.write_at(offset(index), &copy).and_then(|()| self.file.sync())
        })
    }
}

/// The newest whole copy in the file. Earlier releases numbered none, and wrote the first one first.
fn newest(file: Vec<u8>) -> Option<Saved> {
    Zeroizing::new(file).chunks(COPY_BYTES).rev().filter_map(decode).max_by_key(|it| it.serial)
}

fn offset(index: u64) -> u64 {
    index * COPY_BYTES as u64
}

/// The hash of the rest, the body's length, the body, zeros, and the serial number.
fn encode(serial: u64, owner: &Owner, memory: &Memory) -> Zeroizing<Vec<u8>> {
    let body = Zeroizing::new(codec::encode(&(owner, memory)));
    let mut copy = Zeroizing::new(vec![0; COPY_BYTES]);
    let (hash, rest) = copy.split_at_mut(size_of::<Digest>());
    let (length, padded) = rest.split_at_mut(size_of::<u16>());
    length.copy_from_slice(&(body.len() as u16).to_le_bytes());
    let (padded, number) = padded.split_last_chunk_mut().expect("a copy is longer than that");
    *number = serial.to_le_bytes();
    padded[..body.len()].copy_from_slice(&body);
    hash.copy_from_slice(hash_of(rest, STATE_FORMATS.newest).as_bytes());
    copy
}

fn decode(copy: &[u8]) -> Option<Saved> {
    let (hash, rest) = copy.split_first_chunk()?;
    let (body, is_of) = (body_of(rest)?, |format| hash == hash_of(rest, format).as_bytes());
    let (owner, memory) = if is_of(STATE_FORMATS.newest) {
        codec::decode(body).ok()
    } else if is_of(3) {
        conversion::decode_0_5(body)
    } else if hash == Digest::of(rest).as_bytes() {
        conversion::decode_0_3(body)
    } else {
        None
    }?;
    Some(Saved { serial: u64::from_le_bytes(*rest.last_chunk()?), owner, memory })
}

/// Formats 1 and 2 have the plain hash. Hashing that again makes no copy of the secrets.
fn hash_of(rest: &[u8], format: u32) -> Digest {
    Digest::of_value(&format!("wardround site memory v{format}"), &Digest::of(rest))
}

fn body_of(rest: &[u8]) -> Option<&[u8]> {
    let (length, padded) = rest.split_first_chunk()?;
    padded.get(..u16::from_le_bytes(*length).into())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use wardround_faulty_disk::{forget, lose_power, open_failing};
    use wardround_identity::SigningKey;

    use super::*;

    #[test]
    fn no_power_cut_with_a_flipped_bit_undoes_a_save_that_has_synced() {
        let key = SigningKey::from_seed([1; 32]);
        let (me, study) = (Identity { name: "a".parse().unwrap(), root: key.public(), key }, Digest::of(b""));
        let memory = |count| Memory::without_secrets(None, (count > 0).then_some((study, count)));
        for killed_at in 0.. {
            let scratch = tempfile::tempdir().unwrap();
            let (folder, mut saved) = (scratch.path().join("state"), 0);
            MemoryFile::open(&Disk::open(&folder).unwrap(), &me, study).unwrap();
            if let Ok((store, _)) =
                MemoryFile::open(&open_failing(&folder, killed_at..usize::MAX).unwrap(), &me, study)
            {
                saved = (1..=4).take_while(|&count| store.write_pairs(&memory(count)).is_ok()).count() as u32;
            }
            lose_power(&folder).unwrap();
            for copy in 0..COPIES {
                let mut file = fs::read(folder.join(FILE)).unwrap();
                file[offset(copy) as usize + 50] ^= 1;
                let found = newest(file).unwrap().memory;
                assert!(found == memory(saved) || found == memory(saved + 1), "{killed_at}, copy {copy}");
            }
            forget(&folder).unwrap();
            if saved == 4 {
                break;
            }
        }
    }
}
