//! A site that sits a round out fetches that round's step, so that it never needs the whole model again.

use tokio::time::sleep;
use wardround_identity::Digest;
use wardround_model::{Model, Optimizer, Stepper, Update};
use wardround_protocol::{KeepUp, SiteEvent, Stage, Version};

use crate::rig::*;

/// Saves a version with other weights, and offers the step to it. Returns that step's length.
pub fn save(rig: &mut Rig) -> usize {
    rig.next_round();
    let model = &rig.play.model;
    let mean = Update::from_flat(model.layout(), &vec![0.001; model.layout().parameters()]);
    let stepper = Stepper { optimizer: Optimizer::default(), base: model, state: None, compact_steps: true };
    let next = stepper.by_mean(&mean, 0.0005).unwrap();
    let (file, step) = (next.model, next.compact_step.unwrap());
    let base = &mut rig.play.invitation.base;
    *base = Version { number: base.number + 1, hash: Digest::of(&file), ..*base };
    rig.play.model = Model::parse(file).unwrap();
    rig.state().step.insert(step.into()).len()
}

async fn sit_out(rig: &Rig) {
    rig.announce(
        Stage::Upload,
        [SiteEvent::KeepUp(KeepUp { base: rig.play.invitation.base, after_ms: 1000 })],
    );
    sleep(10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_site_that_sat_a_round_out_needs_only_a_step_for_the_next() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    let step_bytes = save(&mut rig);
    sit_out(&rig).await;
    save(&mut rig);
    rig.state().bytes_out = 0;
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 2).await;
    assert_eq!(rig.state().bytes_out, step_bytes);
}

#[tokio::test(start_paused = true)]
async fn no_advice_makes_a_site_fetch_a_whole_model() {
    let (mut rig, _) = Rig::running().await;
    sit_out(&rig).await;
    assert_eq!(rig.transfers(), []);
    rig.next_round();
    rig.upload().await;
    save(&mut rig);
    rig.state().step = None;
    rig.state().bytes_out = 0;
    sit_out(&rig).await;
    assert_eq!(rig.state().bytes_out, 0);
}

/// Advice is not bound into the masks, so a coordinator can give it to one site alone.
#[tokio::test(start_paused = true)]
async fn a_model_that_was_fetched_on_false_advice_is_not_trained_on() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    let true_base = Version { number: rig.play.invitation.base.number + 1, ..rig.play.invitation.base };
    let step_bytes = save(&mut rig);
    rig.state().bytes_out = 0;
    sit_out(&rig).await;
    assert_eq!(rig.state().bytes_out, step_bytes);

    // The invitation has the advice's version number, and another hash.
    rig.next_round();
    rig.play.invitation.base = true_base;
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 2).await;
    assert_eq!(rig.script.borrow().model, true_base.hash);
}

#[tokio::test(start_paused = true)]
async fn a_downlink_that_needs_several_rounds_for_the_model_catches_up_by_steps() {
    let (mut rig, _) = Rig::running().await;
    let (model_bytes, mut step_bytes) = (rig.play.model.bytes().len(), 0);
    rig.state().piece_time = 10 * SECOND;
    rig.invite().await;
    rig.until(|state| 2 * state.bytes_out > model_bytes).await;
    for _ in 0..2 {
        step_bytes += save(&mut rig);
        rig.invite().await;
        sleep(SECOND).await;
        assert_eq!(rig.script.borrow().begun, 0);
    }
    rig.until(|_| rig.script.borrow().begun == 1).await;
    assert_eq!(rig.script.borrow().model, rig.play.invitation.base.hash);
    assert_eq!(rig.state().bytes_out, model_bytes + step_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_download_whose_version_is_deleted_goes_over_to_the_newest() {
    let (mut rig, _) = Rig::running().await;
    let model_bytes = rig.play.model.bytes().len();
    rig.state().piece_time = 10 * SECOND;
    rig.invite().await;
    rig.until(|state| 2 * state.bytes_out > model_bytes).await;
    save(&mut rig);
    rig.state().model = rig.play.model.bytes().clone();
    rig.state().oldest_version = rig.play.invitation.base.number;
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    assert_eq!(rig.script.borrow().model, rig.play.invitation.base.hash);
}
