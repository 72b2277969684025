//! Two studies do not train on one model, unless the root has signed for that.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Name};
use wardround_ledger::{Command, Decision, Outcome, Rejection};
use wardround_protocol::{Charter, Operation, Restoration, RetryWait, Risk, Settings, Stage, Steering};

use crate::rig::*;

#[test]
fn no_study_starts_from_a_model_that_another_has_trained_on_or_is_about_to() {
    let mut rig = Rig::new();
    let first = save_a_version(&mut rig);
    for model in [rig.ledger.study().unwrap().versions()[0].hash, first] {
        assert_eq!(start(&mut rig, model, &[]), is_used_by("sepsis"));
    }
    assert_eq!(start(&mut rig, first, &[Risk::FewValues]), is_used_by("sepsis"));
    assert_eq!(start(&mut rig, first, &[Risk::SameModel]), Outcome::Done);
}

#[test]
fn a_study_that_was_stopped_before_any_sum_leaves_its_model_free() {
    let mut rig = Rig::at(Stage::Upload);
    rig.steer(Steering::Stop);
    let model = rig.ledger.study().unwrap().newest().hash;
    assert_eq!(start(&mut rig, model, &[]), Outcome::Done);
}

#[test]
fn a_finished_study_goes_on_from_a_model_that_another_has_taken_only_with_the_roots_signature() {
    for (risks, outcome) in [(&[][..], is_used_by("second")), (&[Risk::SameModel], Outcome::Done)] {
        let mut rig = Rig::new();
        let last = save_a_version(&mut rig);
        let settings = Settings { rounds: 5, ..rig.ledger.study().unwrap().settings().clone() };
        rig.steer(Steering::Stop);
        assert_eq!(start(&mut rig, last, risks), Outcome::Done);
        assert_eq!(
            rig.operate(Operation::Steer { study: called("sepsis"), act: Steering::Amend(settings) }),
            outcome
        );
    }
}

#[test]
fn a_restore_does_not_lead_to_a_model_that_another_study_has_taken() {
    let mut rig = Rig::new();
    let (study, untrained) = (rig.study(), save_a_version(&mut rig));
    let settings = Settings { rounds: 5, ..rig.ledger.study().unwrap().settings().clone() };
    let steer = |act| Operation::Steer { study: called("sepsis"), act };
    let restore = |from_version, version| {
        steer(Steering::Restore(root().sign(Restoration { study, from_version, version })))
    };
    assert_eq!(rig.operate(steer(Steering::Amend(settings))), Outcome::Done);
    assert_eq!(rig.operate(restore(0, 2)), Outcome::Done);
    assert_eq!(start(&mut rig, untrained, &[]), Outcome::Done);
    assert_eq!(rig.operate(restore(1, 3)), is_used_by("second"));
}

#[test]
fn a_study_does_not_start_on_a_comparison_that_has_missed_another_start() {
    let mut rig = Rig::new();
    let [second, third] = ["second", "third"].map(|name| {
        let mut start = rig.start_study(&[0, 1]);
        let Command::StartStudy { charter, .. } = &mut start else { unreachable!() };
        let first_model = Digest::of(name.as_bytes());
        *charter = root().sign(Charter { name: called(name), first_model, ..charter.body.clone() });
        (charter.body.digest(), start)
    });
    let compare = |rig: &mut Rig, study| {
        let take_ups = rig.ledger.studies().take_ups();
        rig.apply(Command::Compared { study, take_ups, same_values: Vec::new() });
    };
    compare(&mut rig, second.0);
    compare(&mut rig, third.0);
    assert_eq!(rig.apply(second.1), Outcome::Done);
    assert_eq!(rig.apply(third.1.clone()), Outcome::NotKept);
    compare(&mut rig, third.0);
    assert_eq!(rig.apply(third.1), Outcome::Done);
}

#[test]
fn no_round_is_invited_on_a_saved_model_that_another_study_trains_on() {
    let mut rig = Rig::new();
    let taken = rig.ledger.study().unwrap().newest().hash;
    assert_eq!(start(&mut rig, Digest::of(b"another model"), &[]), Outcome::Done);
    let settings = Settings { rounds: 5, ..rig.ledger.study().unwrap().settings().clone() };
    rig.steer(Steering::Amend(settings));
    rig.play_until(Stage::Unmask);
    let mut remade = rig.send_releases(0..INVITED).numbered_version();
    remade.version.hash = taken;
    rig.order(Decision::Save(remade));
    let invites = matches!(
        Leader::new(0..INVITED).within(Duration::from_secs(60), &rig),
        Some((_, Decision::Invite(_)))
    );
    assert!(!invites, "the sites must refuse this round");
    assert_eq!(wait(&rig, 0..INVITED as u32), Some(RetryWait::SameModel { study: called("sepsis") }));

    // That study has opened no sum, so its end frees the model.
    rig.operate(Operation::Steer { study: called("sepsis"), act: Steering::Stop });
    assert_eq!(wait(&rig, 0..INVITED as u32), None);
    assert!(matches!(Leader::new(0..INVITED).next(&rig).1, Decision::Invite(_)));
}

/// Starts a study called `second`.
fn start(rig: &mut Rig, first_model: Digest, risks: &[Risk]) -> Outcome {
    let mut start = rig.start_study(&[0, 1]);
    if let Command::StartStudy { charter, .. } = &mut start {
        let accepted_risks = risks.iter().copied().chain([Risk::ChangingSites]).collect();
        *charter = root().sign(Charter {
            name: called("second"),
            first_model,
            accepted_risks,
            ..charter.body.clone()
        });
    }
    rig.apply(start)
}

fn save_a_version(rig: &mut Rig) -> Digest {
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
    rig.ledger.study().unwrap().newest().hash
}

fn is_used_by(study: &str) -> Outcome {
    Outcome::Rejected(Rejection::SameModel(called(study)))
}

fn called(name: &str) -> Name {
    name.parse().unwrap()
}

#[test]
fn a_study_that_stops_after_its_round_leaves_its_last_model_free_and_one_that_is_cut_off_does_not() {
    for (act, is_free) in [(Steering::StopAfterRound, true), (Steering::Stop, false)] {
        let mut rig = Rig::at(Stage::Upload);
        rig.accept(0..QUORUM);
        rig.steer(act);
        assert_eq!(rig.ledger.study().unwrap().is_finished(), !is_free);
        if is_free {
            rig.seal();
            rig.conclude();
        }
        let study = rig.ledger.study().unwrap();
        assert_eq!((study.is_finished(), study.newest().number), (true, u64::from(is_free)));
        assert_eq!(study.trains_on(study.newest().hash), !is_free);
        assert_eq!(flaw_in_the_log(&mut rig), None);
    }
}

#[test]
fn a_study_that_is_stopping_ends_with_an_aborted_round_unless_that_only_needs_another_encoding() {
    let mut rig = Rig::at(Stage::Reports);
    rig.steer(Steering::StopAfterRound);
    let repeat = rig.send_mask_keys(0..THRESHOLD).repeat_after(wardround_secagg::Pass::Reports);
    rig.order(repeat);
    rig.play_until(Stage::Keys);
    rig.order(Decision::Abort(wardround_protocol::AbortReason::TooFewKeys));
    assert!(rig.ledger.study().unwrap().is_finished());
}
