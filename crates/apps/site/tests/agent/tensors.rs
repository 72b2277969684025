//! Frozen tensors are downloaded once, and local tensors are neither uploaded nor lost.

use std::os::unix::fs::FileExt;

use wardround_identity::Digest;
use wardround_model::{DType, Evaluation, Model, Opaque, Optimizer, Tensor, TensorTerms};
use wardround_protocol::{Version, WithdrawalCause, fixed_part_digest, layout_digest};

use crate::play::Play;
use crate::rig::*;

const ADAPTER: usize = 100;
const BASE: usize = 200_000;

/// A study whose frozen `base` lies between the other two tensors until the file is arranged.
fn rig() -> Rig {
    rig_with(DType::F32, &["own"])
}

fn rig_with(dtype: DType, local: &[&str]) -> Rig {
    let adapter = Tensor::new("adapter", [ADAPTER], dtype);
    let adapter = (adapter.clone(), vec![0; adapter.byte_len()]);
    let zeros = |name, len| (Tensor::new(name, [len], DType::F32), vec![0; 4 * len]);
    let model = Model::from_tensors([adapter, zeros("base", BASE), zeros("own", 2)]);
    rig_of(model.unwrap(), local)
}

fn rig_of(model: Model, local: &[&str]) -> Rig {
    let (frozen, local): (Vec<_>, _) =
        ["base", "own"].map(String::from).into_iter().partition(|it| !local.contains(&&**it));
    let mut tensors = TensorTerms { frozen, local, ..TensorTerms::default() };
    let mut play = Play::new();
    play.model = tensors.arrange(model);
    let (bytes, layout) = (play.model.bytes().len() as u64, layout_digest(play.model.layout()));
    play.invitation.base = Version { number: 3, hash: Digest::of(play.model.bytes()), bytes };
    let fixed_part = fixed_part_digest(&tensors, play.model.bytes());
    play.sign_charter(|charter| {
        charter.fixed_part = fixed_part;
        (charter.model_bytes, charter.layout, charter.tensors) = (bytes, layout, tensors)
    });
    let mut rig = Rig::of(play);
    rig.boot();
    rig
}

/// Saves so many versions that the site does not see, and prepares a round on the last.
fn save(rig: &mut Rig, versions: u64) {
    rig.next_round();
    let averaged = rig.play.invitation.charter.body.tensors.averaged(rig.play.model.clone());
    let file = Optimizer::default().step(&averaged, None, &[1.0; ADAPTER]).unwrap().model;
    let base = &mut rig.play.invitation.base;
    *base = Version { number: base.number + versions, hash: Digest::of(&file), ..*base };
    rig.play.model = Model::parse(file).unwrap();
    rig.state().model = rig.play.model.bytes().clone();
}

/// Plays a round, and returns the bytes of its download.
async fn downloaded(rig: &mut Rig) -> usize {
    rig.state().bytes_out = 0;
    rig.upload().await;
    rig.state().bytes_out
}

fn stored(rig: &Rig, version: u64) -> Option<f32> {
    let file = std::fs::read(rig.path(&format!("local-{version}.safetensors"))).ok()?;
    Some(DType::F32.values(Model::parse(file).unwrap().tensor("own").unwrap().1)[0] as f32)
}

#[tokio::test(start_paused = true)]
async fn a_site_that_missed_versions_or_lost_power_fetches_only_the_adapter() {
    let mut rig = rig();
    assert_eq!(downloaded(&mut rig).await, rig.play.model.bytes().len());
    // Beside the metrics there are only the adapter's 64-bit words, the size report and one move mark.
    assert!(rig.state().word_bytes - 4 * Evaluation::WORDS < 4 * BASE / 250);
    save(&mut rig, 5);
    assert_eq!(downloaded(&mut rig).await, 4 * ADAPTER);
    save(&mut rig, 1);
    rig.cut_power().await;
    rig.boot();
    assert_eq!(downloaded(&mut rig).await, 4 * ADAPTER);
}

#[tokio::test(start_paused = true)]
async fn a_first_download_that_outlasts_its_round_goes_on_where_it_was() {
    let mut rig = rig();
    rig.state().piece_time = 10 * SECOND;
    rig.invite().await;
    rig.until(|state| state.bytes_out > BASE).await;
    save(&mut rig, 2);
    rig.upload().await;
    assert_eq!(rig.state().bytes_out, rig.play.model.bytes().len());
}

#[tokio::test(start_paused = true)]
async fn damaged_frozen_tensors_are_fetched_again_and_mended() {
    let mut rig = rig();
    rig.upload().await;
    save(&mut rig, 1);
    rig.cut_power().await;
    let good = std::fs::read(rig.path("frozen-tensors")).unwrap();
    let mut damaged = good.clone();
    damaged[BASE] ^= 1;
    std::fs::write(rig.path("frozen-tensors"), damaged).unwrap();
    rig.boot();
    assert_eq!(downloaded(&mut rig).await, 4 * ADAPTER + rig.play.model.bytes().len());
    assert!(std::fs::read(rig.path("frozen-tensors")).unwrap() == good);
}

#[tokio::test(start_paused = true)]
async fn frozen_tensors_that_are_damaged_while_the_agent_runs_reach_no_trainer() {
    let mut rig = rig_with(DType::F32, &[]);
    rig.upload().await;
    let frozen = std::fs::OpenOptions::new().write(true).open(rig.path("frozen-tensors")).unwrap();
    frozen.write_all_at(&[1], 3 * BASE as u64).unwrap();
    save(&mut rig, 1);
    rig.invite().await;
    rig.until(|state| withdrew(state, WithdrawalCause::TrainerFailed)).await;
    assert_eq!(rig.script.borrow().begun, 1);

    rig.next_round();
    rig.upload().await;
    assert_eq!(rig.script.borrow().model, rig.play.invitation.base.hash);
}

#[tokio::test(start_paused = true)]
async fn local_tensors_move_on_once_for_each_version_and_outlast_a_power_cut() {
    let mut rig = rig();
    rig.upload().await;
    save(&mut rig, 1);
    rig.cut_power().await;
    rig.boot();
    for _attempt in 0..2 {
        rig.upload().await;
        assert_eq!((stored(&rig, 4), stored(&rig, 5)), (Some(PLANTED), Some(2.0 * PLANTED)));
        rig.next_round();
    }
    save(&mut rig, 3);
    rig.upload().await;
    assert_eq!((stored(&rig, 4), stored(&rig, 8)), (Some(PLANTED), Some(3.0 * PLANTED)));
}

#[tokio::test(start_paused = true)]
async fn damaged_local_tensors_reach_no_trainer_and_cost_no_sound_ones() {
    let mut rig = rig();
    for _version in 0..2 {
        rig.upload().await;
        save(&mut rig, 1);
    }
    let mut bytes = std::fs::read(rig.path("local-5.safetensors")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(rig.path("local-5.safetensors"), bytes).unwrap();
    rig.invite().await;
    rig.until(|state| withdrew(state, WithdrawalCause::LocalTensorsMissing)).await;
    assert_eq!((stored(&rig, 4), stored(&rig, 6)), (Some(PLANTED), None));
}

#[tokio::test(start_paused = true)]
async fn training_that_goes_beyond_the_limits_leaves_the_local_tensors_alone() {
    let mut rig = rig();
    rig.script.send_modify(|script| (script.hangs, script.value) = (true, Some(1e6)));
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    rig.script.send_modify(|script| script.hangs = false);
    rig.until(|state| withdrew(state, WithdrawalCause::OutOfRange)).await;
    assert_eq!(stored(&rig, 4), None);
}

#[tokio::test(start_paused = true)]
async fn a_site_neither_trains_on_a_version_whose_frozen_tensors_changed_nor_keeps_them() {
    let mut rig = rig();
    let honest = rig.play.model.clone();
    let mut crafted = honest.bytes().to_vec();
    crafted[BASE] ^= 1;
    rig.play.model = Model::parse(crafted).unwrap();
    save(&mut rig, 1);
    rig.invite().await;
    rig.until(|state| withdrew(state, WithdrawalCause::CoordinatorMisbehaved)).await;
    assert_eq!(rig.script.borrow().model, Digest::default());
    assert!(!rig.path("frozen-tensors").exists());

    rig.play.model = honest;
    save(&mut rig, 1);
    rig.upload().await;
    assert!(rig.play.model.bytes().starts_with(&std::fs::read(rig.path("frozen-tensors")).unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_signed_model_that_would_average_an_opaque_tensor_never_reaches_the_trainer() {
    let mut rig = rig_with(DType::Opaque(Opaque::F4), &["own"]);
    rig.invite().await;
    rig.until(|state| withdrew(state, WithdrawalCause::CoordinatorMisbehaved)).await;
    assert_eq!(rig.script.borrow().model, Digest::default());
}

#[tokio::test(start_paused = true)]
async fn a_site_sends_no_update_that_moves_a_tie_with_one_frozen_name() {
    let zeros = |name| (Tensor::new(name, [ADAPTER], DType::F32), vec![0; 4 * ADAPTER]);
    let plain = Model::from_tensors(["adapter", "base", "own"].map(zeros)).unwrap();
    let tied =
        wardround_model::with_default_metadata(plain.bytes(), "wardround.tied", r#"{"base": "adapter"}"#);
    let tied = Model::parse(tied.unwrap().unwrap()).unwrap();
    let mut rig = rig_of(tied.clone(), &["own"]);
    rig.invite().await;
    rig.until(|state| withdrew(state, WithdrawalCause::WrongShape)).await;

    let mut resting = rig_of(tied, &["own"]);
    resting.script.send_modify(|script| script.value = Some(0.0));
    resting.upload().await;
}
