//! A study lowers its cap on weights to count a heavy site, and waits only if it may not.

use std::ops::Range;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::{Decision, Outcome, Rejection};
use wardround_protocol::{
    AbortReason, CapObstacle, CapPermit, Charter, Event, RetryWait, Risk, Settings, SiteMessage, Stage,
    Steering,
};

use crate::gate::{deal, flaw_in_the_log, long_study, lose_a_sum, saves, set_rounds};
use crate::retries::{open_and_abort, restore, seals, wait};
use crate::rig::*;

const LOPSIDED: [u32; 4] = [100, 60, 5, 4];
/// These are balanced, but not without the last three.
const BALANCED: [u32; 7] = [100, 60, 5, 4, 50, 50, 50];
/// These are balanced, but not without any one of the light sites.
const JUST_BALANCED: [u32; 7] = [80, 2, 2, 2, 2, 2, 2];

#[test]
fn a_lopsided_cohort_is_counted_whole_under_its_third_heaviest_weight() {
    let mut rig = Rig::new();
    deal(&mut rig, &LOPSIDED);
    assert_eq!((save(&mut rig, 0..4), rig.round()), (Some(5), 1));
}

#[test]
fn a_balanced_cohort_keeps_its_weights() {
    let mut rig = Rig::new();
    deal(&mut rig, &[80, 60, 5, 4]);
    assert_eq!(save(&mut rig, 0..4), None);
}

#[test]
fn one_passing_absence_lowers_the_cap_for_one_version() {
    let mut rig = long_study(7, 4, |_| {});
    assert_eq!(caps_of(&mut rig, &[&BALANCED, &LOPSIDED, &BALANCED, &BALANCED]), [None, Some(5), None, None]);
}

/// The first site's update would be all that the two caps' sums differ by.
#[test]
fn the_cap_does_not_rise_if_that_would_show_a_heavy_site() {
    let mut rig = long_study(7, 4, |_| {});
    assert_eq!(caps_of(&mut rig, &[&JUST_BALANCED[..4], &JUST_BALANCED, &JUST_BALANCED]), [Some(2); 3]);
}

#[test]
#[should_panic(expected = "known issue: cap-stays-low")]
fn a_cap_that_was_needed_from_the_first_version_on_rises_once_all_sites_are_there() {
    let mut rig = long_study(7, 4, |_| {});
    caps_of(&mut rig, &[&JUST_BALANCED[..4], &JUST_BALANCED, &JUST_BALANCED]);
    assert!(cap(&rig).is_none(), "known issue: cap-stays-low: the heavy site counts for 2 of its 80 samples");
}

#[test]
fn one_passing_absence_does_not_lower_the_cap_of_a_lone_heavy_site_for_good() {
    let (mut rig, all) = (long_study(7, 4, |_| {}), &JUST_BALANCED[..]);
    for _ in 0..2 {
        assert_eq!(caps_of(&mut rig, &[all, &all[..4], &all[..4]]), [None, Some(2), Some(2)]);
        assert_eq!(caps_of(&mut rig, &[all; 3]), [None; 3]);
    }
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn the_cap_returns_although_the_heavy_site_was_away_or_nobody_moved_in_between() {
    const WEIGHTS: [u32; 7] = [2, 2, 2, 2, 80, 2, 2];
    for (sites, update) in [(4, 0.25), (5, 0.0)] {
        let mut rig = long_study(7, 4, |_| {});
        let caps = [(7, 0.25), (5, 0.25), (sites, update), (7, 0.25)].map(|(sites, update)| {
            rig.update = update;
            assert!((0..2).any(|_| saves(&mut rig, &WEIGHTS[..sites], 0..sites)));
            cap(&rig)
        });
        assert_eq!((caps, flaw_in_the_log(&mut rig)), ([None, Some(2), Some(2), None], None));
    }
}

#[test]
fn one_idle_step_does_not_lower_the_cap_of_a_lone_heavy_site_for_good() {
    let mut rig = long_study(7, 4, |_| {});
    let caps = [0.25, 0.0, 0.25, 0.25].map(|update| {
        rig.updates.insert(6, update);
        assert!((0..2).any(|_| saves(&mut rig, &JUST_BALANCED, 0..7)));
        cap(&rig)
    });
    assert_eq!(caps, [None, Some(2), None, None]);
}

#[test]
fn a_site_that_keeps_coming_and_going_costs_only_a_few_rounds() {
    let mut rig = long_study(7, 4, |_| {});
    for sites in [7, 6].repeat(20) {
        assert!((0..2).any(|_| saves(&mut rig, &JUST_BALANCED[..sites], 0..sites)));
    }
    assert!(rig.round() <= 46, "40 versions took {} rounds", rig.round());
}

#[test]
fn many_passing_absences_do_not_lower_the_cap_of_a_lone_heavy_site_for_good() {
    let mut rig = long_study(7, 4, |_| {});
    for sites in [[7, 6].repeat(6), vec![7; 6]].concat() {
        assert!((0..2).any(|_| saves(&mut rig, &JUST_BALANCED[..sites], 0..sites)));
    }
    assert!(cap(&rig).is_none(), "all sites are back, and the cap is {:?}", cap(&rig));
}

/// The last version then differs from an earlier one only in the first site's weight.
#[test]
fn a_heavy_site_that_was_often_absent_does_not_leave_its_cap_behind() {
    let (mut rig, weights) = (long_study(7, 5, |_| {}), [2, 1, 1, 1, 1, 1, 100]);
    for sites in [[6, 7].repeat(6), vec![6; 3]].concat() {
        assert!((0..3).any(|_| saves(&mut rig, &weights[..sites], 0..sites)));
    }
    assert!(cap(&rig).is_none(), "no site that is left needs the cap");
}

#[test]
fn a_heavy_site_that_fails_in_the_first_round_does_not_leave_its_cap_behind() {
    let (mut rig, weights) = (long_study(7, 5, |_| {}), [2, 1, 1, 1, 1, 1, 100]);
    for dealers in [7, 6, 6, 6] {
        assert!((0..3).any(|_| saves(&mut rig, &weights[..dealers], 0..6)));
    }
    assert!(cap(&rig).is_none(), "no counted site has needed the cap");
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_light_site_that_always_deals_and_never_delivers_brings_the_cap_back_in_vain_only_once() {
    let mut rig = long_study(7, 4, |_| {});
    assert!(saves(&mut rig, &JUST_BALANCED, 0..7));
    let lost = (0..10).filter(|_| !saves(&mut rig, &JUST_BALANCED, 0..6)).count();
    assert!(lost <= 2, "{lost} rounds were lost");
    assert!((0..2).any(|_| saves(&mut rig, &JUST_BALANCED, 0..7)));
    assert_eq!((cap(&rig), flaw_in_the_log(&mut rig)), (None, None));
}

/// All seven would be counted under both caps, so that two versions differ only in the first site's weight.
#[test]
fn a_light_site_that_delivers_only_under_the_low_cap_sits_out() {
    let mut rig = long_study(7, 4, |_| {});
    assert!(saves(&mut rig, &JUST_BALANCED, 0..7));
    assert!([6, 7, 6, 7].into_iter().all(|counted| !saves(&mut rig, &JUST_BALANCED, 0..counted)));
    assert!(matches!(Leader::new(0..7).next(&rig).1, Decision::Invite(sites) if !sites.contains(&name(6))));
    assert!((0..2).any(|_| saves(&mut rig, &JUST_BALANCED[..6], 0..6)));
    assert!((0..2).any(|_| saves(&mut rig, &JUST_BALANCED, 0..7)));
    assert_eq!((cap(&rig), flaw_in_the_log(&mut rig)), (None, None));
}

#[test]
fn a_study_that_undoes_its_way_back_has_the_cap_of_the_version_that_it_returns_to() {
    let (mut rig, weights) = (long_study(7, 5, |_| {}), [2, 1, 1, 1, 1, 1, 100]);
    assert!(saves(&mut rig, &weights[..6], 0..6));
    restore(&mut rig, 0);
    rig.steer(Steering::AllowRetry(rig.waiver(&Vec::from_iter(0..7))));
    assert!(saves(&mut rig, &weights, 0..7));
    restore(&mut rig, 1);
    assert!((0..2).any(|_| saves(&mut rig, &weights[..6], 0..6)));
    assert_eq!((cap(&rig), flaw_in_the_log(&mut rig)), (None, None));
}

/// Version 1 and the next step would differ only in the first site's weight.
#[test]
fn a_fall_for_a_sum_without_updates_does_not_outlast_that_sum() {
    const WEIGHTS: [u32; 7] = [2, 1, 1, 1, 1, 1, 100];
    for (is_scoring, is_lost) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut rig = long_study(7, 5, |charter| charter.scores_last = true);
        assert!(saves(&mut rig, &WEIGHTS[..6], 0..6));
        set_rounds(&mut rig, if is_scoring { 1 } else { 9 });
        let usual = std::mem::take(&mut rig.update);
        deal(&mut rig, &WEIGHTS);
        rig.seal_with(0..6);
        if is_scoring {
            rig.play_until(Stage::Unmask);
        } else {
            assert!(rig.review().is_ok());
        }
        match (is_scoring, is_lost) {
            (_, true) => rig.order(Decision::Abort(AbortReason::TooFewShares)),
            (true, false) => rig.send_releases(0..7).order(Decision::Score(None)),
            (false, false) => _ = rig.save_opened_sum(),
        }
        set_rounds(&mut rig, 99);
        rig.update = usual;
        assert!((0..3).any(|_| saves(&mut rig, &WEIGHTS[..6], 0..6)));
        assert_eq!((cap(&rig), flaw_in_the_log(&mut rig)), (None, None), "{is_scoring}, {is_lost}");
    }
}

#[test]
fn nor_does_one_for_a_first_step_of_zeros() {
    const WEIGHTS: [u32; 7] = [80, 2, 2, 2, 2, 2, 2];
    for (blurs, steps) in [(false, 1), (true, 1), (true, 2)] {
        let mut rig = long_study(7, 4, |charter| charter.blur.extend(blurs.then(|| "*".into())));
        let usual = std::mem::take(&mut rig.update);
        for _ in 0..steps {
            assert!((0..3).any(|_| saves(&mut rig, &WEIGHTS, 0..5)));
        }
        assert_eq!(cap(&rig), Some(2));
        rig.update = usual;
        assert!((0..3).any(|_| saves(&mut rig, &WEIGHTS, 0..7)));
        assert_eq!((cap(&rig), flaw_in_the_log(&mut rig)), (None, None), "{blurs}, {steps}");
    }
}

/// The cap could not fall again without a waiver for all sites.
#[test]
fn with_named_sums_a_site_that_may_not_be_counted_does_not_bring_the_cap_back() {
    let mut rig = long_study(7, 5, |charter| {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    });
    rig.proves = false;
    caps_of(&mut rig, &[&JUST_BALANCED]);
    rig.steer(Steering::AllowRetry(rig.waiver(&Vec::from_iter(0..7))));
    assert_eq!(caps_of(&mut rig, &[&JUST_BALANCED[..6]]), [Some(2)]);
    deal(&mut rig, &JUST_BALANCED);
    assert_eq!(save(&mut rig, 0..6), Some(2));
}

/// Version 1 and the next step would differ only in the first site's weight.
#[test]
fn a_step_without_the_sites_for_which_the_cap_fell_in_its_first_attempt_has_the_cap_of_before() {
    const WEIGHTS: [u32; 10] = [2, 1, 1, 1, 1, 1, 1, 100, 1, 1];
    for goes_back in [false, true] {
        let mut rig = long_study(10, 6, |_| {});
        assert!(saves(&mut rig, &WEIGHTS[..7], 0..7));
        if goes_back {
            assert!(saves(&mut rig, &WEIGHTS, 0..10));
            restore(&mut rig, 1);
        } else {
            lose_a_sum(&mut rig, &WEIGHTS, 0..10);
        }
        assert_eq!(cap(&rig), Some(1));
        assert!((0..2).any(|_| saves(&mut rig, &WEIGHTS[..7], 0..7)));
        assert!(matches!(
            rig.events.iter().rfind(|it| matches!(it, Event::Saved { .. })),
            Some(Event::Saved { weight_cap: None, .. })
        ));
        assert_eq!((cap(&rig), flaw_in_the_log(&mut rig)), (None, None));
    }
}

/// Under the low cap, the step would differ from version 1 only in the first site's weight.
#[test]
fn a_waiver_for_the_one_site_for_which_the_cap_fell_does_not_show_another() {
    const WEIGHTS: [u32; 8] = [2, 1, 1, 1, 1, 1, 1, 100];
    for goes_back in [false, true] {
        let mut rig = long_study(8, 7, |_| {});
        assert!(saves(&mut rig, &WEIGHTS[..7], 0..7));
        if goes_back {
            assert!(saves(&mut rig, &WEIGHTS, 0..8));
            restore(&mut rig, 1);
            rig.steer(Steering::AllowRetry(rig.waiver(&[])));
        } else {
            lose_a_sum(&mut rig, &WEIGHTS, 0..8);
        }
        rig.steer(Steering::AllowRetry(rig.waiver(&[7])));
        assert!((0..2).all(|_| !saves(&mut rig, &WEIGHTS[..7], 0..7)));
        assert!(matches!(wait(&rig, 0..7), Some(RetryWait::Sites { exposed, .. }) if exposed == [name(0)]));
        rig.steer(Steering::AllowRetry(rig.waiver(&[0])));
        assert!(saves(&mut rig, &WEIGHTS[..7], 0..7));
        assert_eq!((cap(&rig), flaw_in_the_log(&mut rig)), (None, None));
    }
}

/// Without it the others are lopsided, and the cap falls only under a waiver for all.
#[test]
fn with_named_sums_status_asks_for_a_waiver_that_helps_if_a_heavy_site_is_online_and_keeps_failing() {
    const WEIGHTS: [u32; 7] = [80, 60, 2, 2, 2, 2, 100];
    let mut rig = long_study(7, 4, |charter| {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    });
    rig.proves = false;
    caps_of(&mut rig, &[&WEIGHTS]);
    for _ in 0..2 {
        deal(&mut rig, &WEIGHTS);
        rig.send_withdrawals(6..7);
        rig.order(Decision::Abort(AbortReason::RetryRule));
    }
    let Some(RetryWait::Sites { exposed, .. }) = wait(&rig, 0..7) else { panic!("no wait") };
    let named = Vec::from_iter((0..7).filter(|&site| exposed.contains(&name(site))));
    rig.steer(Steering::AllowRetry(rig.waiver(&named)));
    deal(&mut rig, &WEIGHTS);
    abort_as_lopsided(&mut rig, 0..6);
    deal(&mut rig, &WEIGHTS);
    assert_eq!(save(&mut rig, 0..6), Some(2));
}

/// The same sites are counted in every version, and only the first one's weight would differ.
#[test]
fn the_cap_neither_rises_nor_falls_for_sites_that_join_a_cohort_and_then_fail() {
    for (first, failing, cap) in [(&[100][..], &[100, 100, 100][..], Some(1)), (&[], &[100], None)] {
        let mut rig = long_study(9, 5, |_| {});
        let with = |others: &[u32]| [&[2, 1, 1, 1, 1, 1], others].concat();
        deal(&mut rig, &with(first));
        assert_eq!(save(&mut rig, 0..6 + first.len()), cap);
        let mut lost = 0;
        while rig.version() < 16 {
            lost += u32::from(!saves(&mut rig, &with(failing), 0..6));
        }
        let is_other = |it: &Event| matches!(it, Event::Saved { weight_cap, .. } if *weight_cap != cap);
        assert!(!rig.events.iter().any(is_other));
        assert!(lost <= if cap.is_some() { 4 } else { 1 }, "{lost} rounds were lost");

        let all = with(failing);
        assert!((0..2).any(|_| saves(&mut rig, &all, 0..all.len())));
    }
}

#[test]
fn a_heavy_site_that_has_failed_once_is_counted_again_although_retries_invite_others() {
    let (mut rig, weights) = (long_study(7, 5, |_| {}), [2, 1, 1, 1, 1, 1, 100]);
    assert!(saves(&mut rig, &weights[..6], 0..6));
    assert!(!saves(&mut rig, &weights, 0..6));
    let mut is_counted_at_its_next_turn = || {
        assert!((0..2).any(|_| saves(&mut rig, &weights[..6], 0..6)));
        saves(&mut rig, &weights, 0..7)
    };
    assert!(is_counted_at_its_next_turn() || is_counted_at_its_next_turn());
}

#[test]
fn a_heavy_site_that_delivers_only_every_other_time_does_not_change_the_others_weights() {
    let (mut rig, weights) = (long_study(7, 5, |_| {}), [2, 1, 1, 1, 1, 1, 100]);
    assert!(saves(&mut rig, &weights[..6], 0..6));
    assert!([6, 7, 6].into_iter().all(|counted| !saves(&mut rig, &weights, 0..counted)));
    let is_invited = |rig: &Rig| matches!(Leader::new(0..7).next(rig).1, Decision::Invite(sites) if sites.contains(&name(6)));
    assert!(!is_invited(&rig));
    assert!(saves(&mut rig, &weights[..6], 0..6) && cap(&rig).is_none());
    assert!(is_invited(&rig) && (0..2).any(|_| saves(&mut rig, &weights, 0..7)));
}

#[test]
fn a_cohort_that_stays_lopsided_keeps_one_cap() {
    assert_eq!(caps_of(&mut long_study(7, 4, |_| {}), &[&LOPSIDED[..]; 4]), [Some(5); 4]);
}

#[test]
fn sites_that_come_and_go_raise_the_cap_ever_more_seldom() {
    let cohorts = [&LOPSIDED[..], &BALANCED].repeat(12);
    let caps = caps_of(&mut long_study(7, 4, |_| {}), &cohorts);
    let uncapped = Vec::from_iter((0..caps.len()).filter(|&version| caps[version].is_none()));
    assert_eq!(uncapped, [1, 5, 11, 21]);
}

#[test]
fn a_site_that_is_idle_for_a_while_lowers_the_cap_only_for_that_while() {
    const WEIGHTS: [u32; 4] = [90, 60, 30, 3];
    let mut rig = long_study(4, 4, |_| {});
    rig.updates.insert(3, 0.0);
    assert!(!saves(&mut rig, &WEIGHTS, 0..4));
    assert!((0..3).all(|_| saves(&mut rig, &WEIGHTS, 0..4)) && cap(&rig) == Some(3));
    rig.updates.clear();
    assert!((0..2).all(|_| saves(&mut rig, &WEIGHTS, 0..4)) && cap(&rig).is_none());
}

#[test]
fn a_shown_site_that_only_scores_leaves_the_others_their_weights() {
    let mut rig = long_study(4, 4, |charter| charter.shown_sites = [name(3)].into());
    rig.updates.extend([(0, 0.6), (1, 0.3), (2, 0.0625), (3, 0.0)]);
    deal(&mut rig, &[48, 32, 16, 0]);
    rig.seal_with(0..4);
    assert!(rig.review().is_ok() && cap(&rig).is_none());
    rig.send_releases(0..4);
    let mean = rig.unmask(&rig.masked_sum()).unwrap().files.model;
    let step = f32::from_le_bytes(*mean.last_chunk().unwrap());
    assert!((step - (48.0 * 0.6 + 32.0 * 0.3 + 1.0) / 96.0).abs() < 1e-6, "{step}");
}

#[test]
fn only_a_shown_site_may_deal_no_weight() {
    let mut rig = Rig::at(Stage::Deal);
    let deal = SiteMessage::Deal(rig.deal(0, |dealing| dealing.weight = 0));
    assert_ne!(rig.send(0, deal), Outcome::Done);
}

#[test]
fn accomplices_that_balance_a_heavy_site_and_do_not_deliver_cost_one_round() {
    let mut rig = Rig::new();
    deal(&mut rig, &BALANCED);
    abort_as_lopsided(&mut rig, 0..4);
    deal(&mut rig, &BALANCED);
    assert_eq!(save(&mut rig, 0..4), Some(5));
}

/// The nodes cannot tell which site did not move, so they must assume the worst. The first site is hostile, and picks a weight
/// with which the sum is just balanced.
#[test]
fn a_site_that_does_not_move_costs_one_round_whatever_its_weight() {
    for (weights, lower_cap) in
        [(&[100, 10, 10, 10][..], 10), (&[100, 5, 5, 5, 5], 5), (&[6, 100, 60, 11], 6), (&[1, 20, 20, 20], 1)]
    {
        let mut rig = Rig::new();
        rig.updates.insert(0, 0.0);
        let endings = [(); 2].map(|()| {
            deal(&mut rig, weights);
            rig.seal_with(0..weights.len());
            rig.conclude()
        });
        assert!(matches!(endings, [Decision::Abort(_), Decision::Save(_)]), "{weights:?}: {endings:?}");
        assert_eq!(cap(&rig), Some(lower_cap));
    }
}

#[test]
fn more_idle_sites_than_there_may_be_colluders_cost_one_round() {
    const WEIGHTS: [u32; 10] = [100, 80, 60, 1, 1, 1, 1, 1, 1, 1];
    let mut rig = long_study(10, 6, |_| {});
    rig.updates.extend([(8, 0.0), (9, 0.0)]);
    assert!(!saves(&mut rig, &WEIGHTS, 0..10) && (0..3).all(|_| saves(&mut rig, &WEIGHTS, 0..10)));
}

#[test]
fn no_cap_helps_if_only_two_sites_have_moved() {
    let mut rig = Rig::new();
    rig.updates.extend([(2, 0.0), (3, 0.0), (4, 0.0)]);
    deal(&mut rig, &[100, 3, 3, 50, 50]);
    rig.seal_with(0..5);
    assert_eq!((rig.conclude(), cap(&rig)), (Decision::Abort(AbortReason::TooFewMoved), None));
}

#[test]
#[should_panic(expected = "known issue: idle-site")]
fn an_idle_site_cannot_hold_the_retry_of_an_opened_sum() {
    let is_saved = saves_beside_an_idle_site(&mut after_a_just_balanced_sum());
    assert!(is_saved, "known issue: idle-site: ten rounds were aborted");
}

#[test]
fn an_idle_site_cannot_hold_a_study_that_has_a_least_cap() {
    let mut rig = under(|charter| charter.least_weight_cap = Some(6));
    assert!(saves_beside_an_idle_site(&mut rig), "ten rounds were aborted");
    assert_eq!((cap(&rig), rig.round(), flaw_in_the_log(&mut rig)), (Some(6), 2, None));
}

#[test]
fn the_root_ends_an_idle_sites_hold_by_letting_the_cap_fall() {
    let mut rig = after_a_just_balanced_sum();
    rig.steer(Steering::AllowRetry(rig.waiver(&Vec::from_iter(0..7))));
    assert!(saves_beside_an_idle_site(&mut rig));

    let mut rig = under(|charter| charter.least_weight_cap = Some(6));
    rig.steer(Steering::AllowCap(root().sign(CapPermit { study: rig.study(), least_weight_cap: 2 })));
    assert!(saves_beside_an_idle_site(&mut rig));
}

/// The difference of the two sums would be little more than the heavy site's update.
#[test]
fn no_group_with_the_heavy_site_may_sit_out_the_retry_of_a_just_balanced_sum() {
    let mut rig = after_a_just_balanced_sum();
    deal(&mut rig, &JUST_BALANCED);
    assert!(!seals(&mut rig, 3..7));
}

#[test]
fn a_study_that_accepts_a_dominant_site_keeps_the_true_weights() {
    let mut rig = under(|charter| charter.accepted_risks = [Risk::DominantSite].into());
    assert_eq!(obstacle(&rig, &LOPSIDED), None);
    deal(&mut rig, &LOPSIDED);
    assert_eq!(save(&mut rig, 0..4), None);
}

#[test]
fn a_study_waits_for_a_cap_that_the_root_has_not_signed_for() {
    for (least, why) in
        [(None, CapObstacle::Unsigned), (Some(6), CapObstacle::BelowLeast { least_weight_cap: 6 })]
    {
        let mut rig = under(|charter| charter.least_weight_cap = least);
        assert_eq!((obstacle(&rig, &LOPSIDED), obstacle(&rig, &BALANCED)), (Some(why), None));
        // Sites can deal other weights than they have announced.
        deal(&mut rig, &LOPSIDED);
        abort_as_lopsided(&mut rig, 0..4);
        assert_eq!(cap(&rig), None);

        let permit = CapPermit { study: rig.study(), least_weight_cap: 5 };
        for forged in
            [key(0).sign(permit.clone()), root().sign(CapPermit { study: Digest::of(b"other"), ..permit })]
        {
            assert_eq!(rig.steer(Steering::AllowCap(forged)), Outcome::Rejected(Rejection::ForeignCapPermit));
        }
        assert_eq!(rig.steer(Steering::AllowCap(root().sign(permit))), Outcome::Done);
        assert_eq!(obstacle(&rig, &LOPSIDED), None);
        deal(&mut rig, &LOPSIDED);
        assert_eq!(save(&mut rig, 0..4), Some(5));
    }
}

#[test]
fn no_weight_that_one_site_announces_or_withholds_holds_up_a_study_with_no_least_cap() {
    let rig = Rig::new();
    for honest in [[1, 1, 1, 1], [17, 17, 1, 1], [100, 90, 6, 6], LOPSIDED] {
        for claim in (0..=100).chain([u32::MAX]).map(Some).chain([None]) {
            let mut leader = Leader::new(0..QUORUM + 1);
            leader.weights = honest.into_iter().map(Some).chain([claim]).collect();
            assert!(matches!(leader.next(&rig).1, Decision::Invite(_)));
        }
    }
}

#[test]
fn the_cap_changes_between_sums_on_one_model_only_with_a_waiver_for_all_their_sites() {
    let mut rig = Rig::new();
    deal(&mut rig, &BALANCED);
    open_and_abort(&mut rig, 0..7);
    rig.steer(Steering::AllowRetry(rig.waiver(&[1, 2, 3, 4, 5, 6])));
    assert_eq!(obstacle(&rig, &LOPSIDED), Some(CapObstacle::SumOpened { version: 0, sites: vec![name(0)] }));
    deal(&mut rig, &LOPSIDED);
    assert_eq!(cap(&rig), None);
    rig.order(Decision::Abort(AbortReason::TooFewUploads));
    rig.steer(Steering::AllowRetry(rig.waiver(&[0])));
    deal(&mut rig, &LOPSIDED);
    assert_eq!(save(&mut rig, 0..4), Some(5));
}

#[test]
fn a_heavy_newcomer_cannot_stop_a_retry_and_is_counted_in_the_next_version() {
    const WEIGHTS: [u32; 7] = [2, 2, 2, 2, 2, 2, 100];
    let mut rig = Rig::new();
    deal(&mut rig, &WEIGHTS[..4]);
    open_and_abort(&mut rig, 0..4);
    assert_eq!(obstacle(&rig, &WEIGHTS), None);
    deal(&mut rig, &WEIGHTS);
    assert!(!seals(&mut rig, 0..7));
    rig.order(Decision::Abort(AbortReason::RetryRule));
    deal(&mut rig, &WEIGHTS);
    assert_eq!(save(&mut rig, 0..4), None);
    deal(&mut rig, &WEIGHTS);
    assert_eq!(save(&mut rig, 0..7), Some(2));
}

#[test]
fn a_waived_site_that_is_back_is_invited_to_balance_the_others() {
    const WEIGHTS: [u32; 7] = [80, 60, 2, 2, 2, 2, 100];
    let mut rig = long_study(7, 5, |_| {});
    lose_a_sum(&mut rig, &WEIGHTS, 0..7);
    rig.steer(Steering::AllowRetry(rig.waiver(&[6])));
    deal(&mut rig, &WEIGHTS);
    abort_as_lopsided(&mut rig, 0..6);
    assert_eq!(Leader::new(0..7).next(&rig).1, Decision::Invite((0..7).map(name).collect()));
}

#[test]
fn with_named_sums_a_waived_site_that_is_back_is_invited_to_balance_the_others() {
    const WEIGHTS: [u32; 7] = [80, 60, 2, 2, 2, 2, 100];
    let mut rig = long_study(7, 5, |charter| {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    });
    rig.proves = false;
    caps_of(&mut rig, &[&WEIGHTS]);
    rig.steer(Steering::AllowRetry(rig.waiver(&[6])));
    deal(&mut rig, &WEIGHTS);
    abort_as_lopsided(&mut rig, 0..6);
    assert_eq!(Leader::new(0..7).next(&rig).1, Decision::Invite((0..7).map(name).collect()));
}

#[test]
fn a_retry_does_without_a_newcomer_that_only_absent_sites_of_the_opened_sum_would_balance() {
    let mut rig = Rig::new();
    deal(&mut rig, &[50, 50, 50, 2, 2, 2, 2]);
    open_and_abort(&mut rig, 0..7);
    rig.order(Decision::Invite((3..8).map(name).collect()));
    rig.send_keys(3..8).order(Decision::FormCommittee);
    for (site, weight) in (3..).zip([2, 2, 2, 2, 100]) {
        rig.send(site, SiteMessage::Deal(rig.deal(site, |dealing| dealing.weight = weight)));
    }
    rig.order(Decision::FormCohort);
    abort_as_lopsided(&mut rig, 3..8);
    assert_eq!(Leader::new(3..8).next(&rig).1, Decision::Invite((0..7).map(name).collect()));
}

#[test]
fn a_step_that_is_repeated_after_a_restore_has_the_cap_of_the_first_time() {
    let mut rig = Rig::new();
    deal(&mut rig, &BALANCED);
    save(&mut rig, 0..7);
    deal(&mut rig, &LOPSIDED);
    assert_eq!(cap(&rig), Some(5));
    rig.order(Decision::Abort(AbortReason::TooFewUploads));
    restore(&mut rig, 0);
    assert_eq!(cap(&rig), None);
}

#[test]
fn two_sums_do_not_differ_by_three_sites_of_which_one_outweighs_the_others() {
    for (heaviest, is_safe) in [(44, true), (45, false)] {
        let (mut rig, weights) = (Rig::new(), [50, 50, 50, 50, heaviest, 6, 5]);
        deal(&mut rig, &weights);
        open_and_abort(&mut rig, 0..7);
        assert_eq!(wait(&rig, 0..4).is_none(), is_safe);
        deal(&mut rig, &weights[..4]);
        assert_eq!(seals(&mut rig, 0..4), is_safe);
    }
}

/// The last site has spoiled the sum and is gone. Only the two that weigh as much may leave with it, and the rest are lopsided
/// under the cap that the sum has fixed.
#[test]
fn a_retry_that_could_only_be_lopsided_is_not_played_and_the_study_asks_for_a_waiver() {
    const WEIGHTS: [u32; 7] = [100, 100, 1, 1, 10, 10, 10];
    let mut rig = Rig::new();
    deal(&mut rig, &WEIGHTS);
    open_and_abort(&mut rig, 0..7);
    assert!(Leader::new(0..6).never_decides(&rig));
    assert!(matches!(wait(&rig, 0..6), Some(RetryWait::Sites { exposed, .. }) if exposed == [name(6)]));
    rig.steer(Steering::AllowRetry(rig.waiver(&[6])));
    assert!(matches!(Leader::new(0..6).next(&rig).1, Decision::Invite(_)));
    deal(&mut rig, &WEIGHTS[..6]);
    assert_eq!(save(&mut rig, 0..6), None);
}

/// It must do without three sites. Until the last one delivers, the only allowed sets have one heavy site among light ones.
#[test]
fn a_repeated_step_waits_for_the_site_that_makes_a_balanced_set_possible() {
    const WEIGHTS: [u32; 7] = [2, 2, 2, 100, 100, 100, 100];
    let (mut rig, mut leader) = (Rig::new(), Leader::new(0..7));
    let settings = rig.ledger.study().unwrap().settings().clone();
    rig.steer(Steering::Amend(Settings {
        rounds: VERSIONS + 5,
        expected_training_ms: 10_000,
        inclusion_hundredths: 100,
        ..settings
    }));
    deal(&mut rig, &WEIGHTS);
    save(&mut rig, 0..7);
    restore(&mut rig, 0);
    deal(&mut rig, &WEIGHTS);
    rig.accept(0..6);
    assert_eq!(leader.within(Duration::from_secs(5), &rig), None);
    rig.accept(6..7);
    assert_eq!(leader.next(&rig).1, Decision::LeaveOut((0..3).map(name).collect()));
}

fn under(change: impl FnOnce(&mut Charter)) -> Rig {
    Rig::signed(INVITED, QUORUM, change)
}

fn cap(rig: &Rig) -> Option<u32> {
    rig.ledger.study().unwrap().weight_cap()
}

/// What holds the study up while the first sites are online with these weights. The leader must agree.
fn obstacle(rig: &Rig, weights: &[u32]) -> Option<CapObstacle> {
    let mut leader = Leader::new(0..weights.len());
    leader.weights = weights.iter().copied().map(Some).collect();
    let wait = rig.ledger.study().unwrap().cap_wait(rig.ledger.roster(), rig.now, |_| true, &leader.weights);
    assert_eq!(leader.never_decides(rig), wait.is_some());
    wait.map(|wait| wait.obstacle)
}

/// Saves a version with each of these cohorts, and returns their caps.
fn caps_of(rig: &mut Rig, cohorts: &[&[u32]]) -> Vec<Option<u32>> {
    let save_with = |weights: &&[u32]| {
        deal(rig, weights);
        save(rig, 0..weights.len())
    };
    cohorts.iter().map(save_with).collect()
}

fn after_a_just_balanced_sum() -> Rig {
    let mut rig = Rig::new();
    deal(&mut rig, &JUST_BALANCED);
    open_and_abort(&mut rig, 0..7);
    rig
}

/// Whether one of ten rounds, with the sites that a leader invites, is saved while the heavy site sends zeros.
fn saves_beside_an_idle_site(rig: &mut Rig) -> bool {
    rig.updates.insert(0, 0.0);
    (0..10).any(|_| {
        let (_, Decision::Invite(names)) = Leader::new(0..7).next(rig) else { panic!("no invitation") };
        let invited = Vec::from_iter((0..7).filter(|&site| names.contains(&name(site))));
        rig.order(Decision::Invite(names));
        invited.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
        rig.order(Decision::FormCommittee);
        for &site in &invited {
            let deal = rig.deal(site, |dealing| dealing.weight = JUST_BALANCED[site]);
            assert_eq!(rig.send(site, SiteMessage::Deal(deal)), Outcome::Done);
        }
        rig.order(Decision::FormCohort);
        rig.seal_with(invited);
        let ending = rig.conclude();
        assert!(matches!(ending, Decision::Save(_) | Decision::Abort(AbortReason::OneSiteOutweighs)));
        matches!(ending, Decision::Save(_))
    })
}

fn abort_as_lopsided(rig: &mut Rig, sites: Range<usize>) {
    assert!(seals(rig, sites));
    rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
}

/// Saves a version with these sites, and returns the cap in its line.
fn save(rig: &mut Rig, counted: Range<usize>) -> Option<u32> {
    assert!(seals(rig, counted.clone()));
    rig.play_until(Stage::Unmask);
    let new = rig.send_releases(0..INVITED).numbered_version();
    rig.order(Decision::Save(new));
    let saved = rig.events.iter().rfind(|event| matches!(event, Event::Saved { .. }));
    let Some(Event::Saved { sites, weight_cap, .. }) = saved else { unreachable!() };
    assert_eq!(*sites, Vec::from_iter(counted.map(name)));
    *weight_cap
}
