//! Charters that earlier releases signed keep their text, their digests and their signatures.
//!
//! Those releases' own programs wrote `old_charters.tsv`, which never changes. Each line has the release, the root's key,
//! the digest that `approve` stored for each run, and the charter. Together they have every variant of every term.

use serde_json::{Value, json};
use wardround_identity::{Digest, PublicKey, Signed, Time, codec};
use wardround_model::{DType, Disclosure, Model, Tensor};
use wardround_protocol::{Charter, OldCharter, Risk, StudyFile, runs_of};

struct Stored {
    root: PublicKey,
    approved: Vec<Digest>,
    text: &'static str,
    charter: Signed<Charter>,
}

fn stored() -> Vec<Stored> {
    let read = |line: &'static str| {
        let [_, root, approved, text] = Vec::from_iter(line.split('\t')).try_into().unwrap();
        let approved = approved.split(' ').map(|digest| digest.parse().unwrap()).collect();
        Stored { root: root.parse().unwrap(), approved, text, charter: serde_json::from_str(text).unwrap() }
    };
    let all = Vec::from_iter(include_str!("old_charters.tsv").lines().map(read));
    assert_eq!(all.len(), 8);
    all
}

#[test]
fn every_run_verifies_and_has_the_digest_that_hospitals_approved() {
    for Stored { root, approved, charter, .. } in stored() {
        let sent = runs_of(&charter)
            .into_iter()
            .map(|run| codec::decode::<Signed<Charter>>(&codec::encode(&run)).unwrap());
        assert_eq!(Vec::from_iter(sent.map(|run| run.verify(&root).unwrap().digest())), approved);
    }
}

#[test]
fn each_keeps_its_text_and_its_bytes_and_gains_the_least_cell() {
    for Stored { text, charter, .. } in stored() {
        assert_eq!(serde_json::to_string(&charter).unwrap(), text);
        let Some(OldCharter::V1(old)) = charter.body.as_old() else { panic!() };
        let bytes = codec::encode(old);
        assert_eq!(OldCharter::V1(codec::decode(&bytes).unwrap()).terms(), charter.body);
        assert_eq!((charter.body.disclosure.least_cell, charter.body.precision), (5, 0.001));
        assert_eq!(charter.body.accepts(Risk::SameModel), text.contains("same_model"));
        assert_eq!(charter.body.accepts(Risk::FewValues), text.contains("few_values"));
    }
}

#[test]
fn an_old_signature_covers_no_other_terms() {
    for Stored { root, approved, charter: Signed { body, signature }, .. } in stored() {
        for body in [
            Charter { disclosure: Disclosure { least_cell: 1 }, ..body.clone() },
            Charter { max_weight: 7, ..body.clone() },
            Charter { precision: 0.1, ..body.clone() },
            Charter { read_from: None, ..body },
        ] {
            assert!(body.as_old().is_none() && !approved.contains(&body.digest()));
            assert!(runs_of(&Signed { body, signature }).iter().all(|run| run.verify(&root).is_err()));
        }
    }
}

#[test]
fn an_old_text_can_neither_hide_a_risk_nor_show_a_term_that_was_not_signed() {
    let hidden_risk = json!(86_400_u64 | 1 << 63 | 1 << 48);
    for (key, value) in [("answer_deadline_s", hidden_risk), ("disclosure", json!({ "least_cell": 50 }))] {
        let mut text: Value = serde_json::from_str(stored()[0].text).unwrap();
        text["body"][key] = value;
        assert!(serde_json::from_value::<Signed<Charter>>(text).is_err(), "{key}");
    }
}

/// Release 0.2.0 signed a first model as it was, where later ones note its running statistics in its header.
#[test]
fn a_first_model_with_unnamed_statistics_is_prepared_as_its_charters_release_did() {
    let vector = |name, value: f32| (Tensor::new(name, [8], DType::F32), value.to_le_bytes().repeat(8));
    let model = Model::from_tensors([vector("0", 1.0), vector("1", 0.0), vector("2", 0.0), vector("3", 1.0)])
        .unwrap();
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("first.safetensors"), model.bytes()).unwrap();
    let keys = "name = 'a'\nmodel = 'first.safetensors'\nrounds = 1\ninvite = 3\nquorum = 3\n\
                expected_training_s = 1\nmax_samples = 1\nmax_abs_update = 1";
    std::fs::write(folder.path().join("study.toml"), keys).unwrap();
    let file = StudyFile::load(&folder.path().join("study.toml")).unwrap();
    let hash_of = |file: &StudyFile| file.define_as_signed(Time(0)).unwrap().charter.first_model;
    let (plain, noted) = (Digest::of(model.bytes()), hash_of(&file));
    assert_ne!(plain, noted);
    for signed in [plain, noted] {
        let mut text: Value = serde_json::from_str(stored()[0].text).unwrap();
        text["body"]["first_model"] = json!(signed);
        let charter = serde_json::from_value::<Signed<Charter>>(text).unwrap().body;
        assert_eq!(hash_of(&file.clone().as_read_for(&charter).unwrap()), signed);
    }
}
