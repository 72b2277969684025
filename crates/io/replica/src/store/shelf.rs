//! The *shelf*: the parts of a snapshot that seldom change, in files of their own, so that a purge need not write them again.
//!
//! Only the disk knows of it. In memory, in marks and on its way to a peer, a snapshot is whole. A shelf is named by its
//! checksum, is kept twice like the log, and is durable before any log refers to it. A record whose shelf is lost counts
//! as lost itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_disk::Disk;

type Checksum = [u8; blake3::OUT_LEN];

/// Which bytes of a snapshot are on which shelf.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Shelved {
    shelf: Checksum,
    /// In order, and apart.
    ranges: Vec<Range<usize>>,
}

/// The shelves of one folder that are whole.
#[derive(Clone, Default)]
pub(super) struct Shelves(BTreeMap<Checksum, Bytes>);

const PREFIX: &str = "log.wal.shelf-";
const COPY: &str = ".copy";
/// Fewer bytes are not worth two more files.
const LEAST_BYTES: usize = 64 << 10;
/// Each block of a file has its own checksum, so that two damaged files can make up for each other.
const BLOCK_BYTES: usize = super::seal::PAGE_BYTES;

impl Shelved {
    /// `None` if the ranges are too short, or are not in order within the snapshot.
    pub fn of(snapshot: &[u8], ranges: Vec<Range<usize>>) -> Option<Self> {
        let is_sound = ranges.iter().flat_map(|it| [it.start, it.end]).chain([snapshot.len()]).is_sorted();
        let mut shelved = Some(Self { shelf: Checksum::default(), ranges })
            .filter(|shelved| is_sound && shelved.len() >= LEAST_BYTES)?;
        shelved.shelf = blake3::hash(&shelved.taken_from(snapshot)).into();
        Some(shelved)
    }

    pub fn len(&self) -> usize {
        self.ranges.iter().map(Range::len).sum()
    }

    /// The snapshot without what is on the shelf.
    pub fn rest_of(&self, snapshot: &[u8]) -> Bytes {
        let starts = [0].into_iter().chain(self.ranges.iter().map(|range| range.end));
        let ends = self.ranges.iter().map(|range| range.start).chain([snapshot.len()]);
        Vec::from_iter(starts.zip(ends).map(|(start, end)| &snapshot[start..end])).concat().into()
    }

    /// Returns once both files are durable. Those that are there already are compared, since they may be months old.
    pub fn store(&self, disk: &Disk, snapshot: &[u8]) -> io::Result<()> {
        let shelf = self.taken_from(snapshot);
        let mut file = Vec::with_capacity(shelf.len() + shelf.len() / 64);
        for block in shelf.chunks(BLOCK_BYTES - blake3::OUT_LEN) {
            file.extend_from_slice(blake3::hash(block).as_bytes());
            file.extend_from_slice(block);
        }
        let lacks = |name: &String| !disk.read(name).is_ok_and(|found| found == file);
        names_of(self.shelf)
            .iter()
            .filter(|name| lacks(name))
            .try_for_each(|name| disk.write_atomically(name, &file))?;
        // An earlier process may have died between a file's renaming and this sync.
        disk.sync_dir()
    }

    fn taken_from(&self, snapshot: &[u8]) -> Vec<u8> {
        Vec::from_iter(self.ranges.iter().map(|range| &snapshot[range.clone()])).concat()
    }
}

impl Shelves {
    /// A file that cannot be read is passed over if the other is whole.
    pub fn read(disk: &Disk) -> io::Result<Self> {
        let checksum_in = |name: String| {
            let hex = name.strip_prefix(PREFIX)?.trim_end_matches(COPY);
            blake3::Hash::from_hex(hex).ok().map(Checksum::from)
        };
        let mut shelves = BTreeMap::new();
        for checksum in BTreeSet::from_iter(disk.list()?.into_iter().filter_map(checksum_in)) {
            let [first, second] = names_of(checksum).map(|name| match disk.read(&name) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
                read => read,
            });
            let shelf = good_blocks([&first, &second].map(|file| file.as_deref().unwrap_or_default()));
            if blake3::hash(&shelf) == checksum {
                shelves.insert(checksum, shelf.into());
            } else {
                first.and(second)?;
            }
        }
        Ok(Self(shelves))
    }

    /// The whole snapshot, unless its shelf is lost.
    pub fn complete(&self, shelved: &Shelved, mut rest: &[u8]) -> Option<Bytes> {
        let (mut shelf, mut snapshot) = (&self.0.get(&shelved.shelf)?[..], Vec::new());
        for range in &shelved.ranges {
            snapshot.extend_from_slice(rest.split_off(..range.start.checked_sub(snapshot.len())?)?);
            snapshot.extend_from_slice(shelf.split_off(..range.len())?);
        }
        snapshot.extend_from_slice(rest);
        Some(snapshot.into())
    }
}

/// Call it only once no log in the folder refers to another shelf, not even one that was set aside.
pub(super) fn remove_all_but(disk: &Disk, kept: Option<&Shelved>) -> io::Result<()> {
    let kept = Vec::from_iter(kept.into_iter().flat_map(|it| names_of(it.shelf)));
    let others =
        Vec::from_iter(disk.list()?.into_iter().filter(|it| it.starts_with(PREFIX) && !kept.contains(it)));
    others.iter().try_for_each(|name| disk.remove(name))?;
    if others.is_empty() { Ok(()) } else { disk.sync_dir() }
}

fn names_of(shelf: Checksum) -> [String; 2] {
    ["", COPY].map(|ending| format!("{PREFIX}{}{ending}", blake3::Hash::from(shelf)))
}

/// The contents up to the first block that neither file has whole.
fn good_blocks(files: [&[u8]; 2]) -> Vec<u8> {
    let block = |number| {
        files.into_iter().find_map(|file| {
            let (checksum, block) =
                file.chunks(BLOCK_BYTES).nth(number)?.split_first_chunk::<{ blake3::OUT_LEN }>()?;
            (blake3::hash(block) == *checksum).then_some(block)
        })
    };
    Vec::from_iter((0..).map_while(block)).concat()
}
