//! The file with the counts that still wait for their audit lines, so that they outlast the node's process.
//!
//! It is written in place and never synced, so a flood only changes the same few pages in the kernel's memory. A power cut
//! can therefore take the latest counts back.

use std::io;

use wardround_disk::Disk;
use wardround_identity::{Digest, codec};
use wardround_ledger::Refused;

const FILE: &str = "refusals";

/// The id and the lines of a command that has yet to be logged. The ledger takes each id only once.
pub type Batch = (u64, Vec<Refused>);

/// Returns the size of the audit log at the last write, and the batches. There are none if the file is missing or torn.
pub fn read(disk: &Disk) -> (u64, Vec<Batch>) {
    let stored = codec::decode_start::<(Digest, Vec<u8>)>(&disk.read(FILE).unwrap_or_default());
    let sound = stored.ok().filter(|(checksum, bytes)| *checksum == Digest::of(bytes));
    sound.and_then(|(_, bytes)| codec::decode(&bytes).ok()).unwrap_or_default()
}

pub fn write(disk: &Disk, audit_size: u64, batches: &[Batch]) -> io::Result<()> {
    let bytes = codec::encode(&(audit_size, batches));
    disk.open_or_create(FILE)?.write_at(0, &codec::encode(&(Digest::of(&bytes), bytes)))
}
