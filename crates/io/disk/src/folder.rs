//! A folder that one process owns.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::device::{Device, Plain};
use crate::error::Explain;
use crate::hidden_limits::{self, HiddenLimits};
use crate::local::{Local, UNFINISHED};
use crate::spare_files::SpareFiles;
use crate::waits::{Wait, Waits};
use crate::{Fault, File, Volume};

/// A cheaply cloned handle on a folder of durable files. Names are plain file names, with no `/` and no
/// leading dot.
#[derive(Clone, Debug)]
pub struct Disk {
    path: PathBuf,
    volume: Arc<dyn Volume>,
    waits: Arc<Waits>,
    limits: Arc<HiddenLimits>,
    spares: Arc<SpareFiles>,
}

impl Disk {
    /// Opens the folder, creating it if need be, and locks it until this handle, its clones and its
    /// subfolders' handles are all dropped. A second `open` meanwhile fails with `ResourceBusy`.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_on(path.as_ref(), Arc::new(Plain))
    }

    /// A folder that another process may own, only to read its files. Nothing is locked or tidied.
    pub fn look_at(path: impl Into<PathBuf>) -> Self {
        Self::on(Arc::new(Local::for_reading()), path)
    }

    /// The folder at `path` of another file system than the operating system's.
    pub fn on(volume: Arc<dyn Volume>, path: impl Into<PathBuf>) -> Self {
        Self {
            path: path.into(),
            volume,
            waits: Arc::default(),
            limits: Arc::default(),
            spares: Arc::default(),
        }
    }

    /// How much more an unprivileged process may write here. It is 0 once a quota or a lack of inodes has shown.
    pub fn free_bytes(&self) -> io::Result<u64> {
        self.refill_spare_files();
        self.waits.time(&self.path, 0, || self.limits.free_bytes(&*self.volume, &self.path))
    }

    /// Keeps a few hidden, empty files in this folder. They make way for its new files once the disk has no inodes left.
    pub fn keep_spare_files(&self) {
        self.spares.keep_in(&*self.volume, &self.path);
    }

    /// Makes those again that this folder and its subfolders have given up. Call it as soon as an inode is freed.
    pub fn refill_spare_files(&self) {
        self.spares.refill(&*self.volume, &self.path);
    }

    /// Takes this much room for a moment. That shows a quota before it has made any real write fail.
    pub fn grants(&self, bytes: u64) -> bool {
        // One large file could pass a limit on the size of files, which ends the process.
        !hidden_limits::refuses(&*self.volume, &self.path, bytes, hidden_limits::TRIAL_FILES)
    }

    /// The longest wait of the operations that are under way or have ended since the last call, in the folder that was
    /// opened and all its subfolders. Unlike the other calls, this one never blocks.
    pub fn take_longest_wait(&self) -> Option<Wait> {
        self.waits.take_longest()
    }

    /// The bytes that have been written to files in the folder that was opened and all its subfolders.
    pub fn written_bytes(&self) -> u64 {
        self.waits.written_bytes.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Does work on a file in this folder that needs no durability, so that [`Self::take_longest_wait`] covers it too.
    pub fn timed<T>(&self, bytes: usize, work: impl FnOnce() -> T) -> T {
        self.waits.time(&self.path, bytes as u64, work)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A subfolder, created durably if need be.
    pub fn sub(&self, name: &str) -> io::Result<Self> {
        let path = self.path_of(name)?;
        self.volume.create_folder(&path).explain("create", &path)?;
        Ok(Self { path, ..self.clone() })
    }

    /// Opens a file that exists, for reading and writing.
    pub fn open_file(&self, name: &str) -> io::Result<File> {
        let path = self.path_of(name)?;
        let file = self.perform("open", &path, || self.volume.open(&path))?;
        Ok(File::new(file, path, self.waits.clone(), self.limits.clone()))
    }

    /// Opens a file and keeps its bytes, or creates it empty.
    pub fn open_or_create(&self, name: &str) -> io::Result<File> {
        self.open_or_create_path(self.path_of(name)?)
    }

    /// Opens a file and empties it, or creates it empty.
    pub fn create(&self, name: &str) -> io::Result<File> {
        let file = self.open_or_create(name)?;
        file.set_len(0)?;
        Ok(file)
    }

    /// A whole file. A missing one gives `NotFound`.
    pub fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let path = self.path_of(name)?;
        let bytes = self.open_file(name).and_then(|file| file.len()).unwrap_or(0);
        self.waits.time(&path, bytes, || self.volume.read(&path)).explain("read", &path)
    }

    /// The names of the files and subfolders, sorted. Hidden ones are left out, and so is the `lost+found` of a mount
    /// point, so that a new volume counts as empty.
    pub fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.perform("list", &self.path, || self.volume.list(&self.path))?;
        names.retain(|name| !name.starts_with('.') && name != "lost+found");
        names.sort();
        Ok(names)
    }

    /// Renames a file, replacing any that is called `to`. Durable after [`Self::sync_dir`].
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (self.path_of(from)?, self.path_of(to)?);
        self.perform("rename", &from, || self.volume.rename(&from, &to))
    }

    /// Removes a file, if it is there. Durable after [`Self::sync_dir`].
    pub fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path_of(name)?;
        match self.perform("remove", &path, || self.volume.remove(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Makes every creation, rename and removal in this folder durable.
    pub fn sync_dir(&self) -> io::Result<()> {
        // A file that was just replaced or removed has freed an inode.
        self.refill_spare_files();
        self.perform("sync", &self.path, || self.volume.sync_dir(&self.path))
    }

    /// Durably replaces a file. A crash at any moment leaves the old bytes or the new, whole.
    pub fn write_atomically(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write_pieces_atomically(name, [Ok(bytes)])
    }

    /// Like [`Self::write_atomically`], for bytes that come a piece at a time.
    pub fn write_pieces_atomically(
        &self,
        name: &str,
        pieces: impl IntoIterator<Item = io::Result<impl AsRef<[u8]>>>,
    ) -> io::Result<()> {
        static WRITES: AtomicU64 = AtomicU64::new(0);
        let path = self.path_of(name)?;
        let unfinished = self.path.join(format!("{UNFINISHED}{}", WRITES.fetch_add(1, Ordering::Relaxed)));
        let file = self.open_or_create_path(unfinished.clone())?;
        let append = |end, piece: &[u8]| file.write_at(end, piece).map(|()| end + piece.len() as u64);
        let written = (pieces.into_iter().try_fold(0, |end, piece| append(end, piece?.as_ref())))
            .and_then(|_| file.sync())
            .and_then(|()| self.perform("replace", &path, || self.volume.rename(&unfinished, &path)));
        if written.is_err() {
            // Gives a full disk its space back. If this fails too, the next `open` tidies up.
            let _ = self.volume.remove(&unfinished);
        }
        written.and_then(|()| self.sync_dir())
    }

    /// Like [`Self::open`], with every change going through `device`.
    pub fn open_on(path: &Path, device: Arc<dyn Device>) -> io::Result<Self> {
        let path = std::path::absolute(path).explain("find", path)?;
        Ok(Self::on(Arc::new(Local::lock(&path, device)?), path))
    }

    fn open_or_create_path(&self, path: PathBuf) -> io::Result<File> {
        let file = match self.perform("create", &path, || self.volume.open_or_create(&path)) {
            Err(full) if Fault::of(&full) == Fault::Full => self
                .spares
                .spend_on(&*self.volume, &self.path, &path)
                .ok_or(full)?
                .explain("create", &path)?,
            made => made?,
        };
        Ok(File::new(file, path, self.waits.clone(), self.limits.clone()))
    }

    fn perform<T>(&self, action: &str, path: &Path, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let outcome = self.waits.time(path, 0, work);
        self.limits.note(&outcome);
        outcome.explain(action, path)
    }

    fn path_of(&self, name: &str) -> io::Result<PathBuf> {
        if name.is_empty() || name.starts_with('.') || name.contains('/') {
            let message = format!("{name:?} is not a plain file name: leave out any '/' and any leading dot");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        Ok(self.path.join(name))
    }
}
