//! The site's copy of one version, as far as it has come.
//!
//! It has two parts. The *fixed part* holds the header and the frozen tensors, if the study has any. It is the same in every
//! version, so it is downloaded, stored and hashed once, and each later read is checked piece by piece. The rest is in `model-N`, and a compact step changes it in place.

use std::io;
use std::sync::Arc;

use wardround_identity::Digest;
use wardround_model::{Rewritable, Stored, TreeHasher};
use wardround_protocol::Version;

use super::checksums::Checksums;
use crate::agent::space::{Scratch, Space};

pub struct ModelFile {
    pub version: Version,
    space: Space,
    parts: Parts,
    /// It has had the file's start, or nothing since the file was opened or changed.
    hasher: TreeHasher,
    /// That hasher as it was at the end of the fixed part.
    after_fixed_part: Option<TreeHasher>,
}

/// The bytes of a [`ModelFile`]. They do not change while a clone exists.
#[derive(Clone)]
pub struct Parts {
    fixed_bytes: u64,
    fixed: Arc<Scratch>,
    /// Set once the fixed part is known to be sound, and has been synced.
    checksums: Option<Arc<Checksums>>,
    rest: Arc<Scratch>,
}

const FIXED_PART: &str = "frozen-tensors";
const REST: &str = "model-";
/// Fewer bytes do not repay writing them on one thread while others hash them.
const LEAST_SHARED_BYTES: usize = 1 << 20;

impl ModelFile {
    /// As much as an earlier run has left of `version`, or else all of the version before it, whose hash is not known.
    pub fn open(space: Space, mut version: Version, fixed_bytes: u64) -> io::Result<Self> {
        let fixed_bytes = fixed_bytes.min(version.bytes);
        let is_large = !Self::would_be_small(&space, version, fixed_bytes);
        let reopen = |name: &str, bytes| is_large.then(|| space.reopen(name, bytes)).flatten();
        let fixed = reopen(FIXED_PART, fixed_bytes);
        let fixed = fixed.map_or_else(|| space.create_file(FIXED_PART, fixed_bytes), Ok)?;
        let rest_bytes = version.bytes - fixed_bytes;
        let left = |number| reopen(&name_of(number), rest_bytes).filter(|_| fixed.size() == fixed_bytes);
        let parent = version.number.wrapping_sub(1);
        let rest = match (left(version.number), left(parent).filter(|rest| rest.size() == rest_bytes)) {
            (Some(rest), _) => rest,
            (None, Some(rest)) => {
                version = Version { number: parent, hash: Digest::default(), ..version };
                rest
            }
            (None, None) => new_rest(&space, version, fixed_bytes)?,
        };
        let parts = Parts { fixed_bytes, fixed: fixed.into(), checksums: None, rest: rest.into() };
        Ok(Self { version, space, parts, hasher: TreeHasher::default(), after_fixed_part: None })
    }

    /// Removes every version's file, and the fixed part too if asked.
    pub fn remove(space: &Space, with_fixed_part: bool) -> io::Result<()> {
        let is_ours = |name: &String| {
            name.strip_prefix(REST).is_some_and(|number| number.parse::<u64>().is_ok())
                || with_fixed_part && name == FIXED_PART
        };
        space.disk.list()?.into_iter().filter(is_ours).try_for_each(|name| space.disk.remove(&name))
    }

    /// Begins the download of `version`, with what there is of the fixed part.
    pub fn begin(&mut self, version: Version) -> io::Result<()> {
        // The old bytes are freed first, since they may be what takes the room.
        self.parts.rest = Scratch::in_memory(0)?.into();
        self.parts.rest = new_rest(&self.space, version, self.parts.fixed_bytes)?.into();
        self.version = version;
        self.forget_hash();
        Ok(())
    }

    /// Like [`Self::begin`], but it keeps nothing.
    pub fn start_over(&mut self, version: Version) -> io::Result<()> {
        self.parts.fixed = Scratch::in_memory(0)?.into();
        self.parts.fixed = self.space.create_file(FIXED_PART, self.parts.fixed_bytes)?.into();
        (self.after_fixed_part, self.parts.checksums) = (None, None);
        self.begin(version)
    }

    pub fn parts(&self) -> &Parts {
        &self.parts
    }

    /// Whether no work on such a version touches the disk or takes long.
    pub fn would_be_small(space: &Space, version: Version, fixed_bytes: u64) -> bool {
        fixed_bytes == 0 && version.bytes <= space.storage.most_in_memory
    }

    pub fn is_small(&self) -> bool {
        Self::would_be_small(&self.space, self.version, self.parts.fixed_bytes)
    }

    pub fn missing(&self) -> u64 {
        self.version.bytes.saturating_sub(self.parts.size())
    }

    /// The length of all that can differ between versions.
    pub fn changing_bytes(&self) -> u64 {
        self.version.bytes.saturating_sub(self.parts.fixed_bytes)
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hash_what_is_stored()?;
        let of_fixed_part = (self.parts.fixed_bytes - self.parts.fixed.size()).min(bytes.len() as u64);
        let (fixed, rest) = bytes.split_at(of_fixed_part as usize);
        for (part, bytes) in [(self.parts.fixed.clone(), fixed), (self.parts.rest.clone(), rest)] {
            let hasher = &mut self.hasher;
            let (appended, ()) = match bytes.len() < LEAST_SHARED_BYTES {
                true => (part.append(bytes), hasher.update(bytes)),
                false => rayon::join(|| part.append(bytes), || hasher.update(bytes)),
            };
            appended.inspect_err(|_| self.forget_hash())?;
            self.note_end_of_fixed_part();
        }
        Ok(())
    }

    /// Reads and hashes the bytes that were not hashed as they came.
    pub fn hash_what_is_stored(&mut self) -> io::Result<()> {
        for end in [self.parts.fixed.size(), self.parts.size()] {
            self.hasher.read_up_to(end, |offset, bytes| self.parts.read_at(offset, bytes))?;
            self.note_end_of_fixed_part();
        }
        Ok(())
    }

    pub fn matches_its_hash(&mut self) -> io::Result<bool> {
        self.hash_what_is_stored()?;
        Ok(Digest::from(self.hasher.finalize()) == self.version.hash)
    }

    /// Has the next check read all but the fixed part again.
    pub fn forget_hash(&mut self) {
        self.hasher = self.after_fixed_part.clone().unwrap_or_default();
    }

    /// The hash of the file's first bytes.
    pub fn hash_up_to(&self, end: u64) -> io::Result<Digest> {
        let mut hasher = self.after_fixed_part.clone().filter(|it| it.count() <= end).unwrap_or_default();
        hasher.read_up_to(end, |offset, bytes| self.parts.read_at(offset, bytes))?;
        Ok(hasher.finalize().into())
    }

    /// Makes sure that the fixed part outlasts a power cut, and that later damage to it is noticed. Call it once the file
    /// matches its hash.
    pub fn keep_fixed_part(&mut self) -> io::Result<()> {
        let unkept = self.parts.fixed.file().filter(|_| self.parts.checksums.is_none());
        let Some((file, hasher)) = unkept.zip(self.after_fixed_part.as_ref()) else { return Ok(()) };
        file.sync()?;
        self.space.disk.sync_dir()?;
        let checksums = Checksums::of(&*self.parts.fixed, hasher.finalize())?;
        let changed = || io::Error::other("the frozen tensors changed just after they were written");
        self.parts.checksums = Some(checksums.ok_or_else(changed)?.into());
        Ok(())
    }

    /// Whether a read of the fixed part has failed its check.
    pub fn has_met_damage(&self) -> bool {
        self.parts.checksums.as_ref().is_some_and(|it| it.has_met_damage())
    }

    /// Call this before writing. The work of a round that has ended may still be reading, and then keeps the old bytes.
    pub fn unshare(&mut self) -> io::Result<()> {
        if Arc::get_mut(&mut self.parts.rest).is_none() {
            let (copy, mut written) = (new_rest(&self.space, self.version, self.parts.fixed_bytes)?, Ok(()));
            self.parts.rest.visit(0..self.parts.rest.size(), &mut |bytes| {
                if written.is_ok() {
                    written = copy.append(bytes);
                }
            })?;
            self.parts.rest = written.map(|()| copy)?.into();
        }
        Ok(())
    }

    /// Notes that a step has been written, which is said to lead to `version`.
    pub fn become_version(&mut self, version: Version) {
        if self.parts.rest.file().is_some() {
            // The name serves only a later run, and the hospital may have deleted it.
            _ = self.space.disk.rename(&name_of(self.version.number), &name_of(version.number));
        }
        self.version = version;
        self.forget_hash();
    }

    fn note_end_of_fixed_part(&mut self) {
        if self.hasher.count() == self.parts.fixed_bytes {
            self.after_fixed_part = Some(self.hasher.clone());
        }
    }
}

/// Call [`ModelFile::unshare`] first.
impl Rewritable for Parts {
    fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // Only a false header puts an averaged tensor into the fixed part, and the hash then shows that.
        offset.checked_sub(self.fixed_bytes).map_or(Ok(()), |offset| self.rest.overwrite(offset, bytes))
    }
}

impl Stored for Parts {
    fn size(&self) -> u64 {
        self.fixed.size() + self.rest.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let of_fixed_part = self.fixed_bytes.saturating_sub(offset).min(buffer.len() as u64);
        let (fixed, rest) = buffer.split_at_mut(of_fixed_part as usize);
        match &self.checksums {
            Some(checksums) => checksums.read_at(&*self.fixed, offset, fixed)?,
            None => self.fixed.read_at(offset, fixed)?,
        }
        self.rest.read_at(offset.saturating_sub(self.fixed_bytes), rest)
    }
}

fn new_rest(space: &Space, version: Version, fixed_bytes: u64) -> io::Result<Scratch> {
    let bytes = version.bytes.saturating_sub(fixed_bytes);
    if bytes > space.storage.most_in_memory {
        // An old file that cannot be removed only takes room.
        _ = ModelFile::remove(space, false);
    }
    space.create(&name_of(version.number), bytes)
}

fn name_of(number: u64) -> String {
    format!("{REST}{number}")
}
