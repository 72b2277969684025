//! The start of the model's file, which holds the header and the frozen tensors, and is the same in every version.
//!
//! The site keeps it on disk, so that it downloads it once in a study, however often it reboots or misses rounds. The
//! file needs no checksum: it is only ever used as the start of a download, which must match its version's hash. The
//! site can do without it, so a failure to write it is only a warning.

use std::{io, mem};

use bytes::Bytes;
use tracing::warn;
use wardround_disk::Disk;
use wardround_net::blocking;
use wardround_protocol::{Charter, fixed_part_digest};

use crate::machine::Misbehaviour;

pub struct FixedPart {
    disk: Disk,
    /// Whether this run of the agent has tried to bring the file up to date.
    was_kept: bool,
}

const FILE: &str = "frozen-tensors";

impl FixedPart {
    pub fn new(disk: Disk) -> Self {
        Self { disk, was_kept: false }
    }

    /// As much as the site has of the first `len` bytes. `old` is a whole or partial download of any version.
    pub async fn start_of_download(&self, mut old: Vec<u8>, len: usize) -> Vec<u8> {
        old.truncate(len);
        if old.len() == len {
            return old;
        }
        let disk = self.disk.clone();
        blocking(move || disk.read(FILE)).await.ok().filter(|kept| kept.len() == len).unwrap_or(old)
    }

    /// Checks that the file of a `version` starts as the charter says. If that start holds more than the header, it makes
    /// sure that the disk has it.
    pub async fn check_and_keep(&mut self, version: &Bytes, charter: &Charter) -> Result<(), Misbehaviour> {
        let (tensors, file) = (charter.tensors.clone(), version.clone());
        let has_tensors = tensors.fixed_bytes > 0;
        let hash = move || fixed_part_digest(&tensors, &file);
        // A header alone is too short to be worth another thread.
        let found = if has_tensors { blocking(hash).await } else { hash() };
        if found != charter.fixed_part {
            return Err(Misbehaviour::WrongFixedPart);
        }
        if has_tensors && !mem::replace(&mut self.was_kept, true) {
            self.keep(version.slice(..version.len().min(charter.tensors.fixed_bytes as usize))).await;
        }
        Ok(())
    }

    async fn keep(&self, part: Bytes) {
        let disk = self.disk.clone();
        if let Err(error) = blocking(move || write_if_changed(&disk, &part)).await {
            warn!(
                "the frozen tensors cannot be kept on disk, so a reboot would download them again: {error}"
            );
        }
    }
}

fn write_if_changed(disk: &Disk, part: &[u8]) -> io::Result<()> {
    if disk.read(FILE).is_ok_and(|kept| kept == part) {
        return Ok(());
    }
    // A full disk would stop the site, so as much again must stay free.
    let needed = 2 * part.len() as u64;
    if disk.free_bytes()? < needed {
        return Err(io::Error::other(format!("the state folder needs {} MB free", needed / 1_000_000)));
    }
    disk.write_atomically(FILE, part)
}
