//! Training otherwise scales every update but the clipped ones, so two sums on one model would set those apart.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_plan::ClipNorm;
use wardround_protocol::{
    AbortReason, ChangedTerms, Range, RetryWait, Settings, SiteMessage, Steering, WorkNote,
};

use crate::gate::{deal, flaw_in_the_log, long_study, lose_a_sum, saves};
use crate::retries::{restore, seals, wait};
use crate::rig::*;

const WEIGHTS: [u32; 12] = [90, 60, 45, 40, 30, 25, 20, 20, 15, 12, 10, 10];
const CUT_SHORT: bool = true;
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

#[test]
fn a_site_that_is_cut_short_in_either_pass_is_not_shown_under_the_waiver_for_the_same_sites() {
    for sites in [3, 5, 12] {
        for (first, then) in [(&[1][..], &[][..]), (&[], &[1]), (&[1], &[1])] {
            let mut rig = at_version_1(sites, sites, ClipNorm::Outliers);
            assert!(opens_with_notes(&mut rig, sites, first, CUT_SHORT));
            go_back_over_the_opened_sum(&mut rig);
            assert!(!opens_with_notes(&mut rig, sites, then, CUT_SHORT));
            let Some(RetryWait::Sites { exposed, changed_terms, .. }) = wait(&rig, 0..sites as u32) else {
                panic!("no wait")
            };
            assert!(exposed.contains(&name(1)) && (sites == 3 || exposed.len() == 1), "{exposed:?}");
            assert_eq!(changed_terms, Some(ChangedTerms::OtherWork));
            waive_site_1(&mut rig, sites, then);
            assert!(opens_with_notes(&mut rig, sites, then, CUT_SHORT));
            assert_eq!(flaw_in_the_log(&mut rig), None);
        }
    }
}

#[test]
fn a_retry_in_which_one_site_is_cut_short_stays_closed_until_that_site_finishes_in_time() {
    let mut rig = at_version_1(5, 5, ClipNorm::Outliers);
    lose_a_sum(&mut rig, &WEIGHTS[..5], 0..5);
    assert!(!opens_with_notes(&mut rig, 5, &[1], CUT_SHORT));
    assert!(matches!(Leader::new(0..5).next(&rig).1, Decision::Invite(_)));
    assert!(saves(&mut rig, &WEIGHTS[..5], 0..5));
}

/// Even if it is cut short again, it may stop at another batch.
#[test]
fn a_site_that_was_cut_short_in_a_lost_sum_is_not_shown_by_the_retry() {
    for (sites, quorum) in [(3, 3), (5, 5), (12, 8)] {
        for then in [&[][..], &[1]] {
            let mut rig = at_version_1(sites, quorum, ClipNorm::Outliers);
            assert!(opens_with_notes(&mut rig, sites, &[1], CUT_SHORT));
            rig.order(Decision::Abort(AbortReason::TooFewShares));
            assert!(!opens_with_notes(&mut rig, sites, then, CUT_SHORT));
            assert_eq!(wait(&rig, 0..sites as u32).is_some(), sites == quorum);
            if sites == quorum {
                waive_site_1(&mut rig, sites, then);
            }
            assert!(opens_with_notes(&mut rig, sites.min(9), then, CUT_SHORT));
            assert_eq!(flaw_in_the_log(&mut rig), None);
        }
    }
}

#[test]
fn sites_that_all_train_until_their_time_is_up_retry_a_lost_sum_without_the_root() {
    for sites in [3, 5, 12] {
        let (mut rig, all) = (at_version_1(sites, sites, ClipNorm::Outliers), Vec::from_iter(0..sites));
        assert!(opens_with_notes(&mut rig, sites, &all, CUT_SHORT));
        rig.order(Decision::Abort(AbortReason::TooFewShares));
        assert!(opens_with_notes(&mut rig, sites, &all, CUT_SHORT));
    }
}

#[test]
fn sites_that_all_train_until_their_time_is_up_repeat_a_step_under_the_waiver_for_the_same_sites() {
    for sites in [3, 5, 12] {
        let (mut rig, all) = (at_version_1(sites, sites, ClipNorm::Outliers), Vec::from_iter(0..sites));
        assert!(opens_with_notes(&mut rig, sites, &all, CUT_SHORT));
        go_back_over_the_opened_sum(&mut rig);
        assert!(opens_with_notes(&mut rig, sites, &all, CUT_SHORT));
    }
}

#[test]
fn a_site_must_have_its_local_tensors_in_both_passes_or_in_neither() {
    for (first, then) in [(&[1][..], &[][..]), (&[], &[1]), (&[1], &[1])] {
        let mut rig = at_version_1(5, 5, ClipNorm::Outliers);
        assert!(opens_with_notes(&mut rig, 5, first, !CUT_SHORT));
        go_back_over_the_opened_sum(&mut rig);
        assert_eq!(opens_with_notes(&mut rig, 5, then, !CUT_SHORT), first == then);
    }
}

#[test]
fn a_waiver_for_one_of_three_sites_that_was_cut_short_does_not_leave_the_other_two() {
    let mut rig = at_version_1(3, 3, ClipNorm::Outliers);
    assert!(opens_with_notes(&mut rig, 3, &[1], CUT_SHORT));
    rig.order(Decision::Abort(AbortReason::TooFewShares));
    rig.steer(Steering::AllowRetry(rig.waiver(&[1])));
    assert!(!opens_with_notes(&mut rig, 3, &[], CUT_SHORT));
    let Some(RetryWait::Sites { exposed, .. }) = wait(&rig, 0..3) else { panic!("no wait") };
    assert_eq!(exposed, [name(0), name(2)]);
    rig.steer(Steering::AllowRetry(rig.waiver(&[0, 2])));
    assert!(opens_with_notes(&mut rig, 3, &[], CUT_SHORT));
}

#[test]
fn sites_that_an_ended_waiver_has_shown_do_not_hide_two_newcomers() {
    let mut rig = long_study(6, 3, |charter| charter.limits.clip_norm = AMONG_ALL);
    rig.update = 1e-4;
    assert!(saves(&mut rig, &WEIGHTS[..6], 0..3));
    restore(&mut rig, 0);
    rig.steer(Steering::AllowRetry(rig.waiver(&[0, 1, 2])));
    assert!(saves(&mut rig, &WEIGHTS[..6], 0..3));
    restore(&mut rig, 0);
    assert!(!saves(&mut rig, &WEIGHTS[..6], 1..5));
    assert!(saves(&mut rig, &WEIGHTS[..6], 1..6));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

/// Among three sites, its update would leave only the other two in a sum, so they must be named as well.
fn waive_site_1(rig: &mut Rig, sites: usize, cut_short: &[usize]) {
    rig.steer(Steering::AllowRetry(rig.waiver(&[1])));
    if sites == 3 {
        assert!(!opens_with_notes(rig, sites, cut_short, CUT_SHORT));
        rig.steer(Steering::AllowRetry(rig.waiver(&[0, 2])));
    }
}

/// Whether the sum of so many `sites` is opened, if those `noting` say that they were cut short, or else lacked their tensors.
fn opens_with_notes(rig: &mut Rig, sites: usize, noting: &[usize], was_cut_short: bool) -> bool {
    deal(rig, &WEIGHTS[..sites]);
    let note = WorkNote {
        study: rig.study(),
        round: rig.round(),
        was_cut_short,
        other_tensors: (!was_cut_short).then_some(0),
    };
    for &site in noting {
        assert_eq!(rig.send(site, SiteMessage::NoteWork(key(site).sign(note.clone()))), Outcome::Done);
    }
    if !seals(rig, 0..sites) {
        rig.order(Decision::Abort(AbortReason::RetryRule));
        return false;
    }
    rig.review().is_ok()
}

fn go_back_over_the_opened_sum(rig: &mut Rig) {
    assert!(matches!(rig.save_opened_sum(), Decision::Save(_)));
    restore(rig, 1);
    rig.steer(Steering::AllowRetry(rig.waiver(&[])));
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
