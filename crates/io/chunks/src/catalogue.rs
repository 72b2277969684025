//! The store's files, and which of them others depend on. Every change of a name goes through here.
//!
//! An object shares chunks with at most one other, its *origin*, whose file holds all of its own. So no chain of versions
//! can form, and a kept object keeps at most one removed one on the disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use wardround_disk::Disk;
use wardround_identity::Digest;

use crate::chunking::Chunking;
use crate::error::{Error, Result};
use crate::file::{ChunkFile, Trailer};
use crate::manifest::Manifest;
use crate::sketch::Sketch;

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
    /// The objects of several chunks, with the newest last. A new object looks for its base among them.
    bases: Vec<(Digest, Chunking)>,
    /// Those of the objects and origins that a new object has been compared with.
    sketches: BTreeMap<Digest, Sketch>,
    /// The objects that an unreadable file may need, each with its file's length if that is known.
    possible_origins: BTreeMap<Digest, Option<u64>>,
    /// Whether a power cut could still undo a change of names on which sharing or deleting would rely.
    has_unsynced_change: bool,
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
    /// The file's trailer could not be read when the store opened. It may need any file of that time that has its length,
    /// which is given if it is known.
    Unknown(Option<u64>),
}

/// How many origins a new object is compared with.
const MOST_BASES: usize = 3;
/// A difference between two values of [`Sketch::likeness`] that is worth another origin.
const MUCH_CLOSER: usize = 3;

impl Catalogue {
    pub fn read(disk: Disk) -> Result<Self> {
        let names = disk.list()?;
        let (files, durable, promoted, doubtful, bases, sketches, possible_origins, has_unsynced_change) =
            Default::default();
        let mut catalogue = Self {
            disk,
            files,
            durable,
            promoted,
            doubtful,
            bases,
            sketches,
            possible_origins,
            has_unsynced_change,
        };
        for name in names.iter().filter_map(|name| FileName::parse(name)) {
            catalogue.take_in(name);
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
        let last = self.files.range(FileName::Draft(String::new())..);
        last.filter_map(|(name, _)| if let FileName::Draft(name) = name { Some(name) } else { None })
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
            Needs::Unknown(_) => None,
        }
    }

    pub fn newest_like(&self, chunking: Chunking) -> Option<Digest> {
        self.alike(chunking).next().map(|(base, _)| base)
    }

    /// The objects whose different origins are most like a new object.
    ///
    /// There are none if some object is much more like it than any origin is. The two then have a part in common which
    /// no origin holds, such as further frozen tensors. The new object must become an origin, so that later ones share it.
    pub fn likely_bases(&mut self, manifest: &Manifest) -> Vec<Digest> {
        let chunking = manifest.chunking();
        let new = Sketch::of(chunking, |chunk| manifest.chunks().get(chunk).copied());
        let (mut origins, mut ranked, mut closest) = (BTreeSet::new(), Vec::new(), 0);
        let others =
            self.alike(chunking).filter(|(base, origin)| ![*base, *origin].contains(&manifest.hash()));
        for (base, origin) in Vec::from_iter(others) {
            closest = closest.max(self.sketch_of(base, chunking).likeness(&new));
            if origins.insert(origin) {
                ranked.push((self.sketch_of(origin, chunking).likeness(&new), base));
            }
        }
        ranked.sort_by_key(|(likeness, _)| Reverse(*likeness));
        let is_outdone = ranked.first().is_some_and(|(best, _)| closest >= best + MUCH_CLOSER);
        ranked.into_iter().map(|(_, base)| base).take(if is_outdone { 0 } else { MOST_BASES }).collect()
    }

    /// Makes an origin an object again, for a draft that has its very bytes. It returns false if the origin is not there.
    pub fn revive(&mut self, draft: &FileName, hash: Digest, chunking: Chunking) -> Result<bool> {
        match (self.files.get(&FileName::Object(hash)), self.files.contains_key(&FileName::Shared(hash))) {
            (Some(Needs::Nothing), false) => {}
            (None, true) => self.rename(&FileName::Shared(hash), FileName::Object(hash), Needs::Nothing)?,
            _ => return Ok(false),
        }
        self.note_promotion(draft, hash, chunking);
        Ok(true)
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
            self.sync_changes()?;
        }
        self.has_unsynced_change |= self.files.contains_key(&FileName::Object(hash));
        self.rename(draft, FileName::Object(hash), Needs::of(trailer))?;
        self.note_promotion(draft, hash, trailer.chunking);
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
        let needs = self.files.get(&name).copied();
        let may_be_needed = self.has_unsynced_change || self.may_be_origin(hash);
        self.has_unsynced_change |= needs.is_some_and(|needs| needs != Needs::Nothing);
        if may_be_needed && matches!(needs, Some(Needs::Nothing | Needs::Unknown(_))) {
            self.rename(&name, FileName::Shared(hash), Needs::Nothing)?;
        } else {
            self.unlink(&name)?;
        }
        self.bases.retain(|(base, _)| *base != hash);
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
        // The objects sort first. They are passed over, since there is one for every version.
        let names = self.files.range(FileName::Shared(Digest::default())..).map(|(name, _)| name);
        let spare = Vec::from_iter(names.filter(is_spare).cloned());
        if !spare.is_empty() {
            // Otherwise a power cut could bring an object back without its origin.
            self.sync_changes()?;
        }
        spare.iter().try_for_each(|name| self.unlink(name))
    }

    /// Notes a file that was there when the store opened.
    fn take_in(&mut self, name: FileName) {
        let file = ChunkFile::open(&self.disk, &name.to_string());
        let len = file.as_ref().ok().and_then(|file| file.len().ok());
        let trailer = file.and_then(|file| file.trailer());
        if let FileName::Object(hash) | FileName::Shared(hash) = name
            && matches!(trailer, Ok(Trailer { origin: None, .. }) | Err(Error::Disk(_)))
            // An object of one chunk has nothing to share.
            && !trailer.as_ref().is_ok_and(|trailer| trailer.chunking.chunks() == 1)
        {
            self.possible_origins.insert(hash, len);
        }
        if let FileName::Object(hash) = name {
            self.durable.insert(hash);
            trailer.iter().for_each(|trailer| self.note_base(hash, trailer.chunking));
        }
        let needs = match (trailer, &name) {
            (Ok(trailer), _) => Needs::of(trailer),
            (Err(_), FileName::Object(_)) => Needs::Unknown(len),
            // A draft can do without its origin until it is opened, and an origin needs no other file.
            (Err(_), FileName::Draft(_) | FileName::Shared(_)) => Needs::Nothing,
        };
        self.files.insert(name, needs);
    }

    fn may_be_origin(&self, hash: Digest) -> bool {
        let may_have = |len: Option<u64>| {
            self.possible_origins.get(&hash).is_some_and(|own| own.zip(len).is_none_or(|(a, b)| a == b))
        };
        self.files.values().any(|needs| match *needs {
            Needs::Nothing => false,
            Needs::Origin(origin) => origin == hash,
            Needs::Unknown(len) => may_have(len),
        })
    }

    /// The durable objects of this chunking, the newest first, each with its origin.
    fn alike(&self, chunking: Chunking) -> impl Iterator<Item = (Digest, Digest)> {
        let alike = self.bases.iter().rev().filter(move |(_, theirs)| *theirs == chunking);
        alike.filter_map(|&(base, _)| Some((base, self.origin_for(base)?)))
    }

    /// A file that cannot be read is like no other.
    fn sketch_of(&mut self, hash: Digest, chunking: Chunking) -> Sketch {
        if !self.sketches.contains_key(&hash)
            && let Some(Ok(slots)) = self.open_origin(hash).map(|file| file?.slots(chunking))
        {
            self.sketches.insert(hash, Sketch::of(chunking, |chunk| Some(slots[chunk]?.hash)));
        }
        self.sketches.get(&hash).copied().unwrap_or_default()
    }

    fn note_promotion(&mut self, draft: &FileName, hash: Digest, chunking: Chunking) {
        self.bases.retain(|(base, _)| *base != hash);
        self.note_base(hash, chunking);
        self.promoted.insert((hash, draft.clone()));
    }

    fn note_base(&mut self, hash: Digest, chunking: Chunking) {
        if chunking.chunks() > 1 {
            self.bases.push((hash, chunking));
        }
    }

    fn sync_changes(&mut self) -> Result<()> {
        if self.has_unsynced_change {
            self.disk.sync_dir()?;
            self.has_unsynced_change = false;
        }
        Ok(())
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
        if let FileName::Object(hash) | FileName::Shared(hash) = name {
            self.sketches.remove(hash);
        }
        Ok(())
    }
}

impl Needs {
    fn of(trailer: Trailer) -> Self {
        trailer.origin.map_or(Self::Nothing, Self::Origin)
    }
}

impl FileName {
    pub fn parse(name: &str) -> Option<Self> {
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
