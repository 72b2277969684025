//! A file that is not a whole model is refused as a first model, and the message says what it is.

use std::fs;
use std::path::Path;

use wardround_identity::Time;
use wardround_model::{DType, Model, Tensor};
use wardround_protocol::StudyFile;

/// Writes `bytes` to the file `name`, and defines a study that starts from it.
fn define(folder: &Path, name: &str, bytes: &[u8]) -> Result<(), String> {
    let keys =
        "rounds = 1\ninvite = 4\nquorum = 4\nexpected_training_s = 9\nmax_samples = 9\nmax_abs_update = 1.0";
    fs::write(folder.join(name), bytes).unwrap();
    fs::write(folder.join("study.toml"), format!("name = 's'\nmodel = '{name}'\n{keys}")).unwrap();
    let file = StudyFile::load(&folder.join("study.toml")).unwrap();
    file.define(Time(0)).map(drop).map_err(|error| error.to_string())
}

fn model(names: &[&str]) -> Vec<u8> {
    let tensors = names.iter().map(|&name| (Tensor::new(name, [1], DType::F32), [0; 4]));
    Model::from_tensors(tensors).unwrap().bytes().to_vec()
}

const INDEX: &str = r#"{"metadata": {}, "weight_map": {"a": "part0.safetensors", "b": "part1.safetensors"}}"#;

#[test]
fn a_shard_is_known_by_its_name_alone() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["model-00001-of-00002.safetensors", "model.fp16-00163-of-000163.safetensors"] {
        assert!(define(folder.path(), name, &model(&["a"])).unwrap_err().contains("one shard"), "{name}");
    }
    for name in ["model-00001-of-00001.safetensors", "fold-1-of-5.safetensors", "best-of-both.safetensors"] {
        assert_eq!(define(folder.path(), name, &model(&["a"])), Ok(()));
    }
    std::os::unix::fs::symlink("model-00001-of-00002.safetensors", folder.path().join("link")).unwrap();
    assert!(define(folder.path(), "link", &model(&["a"])).unwrap_err().contains("one shard"));
}

#[test]
fn a_shard_is_known_by_the_index_beside_it_and_a_whole_model_there_is_accepted() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("model.safetensors.index.json"), INDEX).unwrap();
    fs::write(folder.path().join("search.index.json"), "[]").unwrap();
    assert!(define(folder.path(), "part0.safetensors", &model(&["a"])).unwrap_err().contains("one shard"));
    assert_eq!(define(folder.path(), "part0.safetensors", &model(&["a", "b"])), Ok(()));
    assert_eq!(define(folder.path(), "adapter.safetensors", &model(&["lora"])), Ok(()));
}

#[test]
fn other_common_files_are_named() {
    let folder = tempfile::tempdir().unwrap();
    for (bytes, what) in [
        (INDEX, "the index of a sharded checkpoint"),
        ("version https://git-lfs.github.com/spec/v1\noid sha256:aa\nsize 1000\n", "git lfs pull"),
        ("PK\x03\x04 and so on", "a zip archive"),
        ("", "not a whole safetensors file"),
    ] {
        assert!(define(folder.path(), "first", bytes.as_bytes()).unwrap_err().contains(what), "{what}");
    }
}

#[test]
fn a_tie_between_tensors_that_differ_is_refused() {
    let header = r#"{"__metadata__":{"wardround.tied":"{\"b\":\"a\"}"},
        "a":{"dtype":"F32","shape":[1],"data_offsets":[0,4]},"b":{"dtype":"F32","shape":[1],"data_offsets":[4,8]}}"#;
    let with_copy = |b: f32| {
        let length = (header.len() as u64).to_le_bytes();
        let file = [&length[..], header.as_bytes(), &1f32.to_le_bytes(), &b.to_le_bytes()].concat();
        define(tempfile::tempdir().unwrap().path(), "first", &file)
    };
    assert_eq!(with_copy(1.0), Ok(()));
    assert!(with_copy(2.0).unwrap_err().contains("ties `b` to `a`"));
}
