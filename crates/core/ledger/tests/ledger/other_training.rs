//! Training otherwise scales every update but the clipped ones, so two sums on one model would set those apart.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_plan::ClipNorm;
use wardround_protocol::{Range, Settings, Steering};

use crate::gate::{flaw_in_the_log, long_study, lose_a_sum, saves};
use crate::retries::{restore, wait};
use crate::rig::*;

const WEIGHTS: [u32; 12] = [90, 60, 45, 40, 30, 25, 20, 20, 15, 12, 10, 10];
const FIXED: ClipNorm = ClipNorm::Fixed(0.1);
const BELOW_ALL: ClipNorm = ClipNorm::Fixed(1e-5);
/// It is in the size class of the usual update, so the reports do not show who is clipped.
const AMONG_ALL: ClipNorm = ClipNorm::Fixed(2.9e-4);

#[test]
fn the_same_sites_retry_under_other_settings_only_if_none_may_be_clipped() {
    for sites in [3, 5, 12] {
        for (clip_norm, outlier, is_safe) in [
            (ClipNorm::Outliers, [false, false], true),
            (ClipNorm::None, [true, true], true),
            (ClipNorm::Outliers, [true, true], false),
            (ClipNorm::Outliers, [true, false], false),
            (ClipNorm::Outliers, [false, true], false),
            (FIXED, [false, false], true),
            (FIXED, [true, true], false),
            (FIXED, [true, false], false),
            (FIXED, [false, true], false),
            (BELOW_ALL, [true, false], true),
        ] {
            let (mut rig, weights) = (at_version_1(sites, sites, clip_norm), &WEIGHTS[..sites]);
            rig.updates = outlier[0].then_some((1, 0.5)).into_iter().collect();
            lose_a_sum(&mut rig, weights, 0..sites);
            set_rate(&mut rig, 0.05);
            rig.updates = outlier[1].then_some((1, 0.5)).into_iter().collect();
            assert_eq!(saves(&mut rig, weights, 0..sites), is_safe, "{sites}, {clip_norm:?}, {outlier:?}");
            let told = wait(&rig, 0..sites as u32)
                .map(|wait| wait.to_string().contains("Some update may be clipped"));
            assert_eq!(told, (!is_safe).then_some(true));

            set_rate(&mut rig, 0.1);
            assert!(matches!(Leader::new(0..sites).next(&rig).1, Decision::Invite(_)));
            assert!(saves(&mut rig, weights, 0..sites));
        }
    }
}

#[test]
fn the_root_learns_before_going_back_that_a_later_step_will_need_a_waiver_with_names() {
    let (mut rig, weights) = (at_version_1(5, 5, ClipNorm::Outliers), &WEIGHTS[..5]);
    rig.updates = [(1, 0.5)].into_iter().collect();
    assert!(saves(&mut rig, weights, 0..5));
    let named = rig.ledger.study().unwrap().exposed_by_going_back(0, rig.ledger.roster(), rig.now);
    restore(&mut rig, 0);
    rig.steer(Steering::AllowRetry(rig.waiver(&[])));
    rig.updates.clear();
    assert!(saves(&mut rig, weights, 0..5));
    assert!(!saves(&mut rig, weights, 0..5));
    assert_eq!(named, Vec::from_iter((0..5).map(name)));
}

/// Its `task.step` is another, and the trainers' code may be too.
#[test]
fn a_step_that_may_have_clipped_a_site_is_not_repeated_under_the_waiver_for_the_same_sites() {
    for (clip_norm, is_safe) in
        [(ClipNorm::Outliers, true), (FIXED, true), (BELOW_ALL, true), (AMONG_ALL, false)]
    {
        let mut rig = at_version_1(5, 5, clip_norm);
        restore(&mut rig, 0);
        rig.steer(Steering::AllowRetry(rig.waiver(&[])));
        assert_eq!(saves(&mut rig, &WEIGHTS[..5], 0..5), is_safe);
        rig.steer(Steering::AllowRetry(rig.waiver(&[0, 1, 2, 3, 4])));
        assert!(saves(&mut rig, &WEIGHTS[..5], 0..5));
        assert_eq!(flaw_in_the_log(&mut rig), None);
    }
}

#[test]
fn a_step_that_clipped_nobody_is_not_repeated_with_all_sites_clipped() {
    let mut rig = at_version_1(5, 5, FIXED);
    restore(&mut rig, 0);
    rig.steer(Steering::AllowRetry(rig.waiver(&[])));
    rig.update = 0.5;
    assert!((0..4).all(|_| !saves(&mut rig, &WEIGHTS[..5], 0..5)) && wait(&rig, 0..5).is_some());
}

#[test]
fn a_study_with_sites_to_spare_goes_on_by_itself_under_other_settings() {
    let mut rig = at_version_1(12, 6, AMONG_ALL);
    lose_a_sum(&mut rig, &WEIGHTS, 0..12);
    set_rate(&mut rig, 0.05);
    assert_eq!(wait(&rig, 0..12), None);
    assert!(!saves(&mut rig, &WEIGHTS, 0..12) && saves(&mut rig, &WEIGHTS, 0..9));
}

fn at_version_1(sites: usize, quorum: usize, clip_norm: ClipNorm) -> Rig {
    let mut rig = long_study(sites, quorum, |charter| {
        charter.limits.clip_norm = clip_norm;
        charter.hyperparameters.trainer_settings = r#"{"lr":0.1}"#.into();
        charter.hyperparameters.amendable.insert("settings.lr".into(), Range::new(0.0, 1.0));
    });
    rig.update = 1e-4;
    assert!(saves(&mut rig, &WEIGHTS[..sites], 0..sites));
    rig
}

fn set_rate(rig: &mut Rig, rate: f64) {
    let trainer_settings = format!(r#"{{"lr":{rate}}}"#);
    let settings = Settings { trainer_settings, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
}
