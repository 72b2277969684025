//! The archive of a study's code. It is a plain tar file with nothing but regular files, in the order of their paths.
//!
//! It has no times, owners or permissions, so a copy of the folder gives the same bytes on any machine. It is not
//! compressed, so it never unpacks to more than its own length.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tar::{Archive, Builder, EntryType, Header};
use wardround_identity::Digest;

/// The longest archive. A hospital must be able to read the code, and every node keeps it for good.
pub const MAX_CODE_BYTES: usize = 16 << 20;
pub const MAX_FILES: usize = 2000;
/// No file system takes a longer name, so it is the limit for a whole path.
const MAX_PATH_BYTES: usize = 255;

/// Files whose paths all lie inside one folder, and their archive.
#[derive(Clone, Debug, PartialEq)]
pub struct Code {
    files: BTreeMap<String, Bytes>,
    archive: Bytes,
    digest: Digest,
}

#[derive(Debug, thiserror::Error)]
pub enum BadCode {
    #[error("it has no files")]
    Empty,
    #[error("it has over {} MiB", MAX_CODE_BYTES >> 20)]
    TooLarge,
    #[error("it has over {MAX_FILES} files")]
    TooManyFiles,
    #[error(
        "the path {0:?} leaves the folder, has over {MAX_PATH_BYTES} bytes, or has a backslash or a control character"
    )]
    Path(String),
    #[error("{0:?} is not a regular file")]
    NotAFile(String),
    #[error("{0:?} is in it twice")]
    Twice(String),
    #[error("it is no tar archive")]
    Malformed,
    #[error("its digest is {found}, and the charter names {signed}")]
    Changed { found: Digest, signed: Digest },
}

impl Code {
    pub fn pack(files: BTreeMap<String, Bytes>) -> Result<Self, BadCode> {
        let mut builder = Builder::new(Vec::new());
        for (path, bytes) in &files {
            check_path(path)?;
            let mut header = Header::new_gnu();
            header.set_entry_type(EntryType::Regular);
            header.set_size(bytes.len() as u64);
            header.set_mode(mode_of(bytes));
            header.set_uid(0);
            header.set_gid(0);
            header.set_mtime(0);
            builder.append_data(&mut header, path, &bytes[..]).map_err(|_| BadCode::Path(path.clone()))?;
        }
        Self::read(builder.into_inner().expect("memory can be written").into())
    }

    /// Reads an archive only if it is the one that a charter names.
    pub fn read_signed(archive: Bytes, signed: Digest) -> Result<Self, BadCode> {
        match Digest::of(&archive) {
            found if found == signed => Self::read(archive),
            found => Err(BadCode::Changed { found, signed }),
        }
    }

    pub fn read(archive: Bytes) -> Result<Self, BadCode> {
        if archive.len() > MAX_CODE_BYTES {
            return Err(BadCode::TooLarge);
        }
        let (mut files, mut reader) = (BTreeMap::new(), Archive::new(&archive[..]));
        for entry in reader.entries().or(Err(BadCode::Malformed))? {
            let mut entry = entry.or(Err(BadCode::Malformed))?;
            let path = String::from_utf8(entry.path_bytes().into()).or(Err(BadCode::Malformed))?;
            check_path(&path)?;
            if entry.header().entry_type() != EntryType::Regular {
                return Err(BadCode::NotAFile(path));
            }
            let mut bytes = Vec::new();
            if entry.read_to_end(&mut bytes).ok() != usize::try_from(entry.size()).ok() {
                return Err(BadCode::Malformed);
            }
            if files.insert(path.clone(), Bytes::from(bytes)).is_some() {
                return Err(BadCode::Twice(path));
            }
            if files.len() > MAX_FILES {
                return Err(BadCode::TooManyFiles);
            }
        }
        let mut folders = files.keys().flat_map(|path| path.match_indices('/').map(|(end, _)| &path[..end]));
        if let Some(both) = folders.find(|&folder| files.contains_key(folder)) {
            return Err(BadCode::Twice(both.into()));
        }
        if files.is_empty() {
            return Err(BadCode::Empty);
        }
        Ok(Self { files, digest: Digest::of(&archive), archive })
    }

    /// The plain hash of the archive, as `b3sum` computes it.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn archive(&self) -> &Bytes {
        &self.archive
    }

    /// By their paths, whose parts are joined with `/`.
    pub fn files(&self) -> &BTreeMap<String, Bytes> {
        &self.files
    }

    /// Makes this folder, which must not exist, and writes the files into it. So it follows no link, and replaces nothing.
    pub fn unpack(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir(folder)?;
        for (path, bytes) in &self.files {
            let path = folder.join(path);
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            let read_only = mode_of(bytes) & !0o222;
            File::options().write(true).create_new(true).mode(read_only).open(path)?.write_all(bytes)?;
        }
        Ok(())
    }

    /// The first file of an [unpacked](Self::unpack) folder that is missing, has other bytes, or has been added.
    pub fn first_changed_in(&self, folder: &Path) -> Option<PathBuf> {
        let is_there = |path: &str, bytes: &Bytes| {
            let path = folder.join(path);
            let has_its_length =
                path.metadata().is_ok_and(|it| it.is_file() && it.len() == bytes.len() as u64);
            has_its_length && fs::read(path).is_ok_and(|found| found == *bytes)
        };
        let changed = self.files.iter().find(|(path, bytes)| !is_there(path, bytes));
        // Python would import an added file in place of a library's.
        let is_signed = |path: &Path| {
            path.strip_prefix(folder)
                .ok()
                .and_then(Path::to_str)
                .is_some_and(|it| self.files.contains_key(it))
        };
        let entries = ignore::WalkBuilder::new(folder).standard_filters(false).build().flatten();
        let mut files = entries.filter(|it| !it.file_type().is_some_and(|kind| kind.is_dir()));
        let added = || files.find(|it| !is_signed(it.path())).map(ignore::DirEntry::into_path);
        changed.map(|(path, _)| folder.join(path)).or_else(added)
    }
}

fn check_path(path: &str) -> Result<(), BadCode> {
    let is_inside = path.split('/').all(|part| !["", ".", ".."].contains(&part));
    let is_plain = path.len() <= MAX_PATH_BYTES && !path.contains(|it: char| it.is_control() || it == '\\');
    if is_inside && is_plain {
        Ok(())
    } else {
        Err(BadCode::Path(path.chars().take(MAX_PATH_BYTES).collect()))
    }
}

/// The contents say which files are programs, since a USB stick or a mail loses the permissions.
fn mode_of(bytes: &[u8]) -> u32 {
    if bytes.starts_with(b"#!") || bytes.starts_with(b"\x7fELF") { 0o755 } else { 0o644 }
}
