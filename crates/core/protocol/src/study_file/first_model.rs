//! Reads a study's first model, and says what a file is if it is not a whole model.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use wardround_model::{Base, BaseError, Stored};

use super::StudyFileError;
use super::checkpoint::{BadCheckpoint, ShardIndex, indexes_in, weights_in_folder};
use crate::file_limits::check_model_size;

/// Why a file cannot be a study's first model.
#[derive(Debug, thiserror::Error)]
pub enum BadFirstModel {
    #[error(transparent)]
    Invalid(#[from] BaseError),
    #[error(transparent)]
    Checkpoint(#[from] BadCheckpoint),
    #[error(
        "it is one shard of a checkpoint, so the study would lack the other shards' tensors; set `model` to the \
         checkpoint's index, such as model.safetensors.index.json. To train only this shard, copy it to a name of its own"
    )]
    Shard,
    #[error("it is a Git LFS pointer and holds no weights; fetch them with `git lfs pull`")]
    LfsPointer,
    #[error(
        "it is a zip archive, such as an .npz file or a pickle from `torch.save`; convert it with \
         `wardround.save_model(numpy.load(FILE), \"first.safetensors\")`, or likewise with `torch.load`"
    )]
    Zip,
}

/// A file that stays open, so that it does not matter if another takes its name.
struct OpenFile {
    file: File,
    len: u64,
}

/// Opens a safetensors file, an index of shards, or a folder that holds one of those. It reads only their headers.
pub(super) fn open(path: &Path) -> Result<Base, StudyFileError> {
    let path = &if path.is_dir() { weights_in_folder(path).map_err(at(path))? } else { path.into() };
    let file = OpenFile::at(path)?;
    check_model_size(file.len)?;
    match serde_json::from_reader::<_, ShardIndex>(BufReader::new(&file.file)) {
        Ok(index) => join_shards(path, &index),
        Err(_) => whole_file(path, file).map_err(at(path)),
    }
}

fn whole_file(path: &Path, file: OpenFile) -> Result<Base, BadFirstModel> {
    let model = parse(file)?;
    if is_shard(path, &model) || fs::canonicalize(path).is_ok_and(|target| is_shard(&target, &model)) {
        return Err(BadFirstModel::Shard);
    }
    Ok(model)
}

fn join_shards(path: &Path, index: &ShardIndex) -> Result<Base, StudyFileError> {
    let files = index.files(path).map_err(at(path))?;
    let shards = files.values().map(|file| parse(OpenFile::at(file)?).map_err(at(file)));
    let shards = shards.collect::<Result<Vec<_>, _>>()?;
    check_model_size(shards.iter().map(Base::size).fold(0, u64::saturating_add))?;
    index.check(files.into_keys().zip(&shards)).map_err(at(path))?;
    Base::join(&shards).map_err(at(path))
}

fn parse(file: OpenFile) -> Result<Base, BadFirstModel> {
    let starts_with = |text: &[u8]| {
        let mut start = vec![0; text.len()];
        file.read_at(0, &mut start).is_ok() && start == text
    };
    let other_kind = if starts_with(b"version https://git-lfs") {
        Some(BadFirstModel::LfsPointer)
    } else {
        starts_with(b"PK\x03\x04").then_some(BadFirstModel::Zip)
    };
    Base::open(Arc::new(file)).map_err(|error| other_kind.unwrap_or(error.into()))
}

impl OpenFile {
    fn at(path: &Path) -> Result<Self, StudyFileError> {
        let opened = File::open(path).and_then(|file| Ok(Self { len: file.metadata()?.len(), file }));
        opened.map_err(|error| StudyFileError::Unreadable { path: path.into(), error })
    }
}

impl Stored for OpenFile {
    fn size(&self) -> u64 {
        self.len
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }
}

/// Names the file that an error is about.
pub(super) fn at<E: Into<BadFirstModel>>(path: &Path) -> impl FnOnce(E) -> StudyFileError {
    move |error| StudyFileError::Model { path: path.into(), error: error.into() }
}

/// A shard is a valid safetensors file, so only its name or an index beside it shows what it is.
fn is_shard(path: &Path, model: &Base) -> bool {
    let Some(name) = path.file_name().and_then(|name| name.to_str()) else { return false };
    let is_part = |index: ShardIndex| {
        index.weight_map.values().any(|file| file == name)
            && index.weight_map.keys().any(|tensor| model.layout().position(tensor).is_none())
    };
    shards_by_name(name).is_some_and(|shards| shards > 1)
        || indexes_in(&path.with_file_name(".")).any(is_part)
}

/// The 2 of `model-00001-of-00002.safetensors`. A name such as `fold-1-of-5.safetensors` is no shard's.
fn shards_by_name(name: &str) -> Option<u32> {
    let padded = |digits: &str| digits.parse::<u32>().ok().filter(|_| digits.len() >= 5);
    let (before, after) = name.rsplit_once("-of-")?;
    padded(before.rsplit(|it: char| !it.is_ascii_digit()).next()?)?;
    padded(after.split(|it: char| !it.is_ascii_digit()).next()?)
}
