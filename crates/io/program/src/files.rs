//! The files that commands take and give.
//!
//! A file is replaced whole or not at all, by a rename. Where the user names it, it is replaced only by one of its own
//! kind, so that a wrong `--out` destroys no key, budget or study file.

use std::fs;
use std::io::{self, BufReader, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{Builder, NamedTempFile};

/// `what` says where such a file comes from, for someone who gave the wrong one.
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    // Windows PowerShell's `>` writes UTF-16.
    let text = str::from_utf8(&bytes)
        .with_context(|| format!("{} is not {what}, or was not saved as UTF-8", path.display()))?;
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{} is not {what}", path.display()))
}

/// The path itself or, if it is a folder, the files in it in order of name. Hidden files are left out, since file managers
/// add those.
pub fn file_or_files_in(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let entries = fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.with_context(|| format!("cannot read {}", path.display()))?;
    let visible = entries.iter().filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    let mut files = Vec::from_iter(visible.map(fs::DirEntry::path).filter(|path| !path.is_dir()));
    ensure!(!files.is_empty(), "{} holds no files", path.display());
    files.sort();
    Ok(files)
}

/// Writes a value, unless the path has a file that holds something else than a `T`.
pub fn write_json<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<()> {
    NewFile::with_json(path, value)?.finish()
}

/// Writes the file durably, and whole or not at all, so that whoever waits for it never sees half of it.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = NewFile::create(path)?;
    file.append(bytes)?;
    file.finish()
}

/// Fails if the path has a file that is not empty, and that `is_same_kind` does not recognize.
pub fn check_replaceable(path: &Path, is_same_kind: impl FnOnce(BufReader<fs::File>) -> bool) -> Result<()> {
    let Some(target) = naming(path, file_behind(path))? else { return Ok(()) };
    if target.metadata().is_ok_and(|existing| existing.len() > 0) {
        let existing = naming(path, fs::File::open(target))?;
        ensure!(
            is_same_kind(BufReader::new(existing)),
            "{} is another kind of file than this command writes, and would be lost; choose another name",
            path.display()
        );
    }
    Ok(())
}

/// Like [`check_replaceable`], for a kind of file that always begins with these bytes.
pub fn check_begins_with(path: &Path, start: &[u8]) -> Result<()> {
    let mut found = vec![0; start.len()];
    check_replaceable(path, |mut file| file.read_exact(&mut found).is_ok() && found == start)
}

/// Like [`write()`], for a file that is too long to hold in memory. If it is dropped, the path stays as it was.
pub struct NewFile {
    path: PathBuf,
    draft: NamedTempFile,
    /// The file that is replaced. There is none for a device such as /dev/stdout, which gets the bytes only at the end,
    /// when they have been checked.
    target: Option<PathBuf>,
    unsynced_bytes: usize,
    /// A sync that runs beside the writes, so that the last one has little to do.
    syncing: Option<JoinHandle<io::Result<()>>>,
}

/// A long file is synced whenever so many bytes have been added, unless the last sync still runs.
const BYTES_BETWEEN_SYNCS: usize = 32 << 20;

impl NewFile {
    /// How the name of a file begins until it is finished.
    pub const UNFINISHED: &str = ".wardround-unfinished-";

    /// The new file gets the permissions of any that it replaces.
    pub fn create(path: &Path) -> Result<Self> {
        let existing = path.metadata().ok().map(|existing| existing.permissions().mode() & 0o777);
        Self::with_mode(path, existing.unwrap_or(0o666))
    }

    /// For a file that only its owner may read.
    pub fn secret(path: &Path) -> Result<Self> {
        Self::with_mode(path, 0o600)
    }

    /// All of [`write_json`] but its last step, for a caller that must first know that the file can be written.
    pub fn with_json<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<Self> {
        check_replaceable(path, |existing| serde_json::from_reader::<_, T>(existing).is_ok())?;
        let mut file = Self::create(path)?;
        file.append(format!("{}\n", serde_json::to_string_pretty(value)?).as_bytes())?;
        Ok(file)
    }

    fn with_mode(path: &Path, mode: u32) -> Result<Self> {
        let target = naming(path, file_behind(path))?;
        let draft = match &target {
            None => NamedTempFile::new(),
            Some(target) => Builder::new()
                .prefix(Self::UNFINISHED)
                .permissions(fs::Permissions::from_mode(mode))
                .tempfile_in(folder_of(target)),
        };
        Ok(Self { draft: naming(path, draft)?, path: path.into(), target, unsynced_bytes: 0, syncing: None })
    }

    pub fn as_file(&self) -> &fs::File {
        self.draft.as_file()
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.unsynced_bytes += bytes.len();
        let appended = self.draft.as_file().write_all(bytes).and_then(|()| self.sync_if_due());
        naming(&self.path, appended)
    }

    /// Takes back all that was appended.
    pub fn clear(&mut self) -> Result<()> {
        if self.draft.stream_position().is_ok_and(|end| end == 0) {
            return Ok(());
        }
        naming(&self.path, self.draft.as_file().set_len(0).and_then(|()| self.draft.rewind()))
    }

    fn sync_if_due(&mut self) -> io::Result<()> {
        let is_idle = self.syncing.as_ref().is_none_or(JoinHandle::is_finished);
        if self.target.is_some() && self.unsynced_bytes >= BYTES_BETWEEN_SYNCS && is_idle {
            outcome_of(self.syncing.take())?;
            let file = self.draft.as_file().try_clone()?;
            // Without a thread, the last sync does it all.
            self.syncing = thread::Builder::new().spawn(move || file.sync_data()).ok();
            self.unsynced_bytes = 0;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        let Self { path, mut draft, target, syncing, .. } = self;
        let finish = || {
            let Some(target) = target else {
                draft.rewind()?;
                let mut device = fs::File::options().append(true).open(&path)?;
                return io::copy(draft.as_file_mut(), &mut device).map(drop);
            };
            outcome_of(syncing)?;
            draft.as_file().sync_all()?;
            draft.persist(&target)?;
            fs::File::open(folder_of(&target))?.sync_all()
        };
        naming(&path, finish())
    }
}

/// As many symbolic links as Linux follows.
const MOST_LINKS: usize = 40;

/// The file that a path names once its symbolic links are followed, which need not exist. It is `None` for a device, a
/// pipe, or a stream that the caller has opened, such as /dev/stdout.
pub fn file_behind(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MOST_LINKS {
        match path.symlink_metadata() {
            Ok(found) if found.is_symlink() => {
                let folder = folder_of(&path).canonicalize()?;
                if folder.starts_with("/proc") {
                    return Ok(None);
                }
                path = folder.join(path.read_link()?);
            }
            Ok(found) if found.is_dir() => return Err(ErrorKind::IsADirectory.into()),
            Ok(found) if !found.is_file() => return Ok(None),
            _ => return Ok(Some(path)),
        }
    }
    Err(rustix::io::Errno::LOOP.into())
}

/// Linux reports a failed sync only once, so none may go unheard.
fn outcome_of(syncing: Option<JoinHandle<io::Result<()>>>) -> io::Result<()> {
    syncing.map_or(Ok(()), |it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}

fn folder_of(absolute: &Path) -> &Path {
    absolute.parent().unwrap_or(absolute)
}

fn naming<T>(path: &Path, written: io::Result<T>) -> Result<T> {
    written.with_context(|| format!("cannot write {}", path.display()))
}
