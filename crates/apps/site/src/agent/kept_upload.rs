//! The site's masked upload on its disk, so that a reboot costs no training.
//!
//! The file holds only the masked words and the trailer that the site sends. It has no checksum of its own, because the
//! state machine takes them back only if they have the hashes that it signed. The site can do without the file, so a
//! failure to write or read it is only a warning.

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
    /// What the file should hold. Writes run on other threads in any order, so each of them writes what is wanted by then.
    wanted: Mutex<Option<Wanted>>,
    /// The file, with the round whose upload it holds and how many of that upload's parts.
    written: Mutex<(File, Option<(u64, usize)>)>,
}

#[derive(Clone)]
struct Wanted {
    round: u64,
    /// The words, and then the record of the trailer.
    parts: Vec<Bytes>,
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
        let wanted = Mutex::new(round.map(|round| Wanted { round, parts: vec![bytes] }));
        let written = Mutex::new((file, round.map(|round| (round, 1))));
        Ok(Self(Arc::new(Shared { disk: disk.clone(), wanted, written })))
    }

    /// Replaces the kept upload with this round's words, unless it has them. The future ends when they are on disk.
    pub fn keep_words(&self, round: u64, words: Bytes) -> impl Future<Output = ()> + use<> {
        let mut wanted = self.0.wanted.lock();
        if wanted.as_ref().is_none_or(|wanted| wanted.round != round) {
            *wanted = Some(Wanted { round, parts: vec![words] });
        }
        self.write()
    }

    /// Adds the record of the trailer. The future ends when the whole upload would outlast a power cut.
    pub fn keep_trailer(&self, round: u64, record: Bytes) -> impl Future<Output = ()> + use<> {
        if let Some(wanted) = self.0.wanted.lock().as_mut().filter(|wanted| wanted.round == round) {
            wanted.parts.push(record);
        }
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
        let Some(Wanted { round, parts }) = wanted else {
            *written = None;
            return file.set_len(0);
        };
        let whole = written.take().filter(|&(kept, _)| kept == round).map_or(0, |(_, parts)| parts);
        if whole == 0 {
            file.set_len(0)?;
            let words = parts[0].len() as u64;
            let needed = words + SPARE_BYTES.min(SPARE_UPLOADS * words);
            if self.disk.free_bytes()? < needed {
                return Err(io::Error::other(format!(
                    "the state folder needs {} MB free",
                    needed / 1_000_000
                )));
            }
        }
        if whole < parts.len() {
            let mut offset = parts[..whole].iter().map(|part| part.len() as u64).sum();
            for part in &parts[whole..] {
                file.write_at(offset, part)?;
                offset += part.len() as u64;
            }
            file.sync()?;
        }
        *written = Some((round, parts.len()));
        Ok(())
    }
}
