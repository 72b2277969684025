//! The files of a site's local tensors, which exist nowhere else.
//!
//! `local-N.safetensors` holds those that go with version N: the result of training on version N - 1, or for
//! version 0 a copy of an earlier study's. A file stays for as long
//! as the study or a backup has a version that it serves, since the study may go back to that version, or choose it as its best.
//! Other files stay while they are small, since a restored cluster does not know of the backups after its own.

use std::collections::BTreeSet;
use std::io;

use serde_json::Value;
use tracing::warn;
use wardround_disk::Disk;
use wardround_model::{Model, with_default_metadata};
use wardround_protocol::{KeptVersions, Return, descends_from};

#[derive(Clone)]
pub struct Files {
    disk: Disk,
    returns: Vec<Return>,
}

/// The key of the tensors' hash in a file's metadata. The files of releases up to 0.4.0 have none.
const CHECKSUM: &str = "wardround.blake3";
/// The room for the files of versions that the study has deleted.
const MOST_SURPLUS_BYTES: u64 = 256 << 20;
/// The most spare room that a quota is asked for, beyond that for new files.
const MOST_TRIED_BYTES: u64 = 128 << 20;

impl Files {
    pub fn new(disk: Disk, returns: Vec<Return>) -> Self {
        Self { disk, returns }
    }

    pub fn numbers(&self) -> io::Result<BTreeSet<u64>> {
        let number = |name: String| name.strip_prefix("local-")?.strip_suffix(".safetensors")?.parse().ok();
        Ok(self.disk.list()?.into_iter().filter_map(number).collect())
    }

    /// The newest of these files that `version` descends from.
    pub fn serving(&self, version: u64, numbers: &BTreeSet<u64>) -> Option<u64> {
        numbers.range(..=version).rfind(|&&number| descends_from(version, number, &self.returns)).copied()
    }

    pub fn read(&self, number: u64) -> io::Result<Model> {
        let model = Model::parse(self.disk.read(&file_name(number))?).or(Err(self.damaged(number)))?;
        let header: Value = serde_json::from_slice(&split(&model).0[size_of::<u64>()..])?;
        match header["__metadata__"].get(CHECKSUM) {
            Some(stored) if *stored != checksum(&model) => Err(self.damaged(number)),
            _ => Ok(model),
        }
    }

    pub fn write(&self, number: u64, tensors: &Model) -> io::Result<()> {
        let (header, data) = split(tensors);
        let header = with_default_metadata(header, CHECKSUM, &checksum(tensors)).map_err(io::Error::other)?;
        let header = header.expect("the header is whole");
        self.disk.write_pieces_atomically(&file_name(number), [Ok(&header[..]), Ok(data)])
    }

    /// Removes older files until they leave as much room as they take. Those that no backup or kept version needs go first,
    /// and then those that only a backup needs. Those for `version`, version 0 and the best always stay.
    pub fn make_room(&self, version: u64, kept: &KeptVersions) -> io::Result<()> {
        let numbers = self.numbers()?;
        let serving = |versions: &[u64]| {
            BTreeSet::from_iter(versions.iter().filter_map(|&version| self.serving(version, &numbers)))
        };
        let needed = serving(&[0, version, kept.best.unwrap_or(version)]);
        // A list that lacks the task's version is from an earlier round.
        let wanted = kept.only.as_deref().filter(|only| only.contains(&version)).map(serving);
        let (is_wanted, for_backups) =
            (|number: &u64| wanted.as_ref().is_none_or(|it| it.contains(number)), serving(&kept.in_backups));
        let (mut older, surplus): (Vec<u64>, Vec<u64>) =
            numbers.difference(&needed).partition(|number| is_wanted(number) || for_backups.contains(number));
        older.sort_by_key(is_wanted);

        let Some(&any) = older.last().or(surplus.last()) else { return Ok(()) };
        let file_bytes = self.disk.open_file(&file_name(any))?.len()?;
        let bytes_of = |files: usize| files as u64 * file_bytes;
        for (removed, &number) in surplus.iter().chain(&older).enumerate() {
            let taken = bytes_of(surplus.len() + older.len() - removed);
            if bytes_of(surplus.len().saturating_sub(removed)) <= MOST_SURPLUS_BYTES
                && taken <= self.disk.free_bytes()?
                && self.disk.grants(taken.min(MOST_TRIED_BYTES) + bytes_of(2))
            {
                break;
            }
            if removed >= surplus.len() {
                warn!(
                    version = number,
                    "deleting this version's local tensors, because the state folder is short of room. If the study goes \
                     back to that version, the site cannot; give the folder more room to prevent that"
                );
            }
            self.disk.remove(&file_name(number))?;
        }
        Ok(())
    }

    pub fn damaged(&self, number: u64) -> io::Error {
        let path = self.disk.path().join(file_name(number));
        io::Error::other(format!(
            "{} is damaged, or is for another model; put back a copy, or else delete it",
            path.display()
        ))
    }
}

/// A file's header and its data.
fn split(model: &Model) -> (&[u8], &[u8]) {
    let data_bytes: usize = model.tensors().map(|(_, values)| values.len()).sum();
    model.bytes().split_at(model.bytes().len() - data_bytes)
}

fn checksum(model: &Model) -> String {
    let mut hasher = blake3::Hasher::new();
    model.tensors().for_each(|(_, values)| _ = hasher.update(values));
    hasher.finalize().to_string()
}

pub fn file_name(number: u64) -> String {
    format!("local-{number}.safetensors")
}

#[cfg(test)]
mod tests {
    use wardround_model::{DType, Tensor};

    use super::*;

    fn returns() -> Vec<Return> {
        [(4, 1), (7, 5), (9, 3)].map(|(version, from_version)| Return { version, from_version }).into()
    }

    fn tensors() -> Model {
        Model::from_tensors(
            ["a", "b"].map(|name| (Tensor::new(name, [2], DType::U8), [name.as_bytes()[0], 7])),
        )
        .unwrap()
    }

    #[test]
    fn no_flipped_bit_gives_other_values() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::new(Disk::open(&folder).unwrap(), Vec::new());
        files.write(1, &tensors()).unwrap();
        let (path, base) = (folder.path().join(file_name(1)), wardround_model::Base::from(tensors()));
        let sound = std::fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, bytes).unwrap();
            if let Some(used) = files.read(1).ok().and_then(|read| base.clone().with_tensors_of(&read)) {
                assert!(used.load().unwrap().bytes() == tensors().bytes(), "bit {bit}");
            }
        }
        std::fs::write(&path, tensors().bytes()).unwrap();
        assert!(files.read(1).is_ok(), "an earlier release's file has no checksum");
    }

    #[test]
    fn the_files_of_deleted_versions_stay_only_while_they_are_small() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::new(Disk::open(&folder).unwrap(), returns());
        let all = BTreeSet::from([1, 2, 3, 5, 6, 8, 10]);
        let left = |file_bytes: u64, only: Option<Vec<u64>>| {
            for &number in &all {
                files.disk.open_or_create(&file_name(number)).unwrap().set_len(file_bytes).unwrap();
            }
            files.make_room(11, &KeptVersions { only, best: Some(6), ..KeptVersions::default() }).unwrap();
            files.numbers().unwrap()
        };
        assert_eq!(left(MOST_SURPLUS_BYTES, None), all);
        assert_eq!(left(MOST_SURPLUS_BYTES, Some(vec![9, 10])), all, "that list is out of date");
        assert_eq!(left(100, Some(vec![0, 7, 9, 11])), all, "a backup may bring the others back");
        assert_eq!(left(MOST_SURPLUS_BYTES, Some(vec![0, 7, 9, 11])), [3, 5, 6, 8, 10].into());
        assert_eq!(left(MOST_SURPLUS_BYTES + 1, Some(vec![0, 7, 9, 11])), [3, 5, 6, 10].into());
    }

    /// Turns down a write that would bring this folder's files above 2,000 bytes.
    #[derive(Debug)]
    struct Quota(std::path::PathBuf);

    impl wardround_disk::Device for Quota {
        fn write_at(&self, file: &std::fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
            let used: u64 = std::fs::read_dir(&self.0)?.map(|it| it.unwrap().metadata().unwrap().len()).sum();
            if used + bytes.len() as u64 > 2000 {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
            wardround_disk::Plain.write_at(file, offset, bytes)
        }
    }

    #[test]
    fn older_files_never_fill_a_quota() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open_on(folder.path(), std::sync::Arc::new(Quota(folder.path().into()))).unwrap();
        let files = Files::new(disk, Vec::new());
        for version in 0..100 {
            files.make_room(version, &KeptVersions { best: Some(1), ..KeptVersions::default() }).unwrap();
            files.write(version + 1, &tensors()).unwrap();
        }
        assert!(files.numbers().unwrap().is_superset(&[1, 98, 99, 100].into()));
    }

    #[test]
    fn the_files_of_backups_give_way_to_those_of_kept_versions() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open_on(folder.path(), std::sync::Arc::new(Quota(folder.path().into()))).unwrap();
        let files = Files::new(disk, Vec::new());
        for version in 0..100 {
            let in_backups = (2..version).step_by(10).collect();
            files
                .make_room(
                    version,
                    &KeptVersions { only: Some(vec![1, version]), in_backups, ..KeptVersions::default() },
                )
                .unwrap();
            files.write(version + 1, &tensors()).unwrap();
        }
        let left = files.numbers().unwrap();
        assert!(left.is_superset(&[1, 92, 99, 100].into()) && !left.contains(&2), "{left:?}");
    }
}
