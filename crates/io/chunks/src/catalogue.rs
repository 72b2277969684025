//! The store's files, and which of them others depend on. Every change of a name goes through here.
//!
//! An object shares chunks with at most one other, its *origin*, whose file holds all of its own. So no chain of versions
//! can form, and a kept object keeps at most one removed one on the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use wardround_disk::Disk;
use wardround_identity::Digest;

use crate::error::Result;
use crate::file::{ChunkFile, Trailer};

#[derive(Debug)]
pub struct Catalogue {
    pub disk: Disk,
    files: BTreeMap<FileName, Needs>,
    /// The objects whose bytes and names are known to be synced.
    durable: BTreeSet<Digest>,
    /// The objects whose new names are not known to be synced, each with the draft that it was made from.
    promoted: BTreeSet<(Digest, FileName)>,
    /// The drafts in which a sync may have failed: those of an earlier process, and those that could not be removed.
    pub doubtful: BTreeSet<String>,
    /// The drafts that somebody is writing.
    pub in_use: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    Object(Digest),
    /// An object that was removed while it was another's origin.
    Shared(Digest),
    Draft(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Needs {
    Nothing,
    Origin(Digest),
    /// The file's trailer could not be read, so it may need any other.
    Unknown,
}

impl Catalogue {
    pub fn read(disk: Disk) -> Result<Self> {
        let names = disk.list()?;
        let (files, durable, promoted, doubtful, in_use) = Default::default();
        let mut catalogue = Self { disk, files, durable, promoted, doubtful, in_use };
        for name in names.iter().filter_map(|name| FileName::parse(name)) {
            let trailer = ChunkFile::open(&catalogue.disk, &name.to_string()).and_then(|file| file.trailer());
            let needs = match (trailer, &name) {
                (Ok(trailer), _) => Needs::of(trailer),
                (Err(_), FileName::Object(_)) => Needs::Unknown,
                // A draft can do without its origin until it is opened, and an origin needs no other file.
                (Err(_), FileName::Draft(_) | FileName::Shared(_)) => Needs::Nothing,
            };
            if let FileName::Object(hash) = name {
                catalogue.durable.insert(hash);
            }
            catalogue.files.insert(name, needs);
        }
        catalogue.doubtful = catalogue.drafts().cloned().collect();
        // The last process may have died between a rename and its sync.
        catalogue.disk.sync_dir()?;
        catalogue.sweep()?;
        Ok(catalogue)
    }

    pub fn objects(&self) -> &BTreeSet<Digest> {
        &self.durable
    }

    pub fn drafts(&self) -> impl Iterator<Item = &String> {
        self.files.keys().filter_map(|name| if let FileName::Draft(name) = name { Some(name) } else { None })
    }

    pub fn open(&self, name: &FileName) -> Option<Result<ChunkFile>> {
        self.files.contains_key(name).then(|| ChunkFile::open(&self.disk, &name.to_string()))
    }

    pub fn open_origin(&self, hash: Digest) -> Option<Result<ChunkFile>> {
        self.open(&FileName::Object(hash)).or_else(|| self.open(&FileName::Shared(hash)))
    }

    /// The origin for a draft with this base.
    pub fn origin_for(&self, base: Digest) -> Option<Digest> {
        match self.files.get(&FileName::Object(base)).filter(|_| self.durable.contains(&base))? {
            Needs::Nothing => Some(base),
            Needs::Origin(origin) => Some(*origin),
            Needs::Unknown => None,
        }
    }

    /// Keeps the origin that a draft's trailer names for as long as that draft exists.
    pub fn keep_origin(&mut self, draft: &FileName, trailer: Trailer) {
        self.files.insert(draft.clone(), Needs::of(trailer));
    }

    pub fn create(&mut self, name: &FileName, trailer: Trailer) -> Result<ChunkFile> {
        // If the creation fails half way, there may still be a file to remove.
        self.keep_origin(name, trailer);
        ChunkFile::create(&self.disk, &name.to_string(), trailer)
    }

    /// Gives a synced draft its object's name. It returns false if the draft must first get all its chunks itself, because
    /// it would replace an origin.
    pub fn promote(&mut self, draft: &FileName, hash: Digest, trailer: Trailer) -> Result<bool> {
        if trailer.origin.is_some() {
            if self.may_be_origin(hash) {
                return Ok(false);
            }
            // Otherwise a power cut could keep this name, and yet undo an earlier change that made the sharing safe.
            self.disk.sync_dir()?;
        }
        self.rename(draft, FileName::Object(hash), Needs::of(trailer))?;
        self.promoted.insert((hash, draft.clone()));
        Ok(true)
    }

    /// Call it once the folder has been synced after [`Self::promote`]. If the object was removed meanwhile, that sync does
    /// not cover whatever has its name now.
    pub fn confirm(&mut self, draft: FileName, hash: Digest) {
        if self.promoted.remove(&(hash, draft)) {
            self.durable.insert(hash);
        }
    }

    pub fn remove_object(&mut self, hash: Digest) -> Result<()> {
        let name = FileName::Object(hash);
        // It may be the origin of an object whose own removal is not synced yet, so the sweep decides.
        if matches!(self.files.get(&name), Some(Needs::Nothing | Needs::Unknown)) {
            self.rename(&name, FileName::Shared(hash), Needs::Nothing)?;
        } else {
            self.unlink(&name)?;
        }
        self.durable.remove(&hash);
        self.promoted.retain(|(promoted, _)| *promoted != hash);
        self.sweep()
    }

    pub fn remove_draft(&mut self, name: &str) -> Result<()> {
        self.doubtful.insert(name.into());
        self.unlink(&FileName::Draft(name.into()))?;
        self.doubtful.remove(name);
        self.sweep()
    }

    /// Removes the origins that nothing needs any more.
    pub fn sweep(&mut self) -> Result<()> {
        let is_spare = |name: &&FileName| match name {
            FileName::Shared(hash) => self.durable.contains(hash) || !self.may_be_origin(*hash),
            FileName::Object(_) | FileName::Draft(_) => false,
        };
        let spare = Vec::from_iter(self.files.keys().filter(is_spare).cloned());
        if !spare.is_empty() {
            // Otherwise a power cut could bring an object back without its origin.
            self.disk.sync_dir()?;
        }
        spare.iter().try_for_each(|name| self.unlink(name))
    }

    fn may_be_origin(&self, hash: Digest) -> bool {
        self.files.values().any(|needs| [Needs::Origin(hash), Needs::Unknown].contains(needs))
    }

    fn rename(&mut self, from: &FileName, to: FileName, needs: Needs) -> Result<()> {
        self.disk.rename(&from.to_string(), &to.to_string())?;
        self.files.remove(from);
        self.files.insert(to, needs);
        Ok(())
    }

    fn unlink(&mut self, name: &FileName) -> Result<()> {
        self.disk.remove(&name.to_string())?;
        self.files.remove(name);
        Ok(())
    }
}

impl Needs {
    fn of(trailer: Trailer) -> Self {
        trailer.origin.map_or(Self::Nothing, Self::Origin)
    }
}

impl FileName {
    fn parse(name: &str) -> Option<Self> {
        match name.rsplit_once('.') {
            None => name.parse().ok().map(Self::Object),
            Some((hash, "shared")) => hash.parse().ok().map(Self::Shared),
            Some((name, "draft")) => Some(Self::Draft(name.into())),
            Some(_) => None,
        }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Object(hash) => write!(f, "{hash}"),
            Self::Shared(hash) => write!(f, "{hash}.shared"),
            Self::Draft(name) => write!(f, "{name}.draft"),
        }
    }
}
