//! Reads a study's first model, and says what a file is if it is not a whole model.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use bytes::Bytes;
use serde::Deserialize;
use wardround_model::{Model, ModelError};

/// Why a file cannot be a study's first model.
#[derive(Debug, thiserror::Error)]
pub enum BadFirstModel {
    #[error(transparent)]
    Invalid(#[from] ModelError),
    #[error(
        "it is one shard of a checkpoint, so the study would lack the other shards' tensors; {MERGE}. To train only \
         this shard, copy it to a name of its own"
    )]
    Shard,
    #[error("it is the index of a sharded checkpoint; {MERGE}")]
    ShardIndex,
    #[error("it is a Git LFS pointer and holds no weights; fetch them with `git lfs pull`")]
    LfsPointer,
    #[error(
        "it is a zip archive, such as an .npz file or a pickle from `torch.save`; convert it with \
         `wardround.save_model(numpy.load(FILE), \"first.safetensors\")`, or likewise with `torch.load`"
    )]
    Zip,
}

/// Checks the `bytes` that were read from `path`.
pub(super) fn parse(path: &Path, bytes: Bytes) -> Result<Model, BadFirstModel> {
    let model = Model::parse(bytes.clone()).map_err(|error| other_format(&bytes).unwrap_or(error.into()))?;
    if is_shard(path, &model) || fs::canonicalize(path).is_ok_and(|target| is_shard(&target, &model)) {
        return Err(BadFirstModel::Shard);
    }
    model.check_finite()?;
    model.check_ties()?;
    Ok(model)
}

const MERGE: &str = "load the whole network, and write it as one file with \
    `wardround.save_model(net.state_dict(), \"first.safetensors\")`";

/// The file `*.index.json` that Hugging Face's libraries write beside a checkpoint's shards.
#[derive(Deserialize)]
struct ShardIndex {
    /// Each tensor's name, with that of its file.
    weight_map: BTreeMap<String, String>,
}

fn other_format(bytes: &[u8]) -> Option<BadFirstModel> {
    if bytes.starts_with(b"version https://git-lfs") {
        Some(BadFirstModel::LfsPointer)
    } else if bytes.starts_with(b"PK\x03\x04") {
        Some(BadFirstModel::Zip)
    } else {
        serde_json::from_slice::<ShardIndex>(bytes).ok().map(|_| BadFirstModel::ShardIndex)
    }
}

/// A shard is a valid safetensors file, so only its name or an index beside it shows what it is.
fn is_shard(path: &Path, model: &Model) -> bool {
    let Some(name) = path.file_name().and_then(|name| name.to_str()) else { return false };
    let is_part = |index: ShardIndex| {
        index.weight_map.values().any(|file| file == name)
            && index.weight_map.keys().any(|tensor| model.tensor(tensor).is_none())
    };
    shards_by_name(name).is_some_and(|shards| shards > 1) || indexes_beside(path).any(is_part)
}

/// The 2 of `model-00001-of-00002.safetensors`. A name such as `fold-1-of-5.safetensors` is no shard's.
fn shards_by_name(name: &str) -> Option<u32> {
    let padded = |digits: &str| digits.parse::<u32>().ok().filter(|_| digits.len() >= 5);
    let (before, after) = name.rsplit_once("-of-")?;
    padded(before.rsplit(|it: char| !it.is_ascii_digit()).next()?)?;
    padded(after.split(|it: char| !it.is_ascii_digit()).next()?)
}

/// A file that cannot be read as an index is passed over, since it may belong to another program.
fn indexes_beside(path: &Path) -> impl Iterator<Item = ShardIndex> {
    let entries = fs::read_dir(path.with_file_name(".")).into_iter().flatten().flatten();
    entries
        .map(|entry| entry.path())
        .filter(|file| file.to_string_lossy().ends_with(".index.json") && file.is_file())
        .filter_map(|file| serde_json::from_slice(&fs::read(file).ok()?).ok())
}
