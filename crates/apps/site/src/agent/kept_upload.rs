//! The site's masked upload on its disk, so that a reboot costs no training.
//!
//! The file holds only the masked bytes that the site is about to send. It has no checksum of its own, because the state machine
//! takes the bytes back only if they have the hash that it signed. The site can do without the file, so a failure to
//! write or read it is only a warning.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tracing::warn;
use wardround_disk::{Disk, File};
use wardround_net::blocking;

/// Clones share the file.
#[derive(Clone)]
pub(super) struct KeptUpload(Arc<Shared>);

struct Shared {
    disk: Disk,
    /// The round and the bytes that the file should hold. Writes run on other threads in any order, so each of them
    /// writes what is wanted by then.
    wanted: Mutex<Option<(u64, Bytes)>>,
    /// The file, and the round whose upload it holds.
    written: Mutex<(File, Option<u64>)>,
}

pub(super) const FILE: &str = "masked-upload";

/// An upload is kept only if it leaves this much of the disk free, or [`SPARE_UPLOADS`] times its own size if that is
/// less. A full disk would stop the site, and whatever else the hospital runs on it.
const SPARE_BYTES: u64 = 4 << 30;
const SPARE_UPLOADS: u64 = 50;

impl KeptUpload {
    /// Opens the file, and gives its bytes to `take_back`, which says to which round they belong, if any.
    pub fn open(disk: &Disk, take_back: impl FnOnce(Bytes) -> Option<u64>) -> io::Result<Self> {
        let file = disk.open_or_create(FILE)?;
        disk.sync_dir()?;
        let bytes = disk.read(FILE).inspect_err(|error| warn!("the last upload cannot be read: {error}"));
        let bytes = Bytes::from(bytes.unwrap_or_default());
        let round = take_back(bytes.clone());
        if round.is_none() && !bytes.is_empty() {
            file.set_len(0)?;
        }
        let wanted = Mutex::new(round.map(|round| (round, bytes)));
        Ok(Self(Arc::new(Shared { disk: disk.clone(), wanted, written: Mutex::new((file, round)) })))
    }

    /// Replaces the kept upload. The future ends when the bytes would outlast a power cut.
    pub fn keep(&self, round: u64, bytes: Bytes) -> impl Future<Output = ()> + use<> {
        *self.0.wanted.lock() = Some((round, bytes));
        self.write()
    }

    /// Empties the file, unless there is nothing to erase.
    pub fn erase(&self) -> Option<impl Future<Output = ()> + use<>> {
        self.0.wanted.lock().take().map(|_| self.write())
    }

    fn write(&self) -> impl Future<Output = ()> + use<> {
        let shared = self.0.clone();
        async move {
            if let Err(error) = blocking(move || shared.write_wanted()).await {
                warn!(
                    "the upload cannot be kept on disk, so a reboot would lose this round's training, and leave \
                     the site unable to answer an inquest: {error}"
                );
            }
        }
    }
}

impl Shared {
    fn write_wanted(&self) -> io::Result<()> {
        let (file, written) = &mut *self.written.lock();
        let wanted = self.wanted.lock().clone();
        if wanted.as_ref().is_some_and(|(round, _)| Some(*round) == *written) {
            return Ok(());
        }
        *written = None;
        file.set_len(0)?;
        let Some((round, bytes)) = wanted else { return Ok(()) };
        let needed = bytes.len() as u64 + SPARE_BYTES.min(SPARE_UPLOADS * bytes.len() as u64);
        if self.disk.free_bytes()? < needed {
            return Err(io::Error::other(format!("the state folder needs {} MB free", needed / 1_000_000)));
        }
        file.write_at(0, &bytes)?;
        file.sync()?;
        *written = Some(round);
        Ok(())
    }
}
