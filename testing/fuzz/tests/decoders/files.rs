//! Certificates, kits, studies, scenarios, models and audit logs.

use std::fs;
use std::path::Path;

use wardround_audit::Evidence;
use wardround_fuzz::{Shape, fuzz};
use wardround_identity::{
    Admission, Caller, EnrolmentRequest, Kit, NodeAddress, RequestFile, Role, Root, Terms, Time,
};
use wardround_model::Model;
use wardround_protocol::{Line, StudyFile};
use wardround_sim::scenario::Scenario;
use wardround_sim::world::World;

use crate::story::{self, NOW, STORY, STUDY};

#[test]
fn no_changed_certificate_proves_anything_else() {
    let (root, now) = (root(), Time::now());
    let kit = root.kit("site".parse().unwrap(), Role::Site, &Terms::default());
    for certificate in
        [kit.certificate(), root.cluster.issue(&kit.membership(), now, kit.certificate().lifetime())]
    {
        let genuine = Caller::proved_by(certificate.der(), &root.public());
        fuzz("certificate", Shape::Binary, &[certificate.der().to_vec()], |der| {
            let caller = Caller::proved_by(der, &root.public());
            assert!(caller == genuine || caller == Caller::Stranger);
            caller != Caller::Stranger
        });
    }
}

#[test]
fn no_file_of_a_kit_upsets_its_reader() {
    let folder = tempfile::tempdir().unwrap();
    root().node_kit(1, &Terms::default()).save_unsynced(folder.path()).unwrap();
    for file in fs::read_dir(folder.path()).unwrap() {
        fuzz_file(&file.unwrap().path(), || Kit::load(folder.path()).is_ok());
    }
}

#[test]
fn no_enrolment_request_or_admission_upsets_its_reader() {
    let (root, folder) = (root(), tempfile::tempdir().unwrap());
    let request = EnrolmentRequest::create(folder.path(), "site".parse().unwrap()).unwrap();
    fuzz("enrolment request", Shape::Text, &[serde_json::to_vec_pretty(&request).unwrap()], |text| {
        let request = serde_json::from_slice::<RequestFile>(text).map(|file| file.request);
        request.is_ok_and(|request| request.verify(&request.body.key).is_ok())
    });
    let certificate = root.node_kit(1, &Terms::default()).certificate();
    let admission = Admission {
        root: root.public(),
        certificate,
        nodes: root.nodes.clone(),
        round_trip: root.round_trip,
    };
    fuzz("admission", Shape::Text, &[serde_json::to_vec_pretty(&admission).unwrap()], |text| {
        serde_json::from_slice(text).is_ok_and(|read: Admission| read.certificate.verify(&read.root).is_ok())
    });
}

#[test]
fn no_study_file_upsets_its_reader() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("study.toml");
    fs::write(folder.path().join("first.safetensors"), story::model().bytes()).unwrap();
    fs::write(&path, STUDY).unwrap();
    fuzz_file(&path, || StudyFile::load(&path).and_then(|file| file.define(NOW)).is_ok());
}

#[test]
fn no_scenario_upsets_its_reader() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let mut seeds: Vec<_> = files.map(|file| fs::read(file.unwrap().path()).unwrap()).collect();
    seeds.sort();
    fuzz("scenario", Shape::Text, &seeds, |text| {
        let Ok(scenario) = Scenario::parse(&String::from_utf8_lossy(text)) else { return false };
        let world = World::new(scenario);
        world.training_s(0, 1, 0) + world.transfers_s(0) + world.samples(0) as f64 != 0.0
    });
}

#[test]
fn no_safetensors_file_upsets_its_reader() {
    let read = |bytes: Vec<u8>| {
        let Ok(model) = Model::parse(bytes) else { return false };
        assert!(model.tensors().all(|(tensor, data)| tensor.byte_len() == data.len()));
        model.check_finite().is_ok()
    };
    let file = story::model().bytes().to_vec();
    fuzz("safetensors", Shape::Binary, std::slice::from_ref(&file), |bytes| read(bytes.to_vec()));
    let (length, rest) = file.split_first_chunk().unwrap();
    let (header, data) = rest.split_at(u64::from_le_bytes(*length) as usize);
    fuzz("safetensors header", Shape::Text, &[header.to_vec()], |header| {
        read([&(header.len() as u64).to_le_bytes(), header, data].concat())
    });
}

#[test]
fn no_changed_audit_log_verifies() {
    let lines: Vec<_> = STORY.lines.iter().map(|line| line.clone().into_bytes()).collect();
    fuzz("audit line", Shape::Text, &lines, |text| {
        serde_json::from_slice(text).map(|line| Line::to_json(&line)).is_ok()
    });
    let export = (STORY.lines.join("\n") + "\n").into_bytes();
    fuzz("audit log", Shape::Text, std::slice::from_ref(&export), |text| {
        let verifies = wardround_audit::verify(text, &STORY.authority.root, &Evidence::default()).is_ok();
        assert!(!verifies || text.trim_ascii_end() == export.trim_ascii_end());
        verifies
    });
}

fn root() -> Root {
    Root::generate(vec![NodeAddress { id: 1, url: "https://127.0.0.1:7001".into(), voter: true }])
}

/// Leaves the file as it was.
fn fuzz_file(path: &Path, read: impl Fn() -> bool) {
    let (name, genuine) = (path.file_name().unwrap().to_string_lossy(), fs::read(path).unwrap());
    fuzz(&name, Shape::Text, std::slice::from_ref(&genuine), |text| fs::write(path, text).is_ok() && read());
    fs::write(path, genuine).unwrap();
}
