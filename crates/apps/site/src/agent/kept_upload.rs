//! The site's masked upload on its disk, from where a large one is sent, and with which a reboot costs no training.
//!
//! The file holds only the masked words and the trailer that the site sends. It has no checksum of its own, because the
//! state machine takes them back only if they have the hashes that it signed. The site can do without the file, so a
//! failure to write or read it is only a warning.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use tracing::warn;
use wardround_disk::Disk;
use wardround_model::Stored;
use wardround_net::blocking;

use super::space::{Scratch, Space};
use crate::machine::{Keeping, Spool};

/// The file of the newest upload.
pub(super) struct KeptUpload {
    shared: Arc<Shared>,
    /// The round whose upload it holds, with the length of that upload's words.
    holds: Option<(u64, u64)>,
}

struct Shared {
    space: Space,
    file: Mutex<Arc<Scratch>>,
    /// Counts the uploads, so that a late order to erase one leaves the next alone.
    uploads: AtomicU64,
}

pub(super) const FILE: &str = "masked-upload";

/// An upload is kept only if it leaves this many times its own size free, or a few gigabytes.
const SPARE_UPLOADS: u64 = 50;

/// Empties the file in a state folder that no agent is using.
pub(super) fn erase(disk: &Disk) -> io::Result<()> {
    match disk.open_file(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        file => file.and_then(|file| file.set_len(0).and_then(|()| file.sync())),
    }
}

impl KeptUpload {
    /// Opens the file, and gives it to `take_back`, which says to which round it belongs, if any.
    pub fn open(space: Space, take_back: impl FnOnce(Arc<dyn Stored>) -> Option<u64>) -> io::Result<Self> {
        let file = space.disk.open_or_create(FILE)?;
        space.disk.sync_dir()?;
        let len = file.len()?;
        let file = Arc::new(Scratch::File(file, len.into()));
        let holds = take_back(file.clone()).map(|round| (round, len));
        let shared = Shared { space, file: file.into(), uploads: 0.into() };
        if holds.is_none() && len > 0 {
            shared.empty(&mut shared.file.lock())?;
        }
        Ok(Self { shared: shared.into(), holds })
    }

    /// Makes room for this round's words, in place of any earlier upload.
    pub async fn begin(&mut self, round: u64, word_bytes: u64) -> Keeping {
        let (shared, storage) = (self.shared.clone(), self.shared.space.storage);
        let make_room = move || {
            let mut file = shared.file.lock();
            shared.uploads.fetch_add(1, SeqCst);
            shared.empty(&mut file)?;
            shared.space.check_room(word_bytes, SPARE_UPLOADS).map(|()| file.clone() as _)
        };
        let spool =
            if storage.skips_writes { None } else { blocking(make_room).await.inspect_err(warn_of).ok() };
        self.holds = spool.is_some().then_some((round, word_bytes));
        Keeping { spool, most_in_memory: storage.most_in_memory }
    }

    /// Writes large words out while they are sent and proven, so that the trailer need not wait for that.
    pub fn sync_ahead(&self) -> Option<impl Future<Output = ()> + use<>> {
        self.holds.filter(|&(_, word_bytes)| word_bytes > self.shared.space.storage.most_in_memory)?;
        Some(self.write(|shared| {
            let file = shared.file.lock().clone();
            file.sync()
        }))
    }

    /// Adds the record of the trailer, and returns when the whole upload would outlast a power cut.
    pub async fn keep_trailer(&self, round: u64, record: Bytes) {
        let Some((_, word_bytes)) = self.holds.filter(|&(kept, _)| kept == round) else { return };
        self.write(move |shared| match shared.file.lock() {
            file if file.size() == word_bytes => Scratch::append(&file, &record).and_then(|()| file.sync()),
            _ => Ok(()),
        })
        .await;
    }

    /// Empties the file, unless there is nothing to erase.
    pub fn erase(&mut self) -> Option<impl Future<Output = ()> + use<>> {
        let uploads = self.holds.take().map(|_| self.shared.uploads.load(SeqCst))?;
        Some(self.write(move |shared| match shared.file.lock() {
            mut file if shared.uploads.load(SeqCst) == uploads => shared.empty(&mut file),
            _ => Ok(()),
        }))
    }

    fn write<W>(&self, work: W) -> impl Future<Output = ()> + use<W>
    where
        W: FnOnce(&Shared) -> io::Result<()> + Send + 'static,
    {
        let shared = self.shared.clone();
        async move { _ = blocking(move || work(&shared)).await.inspect_err(warn_of) }
    }
}

impl Shared {
    /// An answer to an inquest or the work of an earlier round may still be using the file, and then keeps the old one.
    fn empty(&self, file: &mut Arc<Scratch>) -> io::Result<()> {
        if let Some(Scratch::File(own, len)) = Arc::get_mut(file) {
            return own.set_len(0).map(|()| *len = 0.into());
        }
        let disk = &self.space.disk;
        disk.remove(FILE)?;
        *file = Scratch::File(disk.open_or_create(FILE)?, 0.into()).into();
        disk.sync_dir()
    }
}

impl Spool for Scratch {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        Scratch::append(self, bytes).inspect_err(warn_of)
    }
}

fn warn_of(error: &io::Error) {
    warn!(
        "the upload cannot be kept on disk, so a reboot would lose this round's training, and leave the site unable to \
         answer an inquest: {error}"
    );
}
