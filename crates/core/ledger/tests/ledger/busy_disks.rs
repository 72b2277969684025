//! Busy disks slow a round down. They abort none, and leave no site out.

use std::time::Duration;

use wardround_ledger::{Decision, Outcome};
use wardround_model::{DType, Model, Tensor};
use wardround_protocol::{AbortReason, Stage};

use crate::late_sites::timed;
use crate::rig::*;

const STALL: Duration = Duration::from_secs(700);

#[test]
fn a_stalled_log_takes_nothing_from_the_time_that_sites_have_in_any_stage() {
    for stage in [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask] {
        let (rig, mut leader) = (Rig::at(stage), Leader::new(0..INVITED));
        leader.is_log_stalled = true;
        assert_eq!(leader.within(STALL, &rig), None, "{stage:?}");
        leader.is_log_stalled = false;
        let (usual, after) = (Leader::new(0..INVITED).next(&rig), leader.next(&rig));
        assert!(after.1 == usual.1 && after.0.abs_diff(usual.0) <= 100, "{after:?} against {usual:?}");
    }
}

#[test]
fn a_stall_lengthens_the_time_box_under_the_next_leader_too() {
    let mut rig = timed(Rig::new(), Duration::from_secs(100));
    rig.play_until(Stage::Upload);
    rig.accept(0..QUORUM);
    let mut first = Leader::new(0..INVITED);
    assert_eq!(first.within(Duration::from_secs(10), &rig), None);
    first.is_log_stalled = true;
    assert_eq!(first.within(STALL, &rig), None);
    let (waited_ms, decision) = first.succeeded_after(Duration::ZERO).next(&rig);
    let usual_ms = Leader::new(0..INVITED).next(&rig).0;
    assert!(decision == Decision::Close && usual_ms.abs_diff(10_000 + waited_ms) <= 200, "{waited_ms}");
}

#[test]
fn online_sites_get_longer_for_their_keys_beside_a_large_model_unless_others_could_take_their_places() {
    let mut rig = Rig::without_study(QUORUM, QUORUM);
    rig.model =
        Model::from_tensors([(Tensor::new("weight", [250_000], DType::F32), vec![0; 1_000_000])]).unwrap();
    assert_eq!(rig.apply(rig.start_study(&[0, 1])), Outcome::Done);
    rig.play_until(Stage::Keys);
    rig.send_keys(1..QUORUM);
    let abort = Decision::Abort(AbortReason::TooFewKeys);
    assert_eq!(Leader::new(0..QUORUM).next(&rig), (17_000, abort.clone()));
    assert_eq!(Leader::new(0..QUORUM + 1).next(&rig), (15_000, abort));
}
