//! A first model is a file or a checkpoint's folder. Anything else is refused, and the message says what it is.

use std::fs;
use std::path::Path;

use wardround_identity::Time;
use wardround_model::{DType, Model, Opaque, Tensor};
use wardround_protocol::StudyFile;

/// Writes `bytes` to the file `name`, and defines a study that starts from it.
fn define(folder: &Path, name: &str, bytes: &[u8]) -> Result<(), String> {
    fs::write(folder.join(name), bytes).unwrap();
    first_model(folder, name, "").map(drop)
}

fn first_model(folder: &Path, name: &str, more_keys: &str) -> Result<Model, String> {
    let keys =
        "rounds = 1\ninvite = 4\nquorum = 4\nexpected_training_s = 9\nmax_samples = 9\nmax_abs_update = 1.0";
    fs::write(folder.join("study.toml"), format!("name = 's'\nmodel = '{name}'\n{keys}\n{more_keys}"))
        .unwrap();
    let file = StudyFile::load(&folder.join("study.toml")).unwrap();
    file.define(Time(0))
        .map(|study| study.first_model.in_memory().unwrap())
        .map_err(|error| error.to_string())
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
        (INDEX, "shard `part0.safetensors` is missing"),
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

/// The first model from a folder with these files.
fn from_folder(files: &[(&str, &[u8])]) -> Result<Model, String> {
    let study = tempfile::tempdir().unwrap();
    fs::create_dir(study.path().join("net")).unwrap();
    fs::write(study.path().join("outside.safetensors"), model(&["b"])).unwrap();
    for (name, bytes) in files {
        fs::write(study.path().join("net").join(name), bytes).unwrap();
    }
    first_model(study.path(), "net", "")
}

fn from_shards(index: &str, first: &[u8], second: &[u8]) -> Result<Model, String> {
    let index = ("model.safetensors.index.json", index.as_bytes());
    from_folder(&[index, ("part0.safetensors", first), ("part1.safetensors", second)])
}

#[test]
fn shards_give_the_same_file_however_the_tensors_are_divided() {
    let shard = |names: &str| {
        let tensor = |name: char| (Tensor::new(name, [1], DType::F32), (name as u8 as f32).to_le_bytes());
        Model::from_tensors(names.chars().map(tensor)).unwrap()
    };
    let joined = from_shards(INDEX, shard("ac").bytes(), shard("b").bytes()).unwrap();
    assert!(joined.tensors().eq(shard("abc").tensors()));
    assert_eq!(joined.bytes(), from_shards(INDEX, shard("a").bytes(), shard("bc").bytes()).unwrap().bytes());
}

#[test]
fn an_index_that_does_not_fit_its_shards_is_refused() {
    let (a, b) = (model(&["a"]), model(&["b"]));
    for (index, second, complaint) in [
        (INDEX.replace("part1", "../outside"), &b[..], "outside its folder"),
        (INDEX.replace("part1", "/part1"), &b, "outside its folder"),
        (INDEX.replace("part1", "part2"), &b, "shard `part2.safetensors` is missing"),
        (INDEX.into(), &model(&["a", "b"]), "`a` is in both `part0.safetensors` and `part1.safetensors`"),
        (INDEX.into(), &model(&["c"]), "`part1.safetensors` holds tensor `b`, but it does not"),
        (INDEX.into(), b"version https://git-lfs", "part1.safetensors cannot be used: it is a Git LFS"),
        (INDEX.into(), &b[..b.len() - 1], "part1.safetensors cannot be used: the model is not a whole"),
    ] {
        let error = from_shards(&index, &a, second).unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_folder_must_show_which_file_has_its_weights() {
    let (a, b) = (&model(&["a"])[..], &model(&["b"])[..]);
    assert_eq!(from_folder(&[("adapter_model.safetensors", a)]).unwrap().bytes(), a);
    assert_eq!(from_folder(&[("head.safetensors", a), ("model.safetensors", b)]).unwrap().bytes(), b);
    for (files, complaint) in [
        (&[("pytorch_model.bin", a)][..], "no .safetensors file"),
        (&[("model.safetensors", a), ("model.safetensors.index.json", INDEX.as_bytes())], "several files"),
        (&[("model-00001-of-00002.safetensors", a)], "one shard"),
    ] {
        assert!(from_folder(files).unwrap_err().contains(complaint), "{complaint}");
    }
}

#[test]
fn a_tensor_of_any_type_is_carried_if_it_is_frozen() {
    use Opaque::*;
    let folder = tempfile::tempdir().unwrap();
    for kind in [C64, F8E4M3, F8E4M3Fnuz, F8E5M2, F8E5M2Fnuz, F8E8M0, F6E2M3, F6E3M2, F4] {
        let base = Tensor::new("x", [3, 4], DType::Opaque(kind));
        let bytes = Vec::from_iter((0..base.byte_len()).map(|at| 255 - at as u8));
        let tensors = [(base.clone(), &bytes[..]), (Tensor::new("w", [1], DType::F32), &[0; 4])];
        fs::write(folder.path().join("first"), Model::from_tensors(tensors).unwrap().bytes()).unwrap();
        let first = first_model(folder.path(), "first", "frozen = ['x']").unwrap();
        assert_eq!(first.tensor("x"), Some((&base, &bytes[..])));
        for keys in ["", "local = ['x']"] {
            let error = first_model(folder.path(), "first", keys).unwrap_err();
            assert!(error.contains("tensor `x` has type") && error.contains("freeze it"), "{error}");
        }
    }
}

#[test]
fn a_study_file_in_another_encoding_is_named() {
    let (file, text) = (tempfile::NamedTempFile::new().unwrap(), "\u{feff}name = 's'");
    for (bytes, what) in [
        (Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)), "is UTF-16"),
        (Vec::from_iter(text.encode_utf16().flat_map(u16::to_be_bytes)), "is UTF-16"),
        (Vec::from_iter(text.encode_utf16().skip(1).flat_map(u16::to_le_bytes)), "is UTF-16"),
        (b"# caf\xe9".into(), "is not UTF-8"),
    ] {
        fs::write(file.path(), bytes).unwrap();
        assert!(StudyFile::load(file.path()).unwrap_err().to_string().contains(what), "{what}");
    }
}

#[test]
fn a_tie_is_signed_only_if_both_its_names_are_of_one_kind() {
    let folder = tempfile::tempdir().unwrap();
    let plain = model(&["embedding", "head", "layer"]);
    let tied = wardround_model::with_default_metadata(&plain, "wardround.tied", r#"{"head": "embedding"}"#);
    fs::write(folder.path().join("tied"), tied.unwrap().unwrap()).unwrap();
    for keys in [
        "frozen = ['head']",
        "frozen = ['embedding']",
        "trainable = ['embedding', 'layer']",
        "local = ['head']",
        "local = ['head']\nfrozen = ['embedding']",
    ] {
        let error = first_model(folder.path(), "tied", keys).unwrap_err();
        assert!(error.contains("`head` and `embedding` are one tied tensor"), "{keys}: {error}");
        let file = StudyFile::load(&folder.path().join("study.toml")).unwrap();
        assert!(file.define_as_signed(Time(0)).is_ok(), "an operator can still read a signed file");
    }
    for keys in ["", "frozen = ['head', 'embedding']", "local = ['head', 'embedding']", "frozen = ['layer']"]
    {
        assert!(first_model(folder.path(), "tied", keys).is_ok(), "{keys}");
    }
}

#[test]
fn equal_tensors_need_an_answer_on_their_tie_if_the_study_would_drive_them_apart() {
    let folder = tempfile::tempdir().unwrap();
    let floats =
        |name, values: [f32; 2]| (Tensor::new(name, [2], DType::F32), values.map(f32::to_le_bytes).concat());
    let tensors =
        [("a.weight", [1.0, 2.0]), ("b.weight", [1.0, 2.0]), ("a.bias", [0.0; 2]), ("b.bias", [0.0; 2])];
    let given = Model::from_tensors(tensors.map(|(name, values)| floats(name, values))).unwrap();
    fs::write(folder.path().join("copies"), given.bytes()).unwrap();
    let sign = |keys: String| first_model(folder.path(), "copies", &keys);
    assert_eq!(sign(String::new()).unwrap().bytes(), given.bytes());
    for table in [
        "buffers = []\n[optimizer]\nlearning_rate = 3.0",
        "[privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 1.0",
    ] {
        assert!(sign(table.into()).unwrap_err().contains(r#"tied = { "b.weight" = "a.weight" }"#));
        assert_eq!(sign(format!("tied = {{}}\n{table}")).unwrap().bytes(), given.bytes());
        let noted = sign(format!("tied = {{ 'b.weight' = 'a.weight' }}\n{table}")).unwrap();
        assert!(String::from_utf8_lossy(noted.bytes()).contains(r#"{\"b.weight\":\"a.weight\"}"#));
        assert!(sign(format!("tied = {{}}\nfrozen = ['b.*']\n{table}")).is_ok());
        let constants = sign(format!("frozen = ['*.weight']\n{table}")).unwrap_err();
        assert!(constants.contains(r#"tied = { "b.bias" = "a.bias" }"#), "{constants}");
        assert!(sign(format!("frozen = ['*.weight', 'a.*']\ntied = {{}}\n{table}")).is_ok());
    }
    for key in ["frozen", "local", "trainable"] {
        assert!(sign(format!("{key} = ['b.*']")).unwrap_err().contains("match only one of them"));
        assert!(sign(format!("{key} = ['b.*']\ntied = {{ 'b.weight' = 'a.weight' }}")).is_err());
        assert!(sign(format!("{key} = ['*.weight']")).is_ok());
    }
    assert!(sign("tied = { 'b.weight' = 'c' }".into()).unwrap_err().contains("in tied"));
    assert!(sign("tied = { 'b.weight' = 'a.bias' }".into()).unwrap_err().contains("their values differ"));
}

#[test]
fn a_transpose_or_a_slice_needs_an_answer_too() {
    const SIDE: usize = 600;
    let folder = tempfile::tempdir().unwrap();
    let matrix = |name, rows: usize, columns: usize, place: fn(usize, usize) -> usize| {
        let values = (0..rows * columns).map(|at| place(at / columns, at % columns) as f32 / 1e6);
        (Tensor::new(name, [rows, columns], DType::F32), Vec::from_iter(values.flat_map(f32::to_le_bytes)))
    };
    for (other, is_tied) in [
        (matrix("a", SIDE, SIDE, |row, column| column * SIDE + row), true),
        (matrix("a", 2, SIDE, |row, column| (598 + row) * SIDE + column), true),
        (matrix("a", SIDE, 9, |row, column| row * SIDE + 33 + column), true),
        (matrix("a", 1, 8, |_, column| (1 << 18) - 3 + column), true),
        // Kernels of five values, with the other two axes swapped.
        (matrix("a", SIDE * SIDE / 5, 5, |row, column| row % SIDE * SIDE + row / SIDE * 5 + column), true),
        (matrix("a", 9, 9, |row, column| 18 * row + 2 * column), false),
        (matrix("a", 9, 9, |_, _| 0), false),
    ] {
        let has_equal_size = other.0.elements() == SIDE * SIDE;
        let model = Model::from_tensors([other, matrix("w", SIDE, SIDE, |row, column| row * SIDE + column)]);
        fs::write(folder.path().join("parts"), model.unwrap().bytes()).unwrap();
        let sign = |keys| first_model(folder.path(), "parts", keys);
        let question = sign("buffers = []\n[optimizer]\nlearning_rate = 3.0").err();
        assert_eq!(question.map(|it| it.contains("a transpose or a slice")), is_tied.then_some(true));
        assert!(!has_equal_size || sign("frozen = ['a']").unwrap_err().contains("match only one of them"));
        assert!(
            sign("").is_ok() && sign("tied = {}\nbuffers = []\n[optimizer]\nlearning_rate = 3.0").is_ok()
        );
    }
}

#[test]
fn a_numbered_counter_of_batches_needs_a_limit_before_the_study_is_signed() {
    let folder = tempfile::tempdir().unwrap();
    let layer = (0..).zip([1f32, 0.0, 0.0, 1.0]).map(|(number, value): (u32, _)| {
        (Tensor::new(number.to_string(), [2], DType::F32), value.to_le_bytes().repeat(2))
    });
    let given = Model::from_tensors(layer.chain([(Tensor::new("4", [], DType::I64), vec![0; 8])])).unwrap();
    fs::write(folder.path().join("flower"), given.bytes()).unwrap();
    let error = first_model(folder.path(), "flower", "running_variances = ['3']").unwrap_err();
    let advice = r#"max_abs_update = { default = 1.0, "4" = 1e6 }"#;
    assert!(error.contains(advice), "{error}");
    let path = folder.path().join("study.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("max_abs_update = 1.0", advice)).unwrap();
    assert!(StudyFile::load(&path).unwrap().define(Time(0)).is_ok());
    assert!(first_model(folder.path(), "flower", "frozen = ['4']\nrunning_variances = ['3']").is_ok());
}

/// Signs a model of these vectors, whose file has these notes. The error is the refusal.
fn sign_vectors(tensors: &[(&str, f32)], notes: &[(&str, &str)], keys: &str) -> Result<Model, String> {
    let folder = tempfile::tempdir().unwrap();
    let vector =
        |&(name, value): &(&str, f32)| (Tensor::new(name, [2], DType::F32), value.to_le_bytes().repeat(2));
    let mut file = Model::from_tensors(tensors.iter().map(vector)).unwrap().bytes().to_vec();
    for (key, names) in notes {
        file = wardround_model::with_default_metadata(&file, &format!("wardround.{key}"), names)
            .unwrap()
            .unwrap();
    }
    fs::write(folder.path().join("first"), file).unwrap();
    first_model(folder.path(), "first", keys)
}

#[test]
fn a_server_optimizer_needs_to_be_told_which_tensors_are_trained() {
    let tensors = [("a.weight", -1.0), ("b.weight", -2.0), ("b.average", -3.0)];
    let trained = |notes: &[_], keys: &str| {
        let model = sign_vectors(&tensors, notes, &format!("{keys}\noptimizer.name = 'FedAdam'"))?;
        Ok::<_, String>(model.layout().tensors().iter().filter(|it| it.is_trained()).count())
    };
    assert!(trained(&[], "").unwrap_err().contains(r#"`buffers = ["b.average"]`"#));
    assert_eq!([trained(&[], "buffers = []"), trained(&[], "buffers = ['b.*']")], [Ok(3), Ok(1)]);
    assert!(trained(&[], "buffers = ['c']").unwrap_err().contains("in buffers, `c` matches no tensor"));
    let partly = [("parameters", r#"["a.weight"]"#), ("buffers", r#"["b.weight"]"#)];
    assert!(trained(&partly, "").unwrap_err().contains(r#"open for ["b.average"]"#));
    assert_eq!(trained(&partly, "buffers = ['b.average']"), Ok(1));
    assert!(
        trained(&partly, "frozen = ['b.average']").is_ok() && trained(&[], "trainable = ['a.*']").is_ok()
    );
    assert!(trained(&[("buffers", "b")], "").unwrap_err().contains("a JSON list"));
    assert!(sign_vectors(&tensors, &[], "").is_ok());
    let amendable = "amendable.optimizer.learning_rate = [0.5, 1.0]";
    assert!(sign_vectors(&tensors, &[], amendable).unwrap_err().contains("buffers = "));
}

#[test]
fn under_an_optimizer_only_the_declaration_makes_a_numbered_tensor_a_statistic() {
    let layer = [("0", 1.0), ("1", 0.0), ("2", 0.0), ("3", 1.0)];
    let sign = |keys: &str| sign_vectors(&layer, &[], &format!("{keys}\noptimizer.name = 'FedAvgM'"));
    assert!(sign("").unwrap_err().contains(r#"`buffers = ["2", "3"]`"#));
    assert!(sign("buffers = ['2', '3']").unwrap().layout().possible_variances().eq(["3"]));
    assert!(sign("buffers = ['2']\nrunning_variances = ['3']").unwrap().layout().variances().eq(["3"]));
    assert!(sign("buffers = []").unwrap().layout().tensors().iter().all(Tensor::is_trained));
    let named = "buffers = []\nrunning_variances = ['3']";
    assert!(sign(named).unwrap_err().contains(r#"`running_means = ["2"]`"#));
    assert!(sign(&format!("{named}\nrunning_means = []")).unwrap().layout().tensors()[2].is_trained());
}

#[test]
fn no_vector_is_held_at_zero_for_its_place_or_a_part_of_its_name() {
    // These may as well be a layer normalization, a bias and the scale of the next.
    let layer = [("0", 1.0), ("1", 0.0), ("2", 0.0), ("3", 1.0)];
    let variances =
        |notes: &[_], keys| sign_vectors(&layer, notes, keys).map(|it| it.layout().variances().count());
    for keys in ["", "running_variances = []"] {
        assert!(variances(&[], keys).unwrap_err().contains(r#"`running_variances = ["3"]`"#));
    }
    assert_eq!([variances(&[], "running_variances = ['3']"), variances(&[], "buffers = []")], [Ok(1), Ok(0)]);
    assert_eq!(variances(&[("statistics", r#"{"3": "variance"}"#)], ""), Ok(1));
    let sign = |name| sign_vectors(&[(name, 0.0)], &[], "");
    assert!(sign("a.log_running_var").unwrap_err().contains("rename"));
    assert!(sign("a.running_var").is_ok() && sign("a/moving_variance:0").is_ok());
}

#[test]
fn noise_asks_about_a_variance_that_starts_at_zero_or_has_no_mean() {
    let noise = "privacy = { unit = 'hospital', epsilon = 8, delta = 1e-6, clip = 1.0 }";
    for first in [0.0, 1.0] {
        let sign = |keys: &str| sign_vectors(&[("norm/var", first)], &[], &format!("{keys}\n{noise}"));
        assert!(sign("").unwrap_err().contains(r#"["norm/var"]"#));
        assert!(sign("running_variances = []").is_ok());
    }
}

#[test]
fn noise_asks_about_a_variance_whose_name_shows_nothing() {
    let noise = "tied = {}\nprivacy = { unit = 'hospital', epsilon = 8, delta = 1e-6, clip = 1.0 }";
    let sign = |tensors: &[_], notes: &[_], keys| sign_vectors(tensors, notes, &format!("{keys}\n{noise}"));
    let averages = [("ema/first", 0.0), ("ema/second", 0.0), ("signed", -1.0), ("x.bias", 0.0)];
    assert!(sign(&averages, &[], "").unwrap_err().contains(r#": ["ema/first", "ema/second"]."#));
    assert!(sign(&averages, &[], "buffers = ['ema/s*']").unwrap_err().contains(r#": ["ema/second"]."#));
    assert!(sign(&averages, &[("parameters", r#"["ema/first", "ema/second"]"#)], "").is_ok());
    for keys in ["running_variances = []", "buffers = []", "local = ['ema/*']"] {
        assert!(sign(&averages, &[], keys).is_ok(), "{keys}");
    }
    assert!(sign(&[("s", 0.0)], &[("buffers", r#"["s"]"#)], "").unwrap_err().contains(r#": ["s"]."#));
    assert!(sign(&[("w", 0.0)], &[], "").is_ok());
}

/// It may be a regression's intercept, or a debiased average of squares.
#[test]
fn noise_asks_about_a_vector_of_zeros_that_has_no_other_of_its_shape() {
    let folder = tempfile::tempdir().unwrap();
    let tensors = [("w", vec![3, 2], 24), ("s", vec![2], 8)]
        .map(|(name, shape, bytes)| (Tensor::new(name, shape, DType::F32), vec![0; bytes]));
    fs::write(folder.path().join("first"), Model::from_tensors(tensors).unwrap().bytes()).unwrap();
    let noise = "privacy = { unit = 'hospital', epsilon = 8, delta = 1e-6, clip = 1.0 }";
    let sign = |keys: &str| first_model(folder.path(), "first", &format!("{keys}\n{noise}")).map(drop);
    let error = sign("").unwrap_err();
    assert!(error.contains(r#": ["s"]."#) && error.contains("`running_variances = []`"), "{error}");
    assert_eq!(sign("running_variances = []"), Ok(()));
    assert!(sign("running_variances = ['s']").unwrap_err().contains(r#"local = ["s"]"#));
    assert_eq!(first_model(folder.path(), "first", "").map(drop), Ok(()));
}

#[test]
fn noise_needs_the_running_variances_to_be_local_or_frozen() {
    let layer = [("bn.weight", 2.0), ("bn.running_mean", 0.0), ("bn.running_var", 1.0)];
    let noise = "privacy = { unit = 'hospital', epsilon = 8, delta = 1e-6, clip = 1.0 }";
    let names = r#"["bn.running_mean", "bn.running_var"]"#;
    let error = sign_vectors(&layer, &[], noise).unwrap_err();
    for line in ["local", "frozen"].map(|key| format!("{key} = {names}")) {
        assert!(error.contains(&line), "{error}");
        assert!(sign_vectors(&layer, &[], &format!("{line}\n{noise}")).is_ok());
    }
}

#[test]
fn only_tensors_that_are_not_averaged_may_hold_infinity() {
    let tensors = [("w", 1.0), ("mask", f32::NEG_INFINITY), ("least", f32::INFINITY)];
    assert!(sign_vectors(&tensors, &[], "").unwrap_err().contains(r#"`frozen = ["least", "mask"]`"#));
    assert!(sign_vectors(&tensors, &[], "frozen = ['mask']").unwrap_err().contains(r#"`local = ["least"]`"#));
    assert!(sign_vectors(&tensors, &[], "frozen = ['mask']\nlocal = ['least']").is_ok());
}

#[test]
fn an_empty_list_of_trainable_tensors_is_refused() {
    assert!(sign_vectors(&[("w", 1.0)], &[], "trainable = []").unwrap_err().contains("would train nothing"));
}

#[test]
fn a_revision_keeps_the_factor_for_outliers_and_adds_no_optimizer_to_tensors_of_unknown_role() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("first"), model(&["a", "b"])).unwrap();
    let file = |keys: &str| {
        _ = first_model(folder.path(), "first", &format!("accepted_risks = ['changing_sites']\n{keys}"));
        StudyFile::load(&folder.path().join("study.toml")).unwrap()
    };
    let old = file("outlier_factor = 45").define(Time(0)).unwrap().charter;
    let revise =
        |keys| file(keys).define_revision(&old, Default::default(), Time(1)).map_err(|it| it.to_string());
    assert_eq!(revise("precision = 0.01").unwrap().charter.outlier_factor, 45);
    assert!(revise("optimizer.learning_rate = 0.5").unwrap_err().contains("buffers = "));
    assert!(revise("optimizer.learning_rate = 0.5\nbuffers = []").is_ok());
}

#[test]
fn a_model_of_over_50_000_tensors_is_not_signed_even_if_most_are_frozen() {
    let (folder, names) =
        (tempfile::tempdir().unwrap(), Vec::from_iter((0..=50_000).map(|it| format!("t{it}"))));
    fs::write(folder.path().join("many"), model(&Vec::from_iter(names.iter().map(String::as_str)))).unwrap();
    let error = first_model(folder.path(), "many", "trainable = ['t0']").unwrap_err();
    assert!(error.contains("has 50001 tensors, and at most 50000"), "{error}");
    let file = StudyFile::load(&folder.path().join("study.toml")).unwrap();
    assert!(file.define_as_signed(Time(0)).is_ok(), "what an earlier release signed can still be started");
}
