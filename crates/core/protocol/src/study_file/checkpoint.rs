//! Checkpoints as Hugging Face's libraries write them: a folder with one file of weights, or with shards and their index.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use serde::Deserialize;
use wardround_model::Base;

#[derive(Debug, thiserror::Error)]
pub enum BadCheckpoint {
    #[error("the folder cannot be read ({0})")]
    Unreadable(#[from] io::Error),
    #[error(
        "the folder has no .safetensors file; if its weights have another format, load the network and write it again \
         with `save_pretrained`"
    )]
    NoWeights,
    #[error(
        "the folder has several files of weights, such as `{0}` and `{1}`; name one, or the index of its shards"
    )]
    Several(String, String),
    #[error(
        "the index names `{0}`, which is outside its folder; put the shards beside it, and name them without a path"
    )]
    Outside(String),
    #[error("its shard `{0}` is missing; copy or download the whole folder again")]
    MissingShard(String),
    #[error("tensor `{tensor}` is in both `{first}` and `{second}`; {SAVE_AGAIN}")]
    InTwoShards { tensor: String, first: String, second: String },
    #[error("the index says that `{shard}` holds tensor `{tensor}`, but it does not; {SAVE_AGAIN}")]
    MissingTensor { tensor: String, shard: String },
}

const SAVE_AGAIN: &str = "the files may come from different checkpoints, so save it again in an empty folder";

/// The file in `folder` that holds the weights, or their index.
pub fn weights_in_folder(folder: &Path) -> Result<PathBuf, BadCheckpoint> {
    let shards = BTreeSet::from_iter(indexes_in(folder).flat_map(|index| index.weight_map.into_values()));
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let has_weights = name.strip_suffix(".index.json").unwrap_or(&name).ends_with(".safetensors");
        if has_weights && !name.starts_with('.') && !shards.contains(&name) {
            names.push(name);
        }
    }
    // Transformers loads these, whatever else the folder has.
    let is_usual =
        |name: &String| ["model.safetensors", "model.safetensors.index.json"].contains(&name.as_str());
    if names.iter().any(is_usual) {
        names.retain(is_usual);
    }
    names.sort();
    match &names[..] {
        [] => Err(BadCheckpoint::NoWeights),
        [name] => Ok(folder.join(name)),
        [first, second, ..] => Err(BadCheckpoint::Several(first.clone(), second.clone())),
    }
}

/// The file `*.index.json` beside a checkpoint's shards.
#[derive(Deserialize)]
pub(super) struct ShardIndex {
    /// Each tensor's name, with that of its file.
    pub weight_map: BTreeMap<String, String>,
}

impl ShardIndex {
    /// Each shard's path by its name, given the index's own `path`. A shard may be a link, as in Hugging Face's cache.
    pub fn files(&self, path: &Path) -> Result<BTreeMap<&str, PathBuf>, BadCheckpoint> {
        let locate = |name: &str| {
            let is_inside = |part| matches!(part, Component::Normal(_) | Component::CurDir);
            if !Path::new(name).components().all(is_inside) {
                return Err(BadCheckpoint::Outside(name.into()));
            }
            let file = path.with_file_name(name);
            if file.is_file() { Ok(file) } else { Err(BadCheckpoint::MissingShard(name.into())) }
        };
        let names = BTreeSet::from_iter(self.weight_map.values().map(String::as_str));
        names.into_iter().map(|name| Ok((name, locate(name)?))).collect()
    }

    /// Checks that each tensor is where the index says, and nowhere else.
    pub fn check<'a>(&self, shards: impl Iterator<Item = (&'a str, &'a Base)>) -> Result<(), BadCheckpoint> {
        let mut found = BTreeMap::new();
        for (shard, model) in shards {
            for tensor in model.layout().tensors() {
                if let Some(first) = found.insert(&tensor.name, shard) {
                    let tensor = tensor.name.clone();
                    return Err(BadCheckpoint::InTwoShards {
                        tensor,
                        first: first.into(),
                        second: shard.into(),
                    });
                }
            }
        }
        match self.weight_map.iter().find(|(tensor, shard)| found.get(tensor) != Some(&shard.as_str())) {
            Some((tensor, shard)) => {
                Err(BadCheckpoint::MissingTensor { tensor: tensor.clone(), shard: shard.clone() })
            }
            None => Ok(()),
        }
    }
}

/// A file that cannot be read as an index is passed over, since it may belong to another program.
pub(super) fn indexes_in(folder: &Path) -> impl Iterator<Item = ShardIndex> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .map(|entry| entry.path())
        .filter(|file| file.to_string_lossy().ends_with(".index.json") && file.is_file())
        .filter_map(|file| serde_json::from_slice(&fs::read(file).ok()?).ok())
}
