//! The files that commands take and give.

use std::fs;
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{Builder, NamedTempFile};

/// `what` says where such a file comes from, for someone who gave the wrong one.
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is not {what}", path.display()))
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

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, format!("{}\n", serde_json::to_string_pretty(value)?).as_bytes())
}

/// Writes the file durably, and whole or not at all, so that whoever waits for it never sees half of it.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    if is_special(path) {
        return naming(path, fs::write(path, bytes));
    }
    let mut file = NewFile::create(path)?;
    file.append(bytes)?;
    file.finish()
}

/// Like [`write()`], for a file that is too long to hold in memory. If it is dropped, the path stays as it was.
pub struct NewFile {
    path: PathBuf,
    draft: NamedTempFile,
    /// The path is a link or a device such as /dev/stdout, which must not be replaced. It gets the bytes only at the end,
    /// when they have been checked.
    is_special: bool,
}

impl NewFile {
    /// How the name of a file begins until it is finished.
    pub const UNFINISHED: &str = ".wardround-unfinished-";

    pub fn create(path: &Path) -> Result<Self> {
        let is_special = is_special(path);
        let create = || match is_special {
            true => NamedTempFile::new(),
            false => Builder::new()
                .prefix(Self::UNFINISHED)
                .permissions(fs::Permissions::from_mode(0o666))
                .tempfile_in(folder_of(path)?),
        };
        Ok(Self { draft: naming(path, create())?, path: path.into(), is_special })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        naming(&self.path, self.draft.as_file().write_all(bytes))
    }

    /// Takes back all that was appended.
    pub fn clear(&mut self) -> Result<()> {
        if self.draft.stream_position().is_ok_and(|end| end == 0) {
            return Ok(());
        }
        naming(&self.path, self.draft.as_file().set_len(0).and_then(|()| self.draft.rewind()))
    }

    pub fn finish(self) -> Result<()> {
        let Self { path, mut draft, is_special } = self;
        let finish = || {
            if is_special {
                draft.rewind()?;
                return io::copy(draft.as_file_mut(), &mut fs::File::create(&path)?).map(drop);
            }
            draft.as_file().sync_all()?;
            draft.persist(&path)?;
            fs::File::open(folder_of(&path)?)?.sync_all()
        };
        naming(&path, finish())
    }
}

fn is_special(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|existing| !existing.is_file())
}

fn folder_of(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    Ok(path.parent().unwrap_or(&path).into())
}

fn naming<T>(path: &Path, written: io::Result<T>) -> Result<T> {
    written.with_context(|| format!("cannot write {}", path.display()))
}
