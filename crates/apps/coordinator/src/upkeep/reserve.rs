//! A file that only takes up space. The node gives it up when something else has filled the disk, so that its log still
//! has room for the orders that archive or delete versions.

use std::io;
use std::time::Duration;

use tokio::time::sleep;
use tracing::{error, warn};
use wardround_disk::Disk;
use wardround_net::blocking;
use wardround_protocol::Room;

const NAME: &str = "reserve";
const RESERVE_BYTES: u64 = 64 << 20;
/// With less than this, the log's next writes may fail.
const LEAST_BYTES: u64 = 16 << 20;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Makes the reserve or gives it up, as the free space calls for. Returns what is free then. It blocks.
pub fn adjust(disk: &Disk) -> io::Result<u64> {
    let free_bytes = disk.free_bytes()?;
    let held = disk.open_file(NAME).and_then(|file| file.len()).unwrap_or(0);
    if free_bytes < LEAST_BYTES && held > 0 {
        warn!("the disk is full, so this node gives up its reserve; see DiskWillFill in docs/runbook.md");
        disk.remove(NAME)?;
        disk.sync_dir()?;
    } else if free_bytes >= Room::SPARE_BYTES && held < RESERVE_BYTES {
        // A file system that cannot set space aside leaves the node without a reserve, and it works all the same.
        _ = disk.open_or_create(NAME).and_then(|file| file.allocate(RESERVE_BYTES));
    } else {
        return Ok(free_bytes);
    }
    disk.free_bytes()
}

/// Waits until the log can write. A node that started sooner would only stop again.
pub async fn until_the_log_has_room(disk: &Disk) {
    let is_full = async || {
        let disk = disk.clone();
        blocking(move || {
            let is_low = |free: io::Result<u64>| free.is_ok_and(|free| free < LEAST_BYTES);
            is_low(disk.free_bytes()) && is_low(adjust(&disk))
        })
        .await
    };
    if is_full().await {
        error!(
            "the disk of {} is full; this node starts by itself once {} MiB are free there",
            disk.path().display(),
            LEAST_BYTES >> 20
        );
        while is_full().await {
            sleep(LOOK_INTERVAL).await;
        }
    }
}
