//! Reads a study's first model, and says what a file is if it is not a whole model.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use wardround_model::{Model, ModelError};

use super::StudyFileError;
use super::checkpoint::{BadCheckpoint, ShardIndex, indexes_in, weights_in_folder};
use crate::file_limits::check_model_size;

/// Why a file cannot be a study's first model.
#[derive(Debug, thiserror::Error)]
pub enum BadFirstModel {
    #[error(transparent)]
    Invalid(#[from] ModelError),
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

/// Reads a safetensors file, an index of shards, or a folder that holds one of those.
pub(super) fn read(path: &Path) -> Result<Model, StudyFileError> {
    let path = &if path.is_dir() { weights_in_folder(path).map_err(at(path))? } else { path.into() };
    // A file that is far too large may not even fit in memory.
    check_model_size(size_of_file(path)?)?;
    let bytes = contents(path)?;
    let model = match serde_json::from_slice::<ShardIndex>(&bytes) {
        Ok(index) => join_shards(path, &index)?,
        Err(_) => whole_file(path, bytes).map_err(at(path))?,
    };
    model.check_finite().and_then(|()| model.check_ties()).map_err(at(path))?;
    Ok(model)
}

fn whole_file(path: &Path, bytes: Bytes) -> Result<Model, BadFirstModel> {
    let model = parse(bytes)?;
    if is_shard(path, &model) || fs::canonicalize(path).is_ok_and(|target| is_shard(&target, &model)) {
        return Err(BadFirstModel::Shard);
    }
    Ok(model)
}

fn join_shards(path: &Path, index: &ShardIndex) -> Result<Model, StudyFileError> {
    let files = index.files(path).map_err(at(path))?;
    let sizes = files.values().map(|file| size_of_file(file)).collect::<Result<Vec<_>, _>>()?;
    check_model_size(sizes.into_iter().fold(0, u64::saturating_add))?;
    let shards = files.values().map(|file| parse(contents(file)?).map_err(at(file)));
    let shards = shards.collect::<Result<Vec<_>, _>>()?;
    index.check(files.into_keys().zip(&shards)).map_err(at(path))?;
    Model::join(&shards).map_err(at(path))
}

fn parse(bytes: Bytes) -> Result<Model, BadFirstModel> {
    Model::parse(bytes.clone()).map_err(|error| {
        if bytes.starts_with(b"version https://git-lfs") {
            BadFirstModel::LfsPointer
        } else if bytes.starts_with(b"PK\x03\x04") {
            BadFirstModel::Zip
        } else {
            error.into()
        }
    })
}

fn size_of_file(path: &Path) -> Result<u64, StudyFileError> {
    Ok(fs::metadata(path).map_err(|error| StudyFileError::Unreadable { path: path.into(), error })?.len())
}

fn contents(path: &Path) -> Result<Bytes, StudyFileError> {
    Ok(fs::read(path).map_err(|error| StudyFileError::Unreadable { path: path.into(), error })?.into())
}

/// Names the file that an error is about.
fn at<E: Into<BadFirstModel>>(path: &Path) -> impl FnOnce(E) -> StudyFileError {
    move |error| StudyFileError::Model { path: path.into(), error: error.into() }
}

/// A shard is a valid safetensors file, so only its name or an index beside it shows what it is.
fn is_shard(path: &Path, model: &Model) -> bool {
    let Some(name) = path.file_name().and_then(|name| name.to_str()) else { return false };
    let is_part = |index: ShardIndex| {
        index.weight_map.values().any(|file| file == name)
            && index.weight_map.keys().any(|tensor| model.tensor(tensor).is_none())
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
