//! The small text files in a kit's or a root's folder.

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::process::geteuid;
use serde::Serialize;
use zeroize::Zeroizing;

use crate::{BadCertificate, Name, SigningKey};

#[derive(Debug, thiserror::Error)]
pub enum KitError {
    #[error("cannot read {path}: {cause}; check the path, and that this user may read the whole folder")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}; check the folder's permissions and free space")]
    Unwritable { path: PathBuf, cause: io::Error },
    #[error(
        "{path} is not usable: {problem}; correct it, restore it from a copy, or ask the alliance for a new kit"
    )]
    Damaged { path: PathBuf, problem: String },
    #[error("{path} already holds another key, which would be lost; choose a new folder")]
    Occupied { path: PathBuf },
    #[error("the certificate does not fit this kit: {0}; ask the alliance for one that does")]
    Unfit(BadCertificate),
    #[error("the certificate is for another key or member; use the folder in which the request was made")]
    NotOurs,
    #[error(
        "this kit belongs to an alliance with another root key. Each alliance needs a kit of its own, so make a request \
         in a new folder. If the earlier admission was a false one, delete root.pub and certificate.pem from the kit"
    )]
    OtherAlliance,
    #[error(
        "this is the kit of {0}, and the admission is for another member; make a request in a new folder"
    )]
    OtherMember(Name),
    #[error("the rotation is not signed by this alliance's root key; ask the alliance for the right file")]
    ForeignRotation,
}

pub(crate) const IDENTITY_KEY: &str = "identity.key";
pub(crate) const ROOT_KEY: &str = "root.key";

/// Opens a kit's file to change it in place. A missing one is made, for the user who owns its folder.
pub fn open_in_kit(path: &Path, options: &fs::OpenOptions) -> io::Result<fs::File> {
    let path = &std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(path);
    // Only a file that is new is given away. One that exists may be a link to a file of root's.
    match options.clone().create_new(true).mode(0o600).open(path) {
        Ok(file) => return give_to_owner_of(folder, &file).map(|()| file),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    let file = options.open(path)?;
    let (opened, owner) = (file.metadata()?, fs::metadata(folder)?.uid());
    if geteuid().is_root() && owner != 0 && opened.uid() != owner {
        let named = fs::symlink_metadata(path)?;
        if (named.dev(), named.ino(), 1) != (opened.dev(), opened.ino(), opened.nlink()) {
            let refusal = "it is a link to another user's file; run this command as the kit's owner";
            return Err(io::Error::other(refusal));
        }
    }
    Ok(file)
}

/// A service must still be able to use its kit or its backups after root has run a command on them. `file` must be new.
pub fn give_to_owner_of(folder: &Path, file: &fs::File) -> io::Result<()> {
    let owner = fs::metadata(folder)?;
    if file.metadata()?.uid() == 0 && owner.uid() != 0 {
        // Where even root may not do this, as in some containers, the file stays root's.
        _ = fchown(file, Some(owner.uid()), Some(owner.gid()));
    }
    Ok(())
}

/// A folder of credentials. Each file is replaced whole or not at all, and only its owner can read it.
#[derive(Clone, Copy)]
pub(crate) struct Folder<'a> {
    path: &'a Path,
    durable: bool,
    /// Whether a file that root writes goes to the folder's owner.
    gives_away: bool,
}

impl<'a> Folder<'a> {
    pub fn at(path: &'a Path) -> Self {
        Self { path, durable: true, gives_away: true }
    }

    pub fn unsynced(self) -> Self {
        Self { durable: false, ..self }
    }

    /// For secrets that no service reads. Whoever made the folder must not get them for that alone.
    pub fn kept_by_the_writer(self) -> Self {
        Self { gives_away: false, ..self }
    }

    pub fn has(self, name: &str) -> bool {
        self.path.join(name).symlink_metadata().is_ok()
    }

    pub fn read<T, E: Display>(
        self,
        name: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, KitError> {
        let path = self.path.join(name);
        let bytes = Zeroizing::new(fs::read(&path).map_err(|cause| KitError::Unreadable { path, cause })?);
        let text = str::from_utf8(&bytes).map_err(|_| self.damaged(name, "it is not UTF-8 text"))?;
        parse(text.trim()).map_err(|problem| self.damaged(name, problem))
    }

    pub fn read_key(self, name: &str) -> Result<SigningKey, KitError> {
        self.read(name, |text| {
            let der = pem::parse(text).ok().map(|pem| Zeroizing::new(pem.into_contents()));
            der.and_then(|der| SigningKey::from_pkcs8(&der))
                .ok_or("it is not an Ed25519 private key in PEM form")
        })
    }

    pub fn write(self, name: &str, text: &str) -> Result<(), KitError> {
        let path = self.path.join(name);
        self.replace(&path, text).map_err(|cause| KitError::Unwritable { path, cause })
    }

    /// Writes a short text over the file's last, with no sync. It is padded to one sector, which a disk writes whole.
    pub fn overwrite(self, name: &str, text: &str) -> Result<(), KitError> {
        let (path, sector) = (self.path.join(name), format!("{text:<511}\n"));
        if !self.has(name) {
            return self.write(name, &sector);
        }
        let file = fs::OpenOptions::new().write(true).open(&path);
        file.and_then(|file| file.write_all_at(sector.as_bytes(), 0))
            .map_err(|cause| KitError::Unwritable { path, cause })
    }

    pub fn sync(self, name: &str) -> Result<(), KitError> {
        let path = self.path.join(name);
        fs::File::open(&path)
            .and_then(|file| file.sync_data())
            .map_err(|cause| KitError::Unwritable { path, cause })
    }

    pub fn write_json(self, name: &str, value: &impl Serialize) -> Result<(), KitError> {
        self.write(name, &serde_json::to_string_pretty(value).expect("a kit's statements are JSON"))
    }

    pub fn remove(self, name: &str) -> Result<(), KitError> {
        let path = self.path.join(name);
        let removed = fs::remove_file(&path).and_then(|()| fs::File::open(self.path)?.sync_all());
        removed.map_err(|cause| KitError::Unwritable { path, cause })
    }

    /// Writes a new private key. It never replaces one, since nothing could bring that back.
    pub fn write_key(self, name: &str, key: &SigningKey) -> Result<(), KitError> {
        if !self.has(name) {
            self.write(name, &Zeroizing::new(pem::encode(&pem::Pem::new("PRIVATE KEY", &key.to_pkcs8()[..]))))
        } else if self.read_key(name)?.public() == key.public() {
            Ok(())
        } else {
            Err(KitError::Occupied { path: self.path.join(name) })
        }
    }

    /// Like [`Self::write_key`], for the key that makes the folder a root's or a kit. Those have other files of the same
    /// names, so a folder that has the `other` one's key is refused.
    pub fn claim_with_key(self, name: &str, key: &SigningKey, other: &str) -> Result<(), KitError> {
        if self.has(other) && !self.has(name) {
            return Err(KitError::Occupied { path: self.path.join(other) });
        }
        self.write_key(name, key)
    }

    pub fn damaged(self, name: &str, problem: impl Display) -> KitError {
        KitError::Damaged { path: self.path.join(name), problem: problem.to_string().trim_end().into() }
    }

    fn replace(self, path: &Path, text: &str) -> io::Result<()> {
        let sync = |file: &fs::File| if self.durable { file.sync_all() } else { Ok(()) };
        let folder = std::path::absolute(self.path)?;
        let new_folders = folder.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&folder)?;
        // A new folder is a name in its parent, and a power cut could take it away with all its files.
        folder.ancestors().skip(1).take(new_folders).try_for_each(|parent| sync(&fs::File::open(parent)?))?;
        let mut draft = tempfile::NamedTempFile::new_in(self.path)?;
        if self.gives_away {
            give_to_owner_of(&folder, draft.as_file())?;
        }
        draft.write_all(text.as_bytes())?;
        sync(draft.as_file())?;
        draft.persist(path)?;
        sync(&fs::File::open(self.path)?)
    }
}
