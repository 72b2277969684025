//! Keeps chunks from taking the last of a disk's room, which a node needs for its logs.

use std::io;

use wardround_disk::Disk;

const LEAST_FREE_BYTES: u64 = 32 << 20;

/// Fails with `StorageFull` if the disk is too full for another piece of an object of this length. It blocks.
///
/// A long object must leave up to twice as much free as a short one, so a large study cannot take a small one's room.
pub fn check_room(disk: &Disk, object_bytes: u64) -> io::Result<()> {
    let least = LEAST_FREE_BYTES + object_bytes.min(LEAST_FREE_BYTES);
    if disk.free_bytes().is_ok_and(|free| free < least) {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "its disk is nearly full"));
    }
    Ok(())
}
