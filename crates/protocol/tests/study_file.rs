//! A bad study file gets an error that names the fix.

use std::fs;

use wardround_identity::Time;
use wardround_model::{DType, Model, Tensor};
use wardround_protocol::{Definition, StudyFile, StudyFileError};

const SMALLEST: &str = r#"name = "sepsis"
model = "first.safetensors"
rounds = 100
invite = 12
quorum = 8
expected_training_s = 600
max_abs_update = 1.0
"#;

fn define(text: &str, weight: f32) -> Result<Definition, StudyFileError> {
    let folder = tempfile::tempdir().unwrap();
    let model = Model::from_tensors([(Tensor::new("w", [1], DType::F32), weight.to_le_bytes())]).unwrap();
    fs::write(folder.path().join("first.safetensors"), model.bytes()).unwrap();
    fs::write(folder.path().join("study.toml"), text).unwrap();
    StudyFile::load(&folder.path().join("study.toml"))?.define(Time(0))
}

#[test]
fn the_smallest_study_gets_its_defaults() {
    let Definition { charter, settings, .. } = define(SMALLEST, 0.0).unwrap();
    assert_eq!((charter.least_quorum, charter.colluders, settings.expected_training_ms), (8, 1, 600_000));
}

#[test]
fn the_default_colluders_leave_room_for_a_small_quorum() {
    assert_eq!(define(&SMALLEST.replace("invite = 12", "invite = 300"), 0.0).unwrap().charter.colluders, 6);
}

#[test]
fn each_mistake_is_named() {
    for (right, wrong, advice) in [
        ("quorum = 8", "quorum = 13", "invite more sites"),
        ("quorum = 8", "quorum = 2", "at least colluders + 2"),
        ("quorum = 8", "quorum = 8\ncolluders = 0", "colluders must be from 1"),
        ("quorum = 8", "quorom = 8", "unknown field `quorom`"),
        ("rounds = 100", "rounds = 0", "number of versions"),
        ("= 600", "= -1", "expected_training_s"),
        ("= 1.0", "= nan", "max_abs_update"),
        ("first.", "other.", "check the path"),
        ("first.safetensors", "study.toml", "first model"),
        ("= 1.0", "= 1.0\n[target]\nauroc = 80", "from 0 to 1"),
    ] {
        let error = define(&SMALLEST.replace(right, wrong), 0.0).unwrap_err().to_string();
        assert!(error.contains(advice), "{wrong}: {error}");
    }
}

#[test]
fn a_first_model_with_nan_is_refused() {
    assert!(matches!(define(SMALLEST, f32::NAN), Err(StudyFileError::Model { .. })));
}
